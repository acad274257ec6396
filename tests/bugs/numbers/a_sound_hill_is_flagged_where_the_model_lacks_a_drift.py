"""A mountain station reads 200 too high, and all drift, which `spacetime` lacks. The sound hill is flagged instead.

A right screening flags no sound sensor. A warning is not enough.
"""

import tempfile

from calibration import totals
from cluster import Cluster
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    found = totals(cluster, "sensors", "1_above_a_hill_spacetime", [12043])
verdict(found["sound_flagged"] > 0, f"in one network: {found}")
