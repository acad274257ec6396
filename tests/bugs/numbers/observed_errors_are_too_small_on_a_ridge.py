"""Standard errors from the observed information are a sixth too small where the likelihood has a flat ridge that bends.

The differences of the gradient take a straight step so long that it leaves the ridge. A right program agrees with the dense
likelihood's curvature.
"""

import numpy as np
from _fits_dense import covariance, drawn, fitter, loglik
from verdict import verdict

TRUTH = {"variance": 1, "range": 0.291, "smoothness": 0.5, "nugget": 0.031}
STEP = 1e-3

track, along = divmod(np.linspace(0, 4, 121), 1)
table = drawn(np.c_[along, track / 4], TRUTH, np.random.Generator(np.random.PCG64(90197).advance(7)))
with fitter() as program:
    found = program.fit(table, mean={"reml": True}, standard_errors=True, information="observed")["uncertainty"]


def at(step):
    """The dense restricted log-likelihood but for a constant, after a step in the logarithms of the parameters."""
    model = dict(zip(found["names"], found["estimates"] * np.exp(step), strict=True))
    return loglik(table, model) - np.log(np.linalg.inv(covariance(table, model)).sum()) / 2


steps = STEP * np.eye(4)
curvature = [[(at(a - b) + at(b - a) - at(a + b) - at(-a - b)) / (2 * STEP) ** 2 for a in steps] for b in steps]
shares = found["standard_errors"] / (found["estimates"] * np.sqrt(np.diag(np.linalg.inv(curvature))))
verdict(bool(abs(np.log(shares)).max() > 0.08), f"the standard errors are {shares.round(2)} times the right ones")
