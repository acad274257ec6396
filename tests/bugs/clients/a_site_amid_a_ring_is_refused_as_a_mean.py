"""Sound tables are refused as holding "the sums or the means of the rows next to it", if a site is central by design.

`sums_up` (crates/table/src/sums.rs) takes the centre's coordinates for a rare chance unless they are on a grid. Then
any value will do that comes within one last digit of a running mean. 555d46dc answered all of these (B8, P97).
"""

import numpy as np
import pandas as pd
from _maps_common import FLAGS, accept_refusals, node, shell
from verdict import verdict


def rings(spokes, radii):
    points = np.outer(radii, np.exp(2j * np.pi * np.arange(spokes) / spokes)).ravel()
    return np.column_stack([points.real, points.imag]).round()


def refusals(layout, offset):
    table, count = pd.DataFrame(layout([[offset, offset]]) + [512345, 5512345], columns=["x", "y"]), 0
    for seed in range(12):
        table["value"] = np.random.default_rng(seed).normal(20, 3, len(table)).round()
        table.to_csv(folder / "sites.csv", index=False)
        count += shell("loglik", folder / "sites.csv", *FLAGS, "--intercept") is None
    return count


LAYOUTS = {
    "a source and six rings": lambda centre: np.vstack([centre, rings(8, [100, 250, 500, 1000, 2000, 5000])]),
    "30 days of a station amid five": lambda centre: np.vstack([centre, rings(5, [1000])] * 30),
    "three spokes and their hub": lambda centre: np.vstack([rings(3, np.arange(1, 9) * (700 + 190j)), centre]),
    "a grid and its centre": lambda centre: np.vstack([np.mgrid[-450:451:100, -450:451:100].reshape(2, -1).T, centre]),
}
accept_refusals("holds the sums or the means")
with node() as folder:
    assert not any(refusals(layout, 23) for layout in LAYOUTS.values())
    refused = {name: refusals(layout, 0) for name, layout in LAYOUTS.items()}

verdict(any(refused.values()), f"refused of 12 sound tables each: {refused}")
