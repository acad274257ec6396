"""A smooth panel is refused as `too_large` on a node where `--method kronecker` answers it.

The filter's bound is too wide, so the evaluation falls back on that very method. But a first attempt only guesses its
stations and times from the rows, and keeps the guess if that covers the truth (`counted` in
crates/likelihood/src/policy/attempt.rs). The fallback (`last_resort` in retry.rs) forecasts its memory by that guess,
in which a third of the panel is gaps. That is by reading.

A right program answers without being told the method.
"""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import as_flags, cholla, printed
from regression import covariance, sites
from verdict import verdict

STATIONS, DAYS = 600, 30
POINT = {"variance": 1, "range": 0.5, "smoothness": 2.5, "nugget": 1e-4}
rng, days, stations = np.random.default_rng(1), np.arange(DAYS), sites(STATIONS, 1)[["x", "y"]]
in_space = np.linalg.cholesky(covariance(stations, stations, POINT) + 1e-12 * np.eye(len(stations)))
in_time = np.linalg.cholesky(np.exp(-abs(days - days[:, None]) / 3))
field = in_space @ rng.normal(size=(len(stations), len(days))) @ in_time.T
table = stations.merge(pd.DataFrame({"time": days}), how="cross")
table["value"] = field.ravel() + rng.normal(0, POINT["nugget"] ** 0.5, len(table))
with tempfile.TemporaryDirectory() as folder:
    table.to_csv(path := Path(folder, "panel.csv"), index=False)
    words = ["loglik", path, *as_flags(POINT), "--covariance=separable", "--with=time_range=3"]
    words += ["--threads=1", "--memory=1GiB"]
    assert printed(*words, "--method=kronecker")["report"]["method"] == "kronecker"
    noisy = [word.replace("--nugget=0.0001", "--nugget=0.1") for word in map(str, words)]
    assert printed(*noisy)["report"]["method"] == "kalman"
    done = cholla(*words)
verdict(done.returncode != 0, f"kronecker answers, and the default says: {done.stderr.strip().splitlines()[-1:]}")
