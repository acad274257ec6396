"""Under `bounds=model.covariance.bounds`, scipy's L-BFGS-B reports success at its starting point.

The bounds are documented for `scipy.optimize.minimize`, and an infinite objective is said to make a search back away.
But the first step goes to a corner of the bounds, where the matrix is singular. At an infinite value L-BFGS-B takes a
step of zero, and calls that convergence. Five of twelve starts within a factor of three of the truth ended so. Nothing
warns of it. With a right client the search reaches the dense maximum, from that start and from others.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import node
from scipy.linalg import cholesky, solve_triangular
from scipy.optimize import minimize
from scipy.spatial.distance import cdist
from scipy.special import gamma, kv
from verdict import verdict

METHODS = ("L-BFGS-B", "SLSQP", "trust-constr")
START, rng = np.array([1, 0.2, 0.5, 0.1]), np.random.default_rng(0)
sites = rng.random((200, 2))


def factor(variance, range_, smoothness, nugget):
    scaled = np.maximum(cdist(sites, sites) / range_, 1e-100)
    correlation = 2 ** (1 - smoothness) / gamma(smoothness) * scaled**smoothness * kv(smoothness, scaled)
    return cholesky(variance * correlation + nugget * np.eye(len(sites)), lower=True)


def dense(point):
    """Minus the log-likelihood."""
    lower = factor(*point)
    ones, white = solve_triangular(lower, np.c_[np.ones(len(sites)), values], lower=True).T
    squares = white @ white - (ones @ white) ** 2 / (ones @ ones)
    return (len(sites) * np.log(2 * np.pi) + squares) / 2 + np.log(np.diag(lower)).sum()


values = 3 + factor(1, 0.1, 0.8, 0.05) @ rng.standard_normal(len(sites))
near = list(zip(START / 5, START * 5, strict=True))
least = minimize(dense, START, bounds=near).fun
with node():
    model = cholla.Model(pd.DataFrame({"x": sites[:, 0], "y": sites[:, 1], "value": values}))
    control = minimize(model.negative_loglik_and_gradient, START, jac=True, bounds=near)
    assert abs(dense(control.x) - least) < 0.01, f"the control: {control}"
    starts, bounds = [START, *START * 3 ** rng.uniform(-1, 1, (5, 4))], model.covariance.bounds
    found = [minimize(model.negative_loglik_and_gradient, start, jac=True, bounds=bounds) for start in starts]
    found += [minimize(model.negative_loglik, START, bounds=bounds, method=method) for method in METHODS]
short = np.array([dense(it.x) - least for it in found])
verdict(not (short < 0.01).all(), f"the searches end {short.round(2)} below the dense maximum")
