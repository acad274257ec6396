"""Two of 20 stations are on mountains, and the height is in the mean. The data is drawn from the model that screens it.

Their levels stand apart, and the lowlands predict them poorly. A screening must not flag them for that.
"""

import cholla
import numpy as np
from _drawn_network import drawn
from _maps_common import node
from verdict import verdict

POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}


def flagged(seed, slope):
    """How many rows are, and the largest `z`. The slope is estimated, so its true value cannot matter."""
    table = drawn(20, 30, POINT, seed + 10)
    table["height"] = np.r_[2500, 1800, np.random.default_rng(seed).uniform(0, 50, 18)].repeat(30)
    table["value"] += slope * table.height
    model = cholla.Model(table, "value ~ height", covariance="network")
    rows = model.validate(POINT, screen=True).rows
    return int((rows.flagged > 0).sum()), round(float(rows.z.abs().max()), 1)


with node():
    assert [flagged(seed, 0)[0] for seed in (2, 7)] == [0, 0]
    found = [flagged(seed, 0.05) for seed in (2, 7)]

verdict(any(count for count, _ in found), f"sound rows flagged, and their largest z: {found}")
