"""On a regular grid of the globe, a rough field fails the multiscale method's check, and goes to the whole factor.

A large grid would be refused. A right program passes at the first attempt.
"""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import as_flags, printed
from verdict import verdict

POINT = {"variance": 1, "range": 5000, "smoothness": 0.15, "nugget": 0.05}
lon, lat = np.meshgrid(np.arange(360) - 180, 90 - 178 * (1 + np.arange(60)) / 60)
values = np.random.default_rng(1).normal(0, 0.6, lon.size)
with tempfile.TemporaryDirectory() as folder:
    table = pd.DataFrame({"lon": lon.ravel(), "lat": lat.ravel(), "value": values})
    table.to_csv(path := Path(folder, "grid.csv"), index=False)
    points = [POINT | {"range": kilometres} for kilometres in (1500, 5000, 20000)]
    attempts = [printed("loglik", path, *as_flags(point), "--threads=2")["report"]["attempts"] for point in points]
verdict(attempts != [1, 1, 1], f"attempts: {attempts}")
