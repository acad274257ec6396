"""One of 16 sensors is erratic. A screening must not call a row sound whose own `z` is over the limit."""

import cholla
import numpy as np
from _drawn_network import drawn
from _maps_common import node
from verdict import verdict

POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}


def worst(seed, errors):
    """The largest `z` of an unflagged row."""
    table = drawn(16, 40, POINT, seed)
    table.loc[:39, "value"] += errors
    rows = cholla.Model(table, covariance="network", missing="none").validate(POINT, screen=True).rows
    return round(float(rows.z[rows.flagged == 0].abs().max()), 1)


with node():
    assert worst(10, 150) < 4.5
    found = [worst(seed, np.random.default_rng(seed).normal(0, 150, 40)) for seed in (10, 11)]

verdict(max(found) > 4, f"unflagged rows are {found} standard errors off")
