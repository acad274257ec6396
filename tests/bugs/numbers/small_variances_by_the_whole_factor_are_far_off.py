"""Beside a site that was measured without noise, a prediction's variance is up to 30% off, either way, with no warning.

Below 6,000 sites, a few new sites are predicted by a sweep with the whole factor. That held a variance only to 1e-4 of the field's.

A right program holds each variance to 1% of itself, or of 1e-7 of the field's, as it does in a large map.
"""

import tempfile

import cases
import exact
import numpy as np
import pandas as pd
from cluster import Cluster
from verdict import verdict

rng, worst = np.random.default_rng(1), 0
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2) as cluster:
    for variance, reach, smoothness in (1e10, 0.02, 1), (1e4, 0.01, 1.5):
        point, sites = {"variance": variance, "range": reach, "smoothness": smoothness, "nugget": 0}, rng.random((1200, 2))
        table = pd.DataFrame(sites, columns=["x", "y"]).assign(value=cases.draw((sites, False), point, rng))
        new = sites[:200] + np.geomspace(1e-8, 1e-1, 200)[:, None] * rng.normal(size=(200, 2))
        answer = cluster.evaluate(cluster.new_fit(cluster.upload(table.to_csv(index=False))), point, predict=dict(zip("xy", new.T.tolist())))
        right = exact.Solution(sites, False, table["value"].to_numpy(), point, new_points=new).variances
        worst = max(worst, (abs(answer["prediction"]["variance"] - right) / np.maximum(right, 1e-7 * variance)).max())

verdict(worst > 0.01, f"a variance is off by {worst:.1e} of itself")
