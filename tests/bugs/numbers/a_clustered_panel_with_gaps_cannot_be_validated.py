"""2,100 sensors in 40 towns measure at six times, and a tenth of the rows are missing at random. The log-likelihood
is answered, but `cholla validate` is refused as `inaccurate`. The matrix is well conditioned, and the same panel
without its gaps is validated. That breaks P121.

A right program predicts every row, with a warning for any whose variance it cannot hold to 1%.
"""

import json

import cluster
import numpy as np
import pandas as pd
from _maps_common import node
from verdict import verdict

POINT = {"variance": 1, "range": 20, "smoothness": 1.5, "nugget": 0.05, "time_range": 1.5}
POINT |= {"static_variance": 0.3, "drift_variance": 0.1, "drift_range": 50, "effect_variance": 0.5}
random = np.random.default_rng(0)
random.integers(2)
towns = 500 * random.random((40, 2))
sites = towns[random.pareto(1, 2100).astype(int) % 40]
sites += random.normal(size=(2100, 2)) * random.exponential(6, (2100, 1))
rows = pd.DataFrame(sites.round(4), columns=["x", "y"]).merge(pd.DataFrame({"time": range(6)}), how="cross")
is_measured = random.random(len(rows)) >= 0.1
rows["value"] = np.sin(rows["x"] / 20 + rows["time"]) + np.repeat(random.normal(0, 0.7, 2100), 6)
rows["value"] += random.normal(0, 0.2, len(rows))
with node() as folder:

    def outcome(command, rows):
        rows.to_csv(folder / "rows.csv", index=False)
        point = "--with=" + ",".join(f"{name}={value}" for name, value in POINT.items())
        return json.loads(cluster.cholla(command, folder / "rows.csv", "--covariance=network", point, "--json").stdout)

    assert outcome("validate", rows).get("sites") == len(rows), "the control, with no gaps"
    assert "loglik" in outcome("loglik", rows[is_measured])
    found = outcome("validate", rows[is_measured])
verdict(found.get("sites") != is_measured.sum(), str(found.get("error") or found["warnings"]))
