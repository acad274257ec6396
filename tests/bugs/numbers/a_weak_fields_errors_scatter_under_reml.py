"""Under REML, with a weak smooth field and covariates that follow it, standard errors from the expected information can be a quarter off.

The information is estimated from random probes, which the model seeds. Twenty models that agree to eight digits show the scatter.
A right program gives them the same standard errors, within 10%.
"""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict

TRUTH = {"variance": 1, "range": 2, "smoothness": 2.5, "nugget": 1}
NAMES = ["variance", "range", "nugget"]

rng = np.random.default_rng(0)
table = drawn(rng.random((600, 2)), TRUTH, rng)
table = table.assign(a=table.x + 0.3 * rng.normal(size=600), b=table.y + 0.3 * rng.normal(size=600))
errors = []
with fitter() as program:
    for nth in range(20):
        mean = {"covariates": list("ab"), "reml": True}
        rows = program.evaluate(table, TRUTH | {"variance": 1 + nth * 1e-10}, mean=mean, gradient=NAMES)["information"]
        errors.append(np.sqrt(np.linalg.inv([[rows[a][b] for a in NAMES] for b in NAMES])[0, 0]))

verdict(bool(max(errors) > 1.1 * min(errors)), f"the variance's standard error is from {min(errors):.3g} to {max(errors):.3g}")
