"""A map of a very smooth panel with a nugget of 1e-15 of the variance is refused, though its likelihood is answered.

A right program answers.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 20, "smoothness": 2.5, "time_range": 30, "nugget": 1e-15}
rng = np.random.default_rng(0)
table = pd.DataFrame(rng.random((20, 2)), columns=["x", "y"]).merge(pd.DataFrame({"time": range(30)}), how="cross")
table["value"] = np.sin(table.x / 10 + table.time / 30)
with one_node() as cluster:
    assert evaluate(cluster, table, POINT, covariance="separable")["state"] == "saved"
    answer = evaluate(cluster, table, POINT, covariance="separable", predict={"x": [0.5], "y": [0.5], "time": [3]})

verdict(answer["state"] != "saved", outcome(answer))
