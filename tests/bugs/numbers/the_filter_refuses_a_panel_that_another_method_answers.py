"""A smooth panel with a small nugget is refused as `inaccurate`, though `--method kronecker` vouches for it.

A right program answers without being told the method.
"""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import as_flags, cholla, printed
from regression import covariance, sites
from verdict import verdict

POINT = {"variance": 1, "range": 0.5, "smoothness": 2.5, "nugget": 1e-5}
rng, days, stations = np.random.default_rng(1), np.arange(30), sites(400, 1)[["x", "y"]]
in_space = np.linalg.cholesky(covariance(stations, stations, POINT) + 1e-12 * np.eye(len(stations)))
in_time = np.linalg.cholesky(np.exp(-abs(days - days[:, None]) / 3))
field = in_space @ rng.normal(size=(len(stations), len(days))) @ in_time.T
table = stations.merge(pd.DataFrame({"time": days}), how="cross")
table["value"] = field.ravel() + rng.normal(0, POINT["nugget"] ** 0.5, len(table))
with tempfile.TemporaryDirectory() as folder:
    table.to_csv(path := Path(folder, "panel.csv"), index=False)
    words = ["loglik", path, *as_flags(POINT), "--covariance=separable", "--with=time_range=3", "--threads=1"]
    assert printed(*words, "--method=kronecker")["state"] == "saved"
    done = cholla(*words)
verdict(done.returncode != 0, done.stderr[-300:])
