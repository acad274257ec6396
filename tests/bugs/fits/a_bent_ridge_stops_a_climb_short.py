"""A REML fit of a smooth field on 15 tracks, with a plane in the mean, rises slowly along a ridge that bends.

Newton's method crept along that for 100 evaluations or more, or gave up, up to 0.004 below a model far along the ridge. A right program
converges near that model's height, and sooner. The path depends on rounding, and took from 48 to 77 evaluations when that was varied.
"""

import numpy as np
from _fits_dense import drawn, fitter, short
from verdict import verdict

TRUTH = {"variance": 1, "range": 2.6306902351004156, "smoothness": 2.5, "nugget": 0.0017597967854590642}
FAR = {"variance": 3356, "range": 12.35, "smoothness": 3.556, "nugget": 0.001773}
MEAN = {"covariates": ["x", "y"], "reml": True}

rng, along = np.random.default_rng(60028), np.linspace(0, 15, 431)
rng.random(7)
table = drawn(np.column_stack([along % 1, along // 1 / 15]), TRUTH, rng)
with fitter() as program:
    least, fit = program.evaluate(table, FAR, mean=MEAN)["loglik"], program.fit(table, mean=MEAN)

verdict(
    not fit["converged"] or fit["loglik"] < least - 0.004 or fit["evaluations"] > 95,
    f"converged {fit['converged']} after {fit['evaluations']} with {fit['loglik']:.4f} at {short(fit['parameters'])}, where {short(FAR)} has {least:.4f}",
)
