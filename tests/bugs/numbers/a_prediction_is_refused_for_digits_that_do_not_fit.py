"""A prediction that has passed its check in double must not end as `too_large` because more digits do not fit."""

import numpy as np
from _fits_dense import drawn
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 0.2, "smoothness": 1.5, "nugget": 0}
rng = np.random.default_rng(0)
table = drawn(rng.random((4000, 2)), POINT, rng)
among = np.vstack([table[["x", "y"]][:5], rng.random((50, 2))])

with one_node("384MiB") as cluster:
    outside, inside = (
        evaluate(cluster, table, POINT, predict={"x": sites[:, 0].tolist(), "y": sites[:, 1].tolist()})
        for sites in (among + 2, among)
    )
assert outside["state"] == "saved", outside

verdict(inside["state"] != "saved", f"new sites beyond the data are answered; those among them get {outcome(inside)}")
