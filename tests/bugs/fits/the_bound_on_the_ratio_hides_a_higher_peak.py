"""An anisotropic fit of 100 nearly uncorrelated sites ends on the bound of the ratio, and the likelihood is higher beyond it.

The peak is one of chance, and no bound has the highest of those (models.md). A right program says that it ended on the bound.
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
said = " ".join(fit.get("warnings", []))
is_told = "the ratio is at" in said and "may not be the highest" in said
verdict(gain > 0.1 and not is_told, f"a ratio of {wider['parameters']['ratio']:.2g} is {gain:.2f} higher than one of {estimate['ratio']:.2g}; it said: {said}")
