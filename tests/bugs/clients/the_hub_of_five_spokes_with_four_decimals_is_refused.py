"""A source amid five evenly turned spokes is refused as a row of means, if its value is the others' mean to one
decimal and the coordinates have four decimals. No option settles that (P83, N58). f8a83122 reads it.

In `is_star`, `digit` is 0 beyond the three decimals of `SCALES` (crates/table/src/sums.rs:151). If the hub is then
the exact mean, `by_rounding` leaves no room for the spokes' rounding.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import accept_refusals, node, unless_refused
from verdict import verdict


def is_refused(seed, decimals):
    random = np.random.default_rng(seed)
    angles, radii = np.repeat(np.arange(5) * 2 * np.pi / 5, 4), np.tile([0.01, 0.02, 0.03, 0.04], 5)
    values, (x, y) = random.normal(30, 5, 20).round(1), random.uniform(1, 2, 2).round(decimals)
    table = pd.DataFrame({"x": x + np.r_[0, radii * np.sin(angles)], "y": y + np.r_[0, radii * np.cos(angles)]}).round(
        4
    )
    return (
        unless_refused(lambda: cholla.Model(table.assign(value=np.r_[values.mean().round(1), values]), "value ~ 1"))
        is None
    )


accept_refusals("mean", "sum", "total")
with node():
    assert not any(is_refused(seed, 3) for seed in range(6)), "the control"
    refused = sum(is_refused(seed, 4) for seed in range(6))
verdict(refused > 0, f"{refused} of 6 stars are refused")
