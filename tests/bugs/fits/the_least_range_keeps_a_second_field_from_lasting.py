"""A nested model in space and time says `converged` at the least range, far below the likelihood at a shorter one.

The first field is new at each station and day, and the second lasts. Its range in time is `time_range * range2 / range`, so only a very short
first range can say both. It is likewise with the two fields exchanged. A right program ends no lower than from a start with such a range (P15).
"""

import numpy as np
import pandas as pd
from _fits_dense import fitter
from verdict import verdict

rng = np.random.default_rng(1505)
stations = np.mgrid[:4, :4].reshape(2, -1).T + rng.uniform(-0.05, 0.05, (16, 2))
distances = np.linalg.norm(stations[:, None] - stations, axis=-1)
lasting = np.linalg.cholesky(np.exp(-distances / 2)) @ rng.normal(size=16)
station, day = np.mgrid[:16, :12].reshape(2, -1)
table = pd.DataFrame({"x": stations[station, 0], "y": stations[station, 1], "time": day, "value": lasting[station] + 0.3 * rng.normal(size=len(day))})

first, second = {"variance": 0.09, "range": 1e-4, "time_range": 0.05}, {"variance2": 0.09, "range2": 1e-6, "time_range": 1e4}
gains = []
with fitter() as program:
    for lasting, start in ({"variance2": 1, "range2": 2}, first), ({"variance": 1, "range": 2}, second), ({}, second):
        options = {"covariance": "nested,spacetime", "fixed": {"smoothness": 0.5, "smoothness2": 0.5, "nugget": 0.001} | lasting}
        fit, shorter = program.fit(table, **options), program.fit(table, **options, start=start)
        gains.append(shorter["loglik"] - fit["loglik"] if fit["converged"] else np.inf)
verdict(max(gains) > 0.1, f"a start with a shorter range ends higher by {np.round(gains, 2)}")
