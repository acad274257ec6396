"""An anisotropic fit of 100 nearly uncorrelated sites says `converged` at a ratio of 0.06, and a peak at a ratio of 1e-4 is 0.57 higher.

Both are peaks of chance, and the higher is far less than a degree wide. The fit does not warn of it. A right program finds it.
"""

import numpy as np
from _fits_dense import fitter
from _fits_drawn import Dense, drawn
from verdict import verdict

HIGHER = {"variance": 0.012673, "range": 3184982, "smoothness": 0.5, "nugget": 0, "ratio": 1.1043e-4, "angle": 159.651433}

options = {"mean": {"intercept": True}, "covariance": "anisotropic", "fixed": {"smoothness": 0.5}}
truth = {"variance": 1, "range": 0.01, "smoothness": 0.5, "nugget": 0.3}
table, _, _ = drawn(np.random.default_rng([7103, 21]), "scattered", 100, truth, options)
with fitter() as program:
    fit = program.fit(table, **options)
gain = Dense(table, options).exactly(HIGHER) - fit["loglik"]
verdict(fit["converged"] and gain > 0.1, f"the other peak is {gain:.2f} higher")
