"""On a flat ridge that bends, standard errors from the observed information are several times those at the peak.

The search stops within its tolerance of the peak, where the curvature along the ridge is another. A right program agrees with the
dense likelihood's curvature at its exact peak.
"""

import numpy as np
from _fits_dense import covariance, drawn, fitter, loglik
from scipy.optimize import minimize
from verdict import verdict

TRUTH = {"variance": 1, "range": 0.46756, "smoothness": 1.5, "nugget": 0.0083601}
STEP = 1e-3

along = np.random.default_rng(19).random(81)[1:]
table = drawn(np.c_[along, along], TRUTH, np.random.Generator(np.random.PCG64(19).advance(84)))
with fitter() as program:
    found = program.fit(table, mean={"reml": True}, standard_errors=True, information="observed")["uncertainty"]


def at(logarithms):
    """The dense restricted log-likelihood but for a constant."""
    model = dict(zip(found["names"], np.exp(logarithms), strict=True))
    return loglik(table, model) - np.log(np.linalg.inv(covariance(table, model)).sum()) / 2


options = {"xatol": 1e-4, "fatol": 1e-10, "maxfev": 3000}
peak = minimize(lambda x: -at(x), np.log(found["estimates"]), method="Nelder-Mead", options=options).x
steps = STEP * np.eye(4)
curvature = [[at(peak + a - b) + at(peak + b - a) - at(peak + a + b) - at(peak - a - b) for a in steps] for b in steps]
shares = found["standard_errors"] / (np.exp(peak) * 2 * STEP * np.sqrt(np.diag(np.linalg.inv(curvature))))
verdict(not abs(np.log(shares)).max() < 0.1, f"the standard errors are {shares.round(2)} times the right ones")
