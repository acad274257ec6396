"""One new site on a vehicle's track brings all the rows to one node, under `spacetime` in three coordinates (P109).

Cause. A frame that is wide along three axes would have up to 17^3 nodes, which is more than a parcel has sites. So the
parcel has no moments, and the treecode reads its rows however far it is, unless the covariance has died out.

A right program reads those rows a few parcels at a time.
"""

import numpy as np
from _limits_common import POINT
from _limits_predictions import NEAR, NEXT_TO_IT, judge

SITES = 190_000
rng, time = np.random.default_rng(1), np.linspace(0, 1, SITES)
sites = {"x": time + 0.02 * np.sin(20 * time), "y": time + 0.02 * np.cos(17 * time), "time": time}
values = np.cumsum(rng.standard_normal(SITES)) * np.sqrt(10 / SITES) + 0.3 * rng.standard_normal(SITES)
new = {name: [column[SITES // 2] + 1e-4] for name, column in sites.items()}
point = POINT | {"range": 0.2, "time_range": 0.2}
judge(sites | {"value": values}, NEAR + NEXT_TO_IT, point, covariance="spacetime", predict=new)
