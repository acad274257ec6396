"""A smooth panel of 20 stations at 300 times, with a nugget of 1e-6 of the variance, is refused as `inaccurate`.

A right program answers.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 2, "smoothness": 2.5, "time_range": 30}
rng = np.random.default_rng(0)
table = pd.DataFrame(rng.random((20, 2)), columns=["x", "y"]).merge(pd.DataFrame({"time": range(300)}), how="cross")
table["value"] = np.sin(3 * table.x + table.time / 30) + table.y + 1e-3 * rng.normal(size=len(table))
with one_node() as cluster:
    usual, small = (evaluate(cluster, table, POINT | {"nugget": it}, covariance="separable") for it in (1e-2, 1e-6))

assert usual["state"] == "saved", usual
verdict(small["state"] != "saved", outcome(small))
