"""An anisotropic field on sites of which two all but coincide."""

import numpy as np
import reference
from _numerics_common import drawn, evaluate, one_node, outcome
from verdict import verdict


def judge(smoothness, y=0):
    point = {"variance": 1, "range": 0.1, "smoothness": smoothness, "nugget": 0.01}
    table = drawn(300, point)
    table.loc[:1, ["x", "y"]] = [[0, y], [1e-30, y]]
    with one_node() as cluster:
        answer = evaluate(cluster, table, point | {"ratio": 0.5, "angle": 45}, covariance="anisotropic")
    if answer["state"] == "saved":
        placed = np.column_stack([table.x + (table.y - y), 2 * (table.x - (table.y - y))]) / np.sqrt(2)
        factor = reference.factor(reference.lower_covariance(placed, False, point))
        assert abs(answer["loglik"] / reference.from_factor(factor, table.value.to_numpy()) - 1) < 1e-8
    verdict(answer["state"] != "saved", outcome(answer))
