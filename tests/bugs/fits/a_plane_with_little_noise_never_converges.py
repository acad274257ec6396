"""The maximum of a plane with a little noise lies where only double-double can vouch for the log-likelihood.

That has no gradient, so a search that needs one is refused there, and ends several units short without converging.

README.md promises maximum likelihood. A right program converges, no lower than a model near that maximum.
"""

import numpy as np
import pandas as pd
from _fits_dense import fitter, short
from verdict import verdict

LONG = {"variance": 3e6, "range": 40, "smoothness": 10, "nugget": 0.0009}

rng = np.random.default_rng(0)
table = pd.DataFrame(rng.random((200, 2)), columns=["x", "y"])
table = table.assign(value=10 * table.x + 0.03 * rng.normal(size=200)).round(8)
with fitter() as program:
    least, fit = program.witness(table, LONG), program.fit(table)

verdict(
    not fit["converged"] or fit["loglik"] < least - 0.1,
    f"converged {fit['converged']} with {fit['loglik']:.2f} at {short(fit['parameters'])}, where {short(LONG)} has {least:.2f}",
)
