"""A weak field has a peak where it is very rough and long, and a higher one where it is smooth. A fit must find it."""

import numpy as np
from _numerics_common import one_node
from calibration import peaks
from verdict import verdict

with one_node() as cluster:
    found = peaks(cluster, np.random.default_rng(940191), "separable")

verdict(any(found.values()), f"its faults are {[name for name, shows in found.items() if shows]}")
