"""A fit of 219 rows with next to no field says `converged` at a smoothness of 10, with a large nugget.

At the other end of that ridge, with a smoothness of 1.5 and no nugget, a peak is 0.013 higher.
A right program finds it.
"""

import numpy as np
from _fits_dense import fitter, short
from audit.jobs import awkward
from verdict import verdict

OTHER = {"variance": 4.6873, "range": 4.8213e-5, "smoothness": 1.5, "nugget": 4.7e-5}

rng = np.random.default_rng([139631, 6])
*_, table = (awkward(rng, nth % 5) for nth in range(15))
with fitter() as program:
    fit, other = program.fit(table), program.witness(table, OTHER)

gap = other - fit["loglik"]
verdict(gap > 0.005, f"the fit ends {gap:.4f} below the other point, at {short(fit['parameters'])}")
