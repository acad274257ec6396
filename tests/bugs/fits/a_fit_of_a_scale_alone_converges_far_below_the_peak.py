"""The Matern parameters are fixed, and only a scale by a factor of three levels is sought. The levels differ in their
means, which the model lacks. The fit says `converged`, with no warning, at a local peak of -13,714. 5f7bdd7f found
-275.

No search promises the highest peak (P16), but this one is 13,000 below what the earlier release found. In the control,
the fit starts near the higher peak.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, node, survey
from verdict import verdict

table = survey(180).assign(kind=np.tile(["a", "c", "d"], 60))
table["value"] += np.tile([0, 2, 7], 60)
HIGHER = {"scale_kind=c": 0.206, "scale_kind=d": 0.588}

with node():
    model = cholla.Model(table, scale="kind")
    right = float(model.loglik(PARAMETERS | HIGHER))
    assert model.fit(fixed=PARAMETERS, start=HIGHER).loglik > right - 0.01, "the control"
    fit = model.fit(fixed=PARAMETERS)
    verdict(
        fit.converged and fit.loglik < right - 1, f"the fit ends at {fit.loglik:.1f}, and another point has {right:.1f}"
    )
