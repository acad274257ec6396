"""An unnamed last row of means must be refused though the sites fill a square or an equilateral triangle, and so vary
alike along both axes as spokes around a hub do. In the control the plot is 5% wider.
"""

import numpy as np
import pandas as pd
from _maps_common import FLAGS, accept_refusals, node, shell
from verdict import verdict

TRIANGLE = np.array([(along + row / 2, row * 0.75**0.5) for row in range(20) for along in range(20 - row)])
LAYOUTS = {
    "a triangle by GPS": lambda draw: 1000 * TRIANGLE + draw.normal(0, 5, TRIANGLE.shape),
    "a grid by GPS": lambda draw: 1000.0 * np.mgrid[:20, :20].reshape(2, -1).T + draw.normal(0, 5, (400, 2)),
    "a hypercube": lambda draw: 200 * (np.c_[draw.permutation(100), draw.permutation(100)] + draw.random((100, 2))),
}


def is_fitted(layout, width, seed):
    draw = np.random.default_rng(seed)
    table = pd.DataFrame(layout(draw) * [width, 1] + [500e3, 5500e3], columns=["x", "y"])
    table["value"] = draw.normal(20, 3, len(table))
    table.loc["mean"] = table.mean()
    table.round(2).to_csv(folder / "sites.csv", index=False)
    return shell("loglik", folder / "sites.csv", *FLAGS, "--intercept") is not None


def fitted(width):
    return {name: sum(is_fitted(layout, width, seed) for seed in range(6)) for name, layout in LAYOUTS.items()}


accept_refusals("holds the sums or the means")
with node() as folder:
    assert not any((control := fitted(1.05)).values()), control
    seen = fitted(1)
verdict(any(seen.values()), f"of six tables with a row of means each, fitted: {seen}")
