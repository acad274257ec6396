"""A ratio that the fit says is on its bound gets a tiny standard error, and the angle, which is on no bound, gets none.

api.md: `uncertainty` is "for the parameters that are neither fixed nor on a bound".
"""

import numpy as np
import pandas as pd
from _fits_dense import fitter
from verdict import verdict

turn, rng = np.radians(40), np.random.default_rng(0)
table = pd.DataFrame(rng.random((150, 2)).round(6), columns=["x", "y"])
table["value"] = (np.sin(25 * (table.y * np.cos(turn) - table.x * np.sin(turn))) + 0.1 * rng.normal(size=150)).round(6)
with fitter() as program:
    fit = program.fit(table, covariance="anisotropic", fixed={"smoothness": 1.5}, standard_errors=True)
assert any("ratio is at its lower bound" in it for it in fit["warnings"]), fit
errors = dict(zip(fit["uncertainty"]["names"], fit["uncertainty"]["standard_errors"]))
verdict("ratio" in errors or "angle" not in errors, f"the ratio is on its bound, at {fit['parameters']['ratio']:.3g}; the standard errors are {errors}")
