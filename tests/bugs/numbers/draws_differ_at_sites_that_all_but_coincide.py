"""Joint draws at two new sites that are 1e-8 of a range apart can differ by nearly 1% of their standard error, with no warning.

The field is smooth, so they should agree to about eight digits. New sites are cut into groups, and each group has its own regression on
the data. A draw carries the error of that regression, which is within the bound on the variance, but differs between the groups.
So the spread at each site and that of a region's mean are right, but a slope that is taken from the draws across such a border is not.

A right program gives the difference of two such sites a spread that is no more than the simulation's rounding.
"""

import tempfile

import maps
import numpy as np
import pandas as pd
from cluster import Cluster
from verdict import verdict

ROWS, PAIRS = 5_000, 1_001
POINT = {"variance": 1, "range": 0.1, "smoothness": 1.5, "nugget": 0.1}

rng = np.random.default_rng(1)
data = pd.DataFrame(rng.random((ROWS, 2)), columns=["x", "y"]).assign(value=rng.normal(size=ROWS))
places = rng.random((PAIRS, 2))
new = pd.DataFrame(np.vstack([places, places + 1e-9]), columns=["x", "y"])
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2) as cluster:
    _, found = maps.run(cluster, cluster.new_fit(cluster.upload(data.to_csv(index=False))), POINT, new, draws=200, seed=1)

draws = found.filter(regex="draw").to_numpy()
shares = (draws[:PAIRS] - draws[PAIRS:]).std(axis=1) / np.sqrt(found["variance"][:PAIRS])
verdict(shares.max() > 5e-4, f"a pair differs by {shares.max():.1e} of a standard error, and the median pair by {np.median(shares):.1e}")
