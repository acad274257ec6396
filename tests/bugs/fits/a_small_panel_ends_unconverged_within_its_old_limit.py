"""A small network whose drift is poorly known must converge within a few evaluations, on the peak of a free fit."""

import numpy as np
from _numerics_common import one_node
from calibration import NETWORK, Scene, drawn, fitted
from verdict import verdict

scene = Scene(NETWORK | {"drift_variance": 0.01}, "", {"covariance": "network"}, 20, 20)
table, options = drawn(np.random.default_rng(0), scene)
with one_node() as cluster:
    free = fitted(cluster, table, start=scene.truth, **options)
    held = fitted(cluster, table, max_evaluations=10, **options)

assert free["converged"], free
short = free["loglik"] - held["loglik"]
verdict(not held["converged"] or short > 0.1, f"converged: {held['converged']}, and {short:.2f} below the peak")
