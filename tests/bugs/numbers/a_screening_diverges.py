"""Where a network's model is a little off, the shift of a stretch overshoots by more in each round of a screening.

After 16 rounds the "mended" values are wilder than the fault, sound rows are flagged, and nothing warns.
A right program ends with predictions near the sound values.
"""

import tempfile

import maps
import numpy as np
from audit.jobs import panel
from cluster import Cluster
from regression import open_fit
from verdict import verdict

POINT = {"variance": 1, "range": 0.12, "smoothness": 0.5, "nugget": 0.16, "time_range": 2}
POINT |= {"static_variance": 1, "effect_variance": 0.2, "drift_variance": 0.5, "drift_range": 20}


def worst_error(cluster, seed, times, length, shift):
    """In standard errors. No fault is of over 20."""
    table = panel(np.random.default_rng(seed), 40, times).sort_index().reset_index(drop=True)
    sound = table["value"].copy()
    table.loc[3 : 2 + length, "value"] += shift
    _, found = maps.run(cluster, open_fit(cluster, table), POINT, covariance="network", mean={}, screen=4)
    return round((abs(found["mean"] - sound) / found["variance"] ** 0.5).max())


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    errors = [worst_error(cluster, *it) for it in [(436035, 20, 12, 5), (95557, 60, 12, 5), (656755, 60, 1, 12)]]

verdict(max(errors) > 10, f"predictions are up to {errors} standard errors from the sound values")
