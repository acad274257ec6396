#!/usr/bin/env python3
"""Times LAPACK's dpotrf on one core at 4,000 sites, the peer for a small evaluation."""

import os
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Read once, when NumPy loads.

import numpy as np
from scipy.linalg.lapack import dpotrf
from scipy.spatial.distance import cdist

SITES = 4000

points = np.random.default_rng().random((SITES, 2))
covariance = np.exp(-cdist(points, points) / 0.1) + 0.05 * np.eye(SITES)
for _ in range(5):
    matrix = np.asfortranarray(covariance)
    began = time.monotonic()
    dpotrf(matrix, lower=1, overwrite_a=1, clean=0)
    print(f"dpotrf: {time.monotonic() - began:.3f} s")
