"""One of 20 stations is on a mountain (2,500 m), one on a hill (600 m), and the height is in the mean. The mountain's
reads 200 too high. The screening flags all 30 rows of the sound hill station, none of the faulty one, and gives no
warning (P112). The data tell the two apart: by dense algebra, the true fault has a chi-square lower by over 10.
"""

import warnings

import cholla
import numpy as np
from _drawn_network import drawn, parts
from _maps_common import node
from verdict import verdict

POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}


def screened(table):
    """The stations that are flagged, and the warnings."""
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always")
        rows = cholla.Model(table, "value ~ height", covariance="network").validate(POINT, screen=True).rows
    stations = np.flatnonzero((rows.flagged.to_numpy() > 0).reshape(20, 30).mean(axis=1) > 0.5).tolist()
    return stations, [str(it.message) for it in said if "flagged" in str(it.message)]


def misfit(table, station):
    in_space, shared, own = parts(table[["x", "y"]][::30], 30, POINT)
    lower = np.linalg.cholesky(np.kron(in_space, shared) + np.kron(np.eye(20), own))
    white = np.linalg.solve(lower, np.c_[table.value, np.ones(600), table.height, table.index // 30 == station])
    return np.linalg.lstsq(white[:, 1:], white[:, 0], rcond=None)[1][0]


wrong = []
with node():
    for seed in range(12):
        table = drawn(20, 30, POINT, seed)
        table["height"] = np.r_[2500, 600, np.random.default_rng(seed + 99).uniform(0, 300, 18)].repeat(30)
        table["value"] += 0.05 * table.height
        assert screened(table)[0] == [], "the control"
        table["value"] += 200 * (table.height == 2500)
        (stations, said), margin = screened(table), misfit(table, 1) - misfit(table, 0)
        print(seed, stations, round(margin, 1), said)
        if stations != [0] and margin > 10:
            wrong.append(seed)
verdict(bool(wrong), f"in {len(wrong)} of 12 networks the faulty station is not the one flagged")
