"""One pollutant is in micrograms and the other in kilograms. Every starting point of their fit is refused.

A right program fits them, as it does in one unit.
"""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import cholla
from verdict import verdict

rng = np.random.default_rng(0)
sites = pd.DataFrame(rng.random((150, 2)), columns=["x", "y"])
field = np.sin(6 * sites.x) + np.cos(5 * sites.y)
sites["pm"] = 20 + field + rng.normal(0, 0.3, 150)
sites["no2"] = 1e-9 * (30 + field + rng.normal(0, 0.3, 150))
with tempfile.TemporaryDirectory() as folder:
    sites.to_csv(path := Path(folder, "sites.csv"), index=False)
    done = cholla("fit", path, "--value", "pm,no2")
verdict(done.returncode != 0, done.stderr[-300:])
