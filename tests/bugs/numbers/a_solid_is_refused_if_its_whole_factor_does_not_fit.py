"""Sites that fill a cube, with two remote ones, go to the whole factor. A small node then refuses them as `too_large`.

A right program answers by the multiscale method, which takes longer and needs less memory.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

SITES, POINT = 40_000, {"variance": 100, "range": 0.3, "smoothness": 0.5, "nugget": 1}
rng = np.random.default_rng(1)
points = np.vstack([[[5, 0.5, 0.5], [0.5, 6, 0.5]], rng.random((SITES, 3))[2:]])
frequencies = rng.standard_normal((100, 3)) / np.sqrt(rng.chisquare(1, (100, 1))) / POINT["range"]
field = np.sqrt(2) * np.cos(points @ frequencies.T + rng.uniform(0, 7, 100)).sum(axis=1)
table = pd.DataFrame(points, columns=["x", "y", "z"]).assign(value=field + rng.standard_normal(SITES))

with one_node("3GiB") as cluster:
    large = evaluate(cluster, table, POINT, method="cholesky")
assert large["state"] == "saved", large
with one_node("1792MiB") as cluster:
    assert evaluate(cluster, table, POINT, method="cholesky")["error"]["code"] == "too_large"
    small = evaluate(cluster, table, POINT)
if small["state"] == "saved":
    assert abs(small["loglik"] / large["loglik"] - 1) <= small["error_bound"] + large["error_bound"]

verdict(small["state"] != "saved", outcome(small))
