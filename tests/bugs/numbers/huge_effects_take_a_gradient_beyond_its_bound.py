"""Two levels with effects of 600,000 times the variance, on a field whose range is 127 times the sites' width:
the gradient is off by twice its bound (P12).

A right program widens the bound, or gives none. The reference is in long double, and its derivatives are exact.
"""

import tempfile
from pathlib import Path

import numpy as np
from cluster import Cluster
from verdict import verdict

FILE = Path(__file__).with_suffix(".csv")
POINT = {
    "variance": 0.1378180034356208,
    "range": 126.75141798264451,
    "nugget": 0.0007435316969212794,
    "effect_variance": 79894.28119105454,
}

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    fit = cluster.new_fit(cluster.request("POST", "/v1/datasets?missing=none", FILE.read_bytes())["id"])
    answer = cluster.evaluate(fit, POINT | {"smoothness": 0.5}, method="cholesky", effects="g", gradient=list(POINT))
if "gradient_error_bound" not in answer:
    verdict(answer["state"] != "saved" and answer["error"]["code"] != "inaccurate", "no bound is claimed")

x, y, level, values = np.loadtxt(FILE, delimiter=",", skiprows=1).astype(np.longdouble).T
scaled = np.hypot(x[:, None] - x, y[:, None] - y) / POINT["range"]
linear = {"variance": np.exp(-scaled), "nugget": np.eye(len(x)), "effect_variance": 1.0 * (level[:, None] == level)}
derivatives = linear | {"range": POINT["variance"] * np.exp(-scaled) * scaled / POINT["range"]}
rows = np.hstack([sum(POINT[name] * part for name, part in linear.items()), np.eye(len(x))])
for pivot in range(len(x)):
    rows[pivot] /= np.sqrt(rows[pivot, pivot])
    rows[pivot + 1 :] -= np.outer(rows[pivot, pivot + 1 : len(x)], rows[pivot])
whiten = rows[:, len(x) :]
solved = whiten.T @ (whiten @ values)
exact = [(solved @ derivatives[name] @ solved - np.trace(whiten @ derivatives[name] @ whiten.T)) / 2 for name in POINT]
information = np.array([[answer["information"][a][b] for b in POINT] for a in POINT])
units = np.sqrt(information.diagonal())
error = np.array([float(answer["gradient"][name] - it) for name, it in zip(POINT, exact, strict=True)]) / units
size = np.sqrt(error @ np.linalg.solve(information / np.outer(units, units), error))
verdict(
    size > answer["gradient_error_bound"],
    f"off by {size:.1e} standard errors, under a bound of {answer['gradient_error_bound']:.1e}",
)
