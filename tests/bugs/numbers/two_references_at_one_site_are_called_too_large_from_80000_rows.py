"""Two reference monitors share a site, and their kind has a nugget of zero, so the matrix is singular. Among 70,000
cheap sensors that is refused at once as `not_positive_definite`, with both rows. Among 90,000 it is refused as
`too_large`, with the advice to add nodes: the multiscale method fails, and gives way to the whole factor. No number of
nodes would help, and no row is named.

The controls are the smaller dataset, and the larger one with the sensors' noise given as known noise, which is the same
matrix.

Promise: P8, "Repeated sites without a nugget are `not_positive_definite`, with both rows, at any size".

Cause: crates/likelihood/src/policy/repeats.rs:23 looks for a repeat among the kinds without a nugget only `if
!problem.is_stored()`, and a dataset is stored from 80,000 rows. The stored form keeps one first repeat for all kinds
together.

A right program keeps a first repeat for each pair of kinds, or looks on the rows before it gives way to the whole
factor.
"""

import _numbers_levels as levels
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 50.0, "range": 100.0, "smoothness": 0.5, "nugget": 0.0}
SENSORS = 4.0

_, table = levels.drawn(90_000, POINT | {"nugget": SENSORS}, waves=100)
table["kind"] = 1 + (table.index >= 300)
table["noise"] = SENSORS * (table.kind - 1)
table.loc[7, ["x", "y"]] = table.loc[3, ["x", "y"]]


def names_both(answer):
    error = answer.get("error", {})
    return error.get("code") == "not_positive_definite" and "row 8" in error["message"] and "row 4" in error["message"]


with one_node() as cluster:
    by_kind = POINT | {"nugget2": SENSORS}
    assert names_both(evaluate(cluster, table[:70_000], by_kind, mean={}, nugget_by="kind")), "the smaller control"
    assert names_both(evaluate(cluster, table, POINT, mean={}, noise="noise")), "the control with known noise"
    answer = evaluate(cluster, table, by_kind, mean={}, nugget_by="kind")

verdict(not names_both(answer), f"at 90,000 rows the answer is {outcome(answer)}; at 70,000 it names rows 4 and 8")
