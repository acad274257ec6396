"""The scikit-learn estimator cannot fit or predict data that `cholla.Model` handles with ease: it always krigs in all double by the whole
factor, even within `fit`, and has no option for anything else. A right estimator answers where the model does.
"""

import tempfile

import cholla
import numpy as np
from cholla.sklearn import ChollaRegressor
from cluster import Cluster
from verdict import verdict

rng = np.random.default_rng(0)
X = rng.random((25_000, 2))
y = np.sin(9 * X[:, 0]) * np.cos(7 * X[:, 1]) + 0.5 * rng.standard_normal(len(X))
fixed = {"variance": 0.4, "range": 1.2, "smoothness": 0.5, "nugget": 0.25}
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, 2, ["--memory", "1GiB"]) as running:
    cluster = cholla.Cluster(running.urls, running.token)
    right = cholla.Model.from_arrays(X, y, cluster=cluster).fit(fixed=fixed).predict(X[:3]).mean
    try:
        found = ChollaRegressor(fixed=fixed, cluster=cluster).fit(X, y).predict(X[:3])
    except cholla.TooLarge as error:
        verdict(True, f"Model gives {right}, and ChollaRegressor.fit raises: {error}")
verdict(abs(found - right).max() > 1e-3, f"{found}, where {right} is right")
