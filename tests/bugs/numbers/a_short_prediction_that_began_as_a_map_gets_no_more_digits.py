"""A few predictions of a very smooth field are answered by `cholesky`, and refused if they begin with `multiscale`.

The latter is the default from 6,000 sites. A right program answers both.
"""

import exact
import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 30, "smoothness": 2.5, "nugget": 0}
sites, new = np.split(np.random.default_rng(0).random((105, 2)), [100])
table = pd.DataFrame(sites, columns=["x", "y"]).eval("value = sin(x / 10) + y / 10")
with one_node() as cluster:
    predict = {"x": new[:, 0].tolist(), "y": new[:, 1].tolist()}
    whole, answer = (evaluate(cluster, table, POINT, predict=predict, method=it) for it in ("cholesky", "multiscale"))

assert whole["state"] == "saved", whole
if answer["state"] == "saved":
    assert max(exact.Solution(sites, False, table.value.to_numpy(), POINT, new_points=new).shares(answer).values()) <= 1
verdict(answer["state"] != "saved", outcome(answer))
