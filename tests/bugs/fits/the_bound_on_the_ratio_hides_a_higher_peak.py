"""An anisotropic fit of 100 nearly uncorrelated sites ends on the bound of the ratio, and the likelihood is higher beyond it.

The fit says that it is on that bound. The peak is one of chance. A right program would have no higher point close by.
"""

import numpy as np
from _fits_dense import fitter
from _fits_drawn import drawn
from verdict import verdict

options = {"mean": {"intercept": True}, "covariance": "anisotropic", "fixed": {"smoothness": 0.5}}
truth = {"variance": 1, "range": 0.01, "smoothness": 0.5, "nugget": 0.3}
table, _, _ = drawn(np.random.default_rng([7103, 21]), "scattered", 100, truth, options)
with fitter() as program:
    fit = program.fit(table, **options)
    estimate = {name: value for name, value in fit["parameters"].items() if name != "smoothness"}
    wider = program.fit(table, **options, start=estimate | {"ratio": estimate["ratio"] / 10, "range": 10 * estimate["range"]})
gain = wider["loglik"] - fit["loglik"]
verdict(fit["converged"] and gain > 0.1, f"a ratio of {wider['parameters']['ratio']:.2g} is {gain:.2f} higher than one of {estimate['ratio']:.2g}")
