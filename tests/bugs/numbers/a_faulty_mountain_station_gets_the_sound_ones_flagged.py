"""Three of 20 stations are on mountains, the height is in the mean, and one of the three reads 200 too high. All 60
rows of the two sound ones are flagged with it (P112), in one network of 25. Without that station none is.

The fault moves the coefficient of the height, so the other two look wrong, though they are not its neighbours.
"""

import cholla
import numpy as np
from _drawn_network import drawn
from _maps_common import node
from verdict import verdict

POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}


def flagged(table):
    """How many rows of the sound stations are."""
    rows = cholla.Model(table, "value ~ height", covariance="network").validate(POINT, screen=True).rows
    return int((rows.flagged.to_numpy() > 0)[table.height != 1800].sum())


table = drawn(20, 30, POINT, 52)
table["height"] = np.r_[2500, 1800, 2100, np.random.default_rng(2).uniform(0, 50, 17)].repeat(30)
table["value"] += 0.05 * table.height
with node():
    assert flagged(table) == flagged(table[table.height != 1800]) == 0, "the controls"
    found = flagged(table.assign(value=table.value + 200 * (table.height == 1800)))
verdict(found > 3, f"{found} sound rows are flagged")
