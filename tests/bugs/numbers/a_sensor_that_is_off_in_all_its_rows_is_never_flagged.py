"""Under `network`, a screening must flag a sensor whose level is far beyond the others', even after a fit with it."""

import maps
import numpy as np
from _numerics_common import one_node
from calibration import NETWORK, Scene, drawn, fitted
from regression import open_fit
from verdict import verdict


def mistakes(cluster, times, offset):
    """How many of the first sensor's rows are not flagged, and how many others are in a flagged stretch."""
    table, options = drawn(np.random.default_rng(times), Scene(NETWORK, "", {"covariance": "network"}, 30, times))
    table.loc[: times - 1, "value"] += offset
    point = fitted(cluster, table, fixed={"smoothness": 0.5}, **options)["parameters"]
    flagged = maps.run(cluster, open_fit(cluster, table), point, covariance="network", mean={}, screen=4)[1]["flagged"]
    return [int((flagged[:times] == 0).sum()), int((flagged[times:] > 1).sum())]


with one_node() as cluster:
    assert mistakes(cluster, 100, 0) == [100, 0]
    found = [mistakes(cluster, times, 8) for times in (20, 100)]

verdict(np.any(found), f"with 20 and 100 times, the rows that are missed and wrongly flagged are {found}")
