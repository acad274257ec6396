"""Where a sensor is off for over 64 rows, a screening must flag those, and not the sound rows across the step."""

import itertools

import maps
import numpy as np
from _numerics_common import one_node
from calibration import NETWORK, Scene, drawn
from regression import open_fit
from verdict import verdict

TRUTH = NETWORK | {"nugget": 0.02, "range": 0.5, "drift_variance": 0.03, "drift_range": 20}
FAULTS = range(130), range(110, 200), range(40, 200), range(50, 140), range(30, 170)


def mistakes(cluster, rows, seed):
    table, options = drawn(np.random.default_rng(seed), Scene(TRUTH, "", {"covariance": "network"}, 16, 200))
    is_faulty = table.index.isin(rows)
    fit = open_fit(cluster, table.assign(value=table.value + 4 * is_faulty))
    evaluation, found = maps.run(cluster, fit, TRUTH, screen=4, **options)
    assert "warnings" not in evaluation["prediction"], evaluation
    return int(((found["flagged"] > 0) != is_faulty).sum())


with one_node() as cluster:
    assert mistakes(cluster, range(0), 0) <= 2
    wrong = [mistakes(cluster, rows, seed) for rows, seed in itertools.product(FAULTS, range(2))]

verdict(max(wrong) > 2, f"rows that are missed or wrongly flagged: {wrong}")
