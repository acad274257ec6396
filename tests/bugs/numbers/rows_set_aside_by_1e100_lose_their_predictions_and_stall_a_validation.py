"""Rows that are set aside by a known noise of 1e100 get no prediction when they are left out, after 202 attempts.

The manual says to set a row aside by a huge noise, "up to 1e100". A third of 1,200 rows are, and the model has no mean.
Leave-one-out takes an attempt for each such row, up to 200, and gives the rest an infinite variance. With 1e30, which
is the control, one attempt predicts them all. On more rows it also stalls: with a covariate, 10,000 had no answer in 50
s, and take 1.3 s with 1e30.

Promises: N9 (a noise of up to 1e100 hardly matters), N18 (`inf` is for a row that alone determines a coefficient), P23
and N132.

Cause, by reading and in part: such rows come out as `UNDETERMINED` (crates/queries/src/map/mod.rs:374 to 411), as if
each were alone with a coefficient. `Replacements::plan` (crates/queries/src/hold_out.rs:148) then gives each a hold-out
of its own, up to `MOST_WORK`. Why that happens at 1e100, and not at 1e90, was not traced.

A right program predicts them all in one attempt, as it does with 1e30.
"""

import tempfile

import numpy as np
from cluster import Cluster
from verdict import verdict

ROWS = 1_200
POINT = {"variance": 1.0, "range": 0.05, "smoothness": 0.5, "nugget": 0.5}
rng = np.random.default_rng(1)
numbers = np.c_[rng.random((ROWS, 2)), rng.normal(0, 1, ROWS)]


def left_out(huge):
    """How many rows have no prediction, and the attempts."""
    rows = np.c_[numbers, np.where(np.arange(ROWS) % 3, 0.1, huge)]
    dataset = cluster.upload("x,y,value,noise\n" + "".join(",".join(map(str, it)) + "\n" for it in rows))
    options = {"noise": "noise", "leave_one_out": True}
    answer = cluster.evaluate(cluster.new_fit(dataset), POINT, **options)
    file = cluster.request("GET", f"/v1/datasets/{answer['prediction']['file']}/content")
    return sum(line.split(",")[1] == "inf" for line in file.splitlines()), answer["report"]["attempts"]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    control, (lacking, attempts) = left_out(1e30), left_out(1e100)
assert control[0] == 0 and control[1] <= 3, control
seen = f"{lacking} rows have no prediction, after {attempts} attempts; with 1e30, {control}"
verdict(lacking > 0 or attempts > 10, seen)
