"""One kind of station has no nugget, and the ranges are vast.
Every left-out row gets an infinite variance, and a warning blames a coefficient, of which there is none.

A right program predicts the rows, or refuses as `inaccurate` (P23).
"""

import io
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import Cluster
from verdict import verdict

POINT = {
    "variance": 734474.9664048135,
    "range": 40542.498121614655,
    "smoothness": 1.5,
    "time_range": 10769104.064822521,
}
NUGGETS = {"nugget": 28141283.037145562, "nugget2": 0.0}

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    stored = cluster.request("POST", "/v1/datasets?missing=none", Path(__file__).with_suffix(".csv").read_bytes())
    answer = cluster.evaluate(
        cluster.new_fit(stored["id"]), POINT | NUGGETS, covariance="separable", nugget_by="kind", leave_one_out=True
    )
    if answer["state"] == "failed":
        verdict(answer["error"]["code"] != "inaccurate", answer["error"]["message"])
    rows = pd.read_csv(io.StringIO(cluster.request("GET", f"/v1/datasets/{answer['prediction']['file']}/content")))
lacking = np.isinf(rows.variance).sum()
verdict(lacking > 0, f"{lacking} of {len(rows)} rows have no prediction: {answer['prediction'].get('warnings')}")
