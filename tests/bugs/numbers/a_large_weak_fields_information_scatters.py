"""Where a field is so weak that only many thousands of sites show it, a standard error from one evaluation's information can be a fifth off.

The information is estimated from random probes, which the model seeds. Twelve models that agree to eight digits show the scatter.
A right program gives them the same standard errors, within 10%, or withholds the information and says why. That of a plain field it gives.
"""

import numpy as np
import pandas as pd
from _fits_dense import fitter
from verdict import verdict

SITES, VARIANCE = 12000, 0.02

rng = np.random.default_rng(0)
table = pd.DataFrame(rng.random((SITES, 2)).round(8), columns=["x", "y"]).assign(value=rng.normal(size=SITES).round(8))
errors = []
with fitter() as program:
    for nth in range(12):
        model = {"variance": VARIANCE * (1 + nth * 1e-10), "range": 2, "smoothness": 2.5, "nugget": 1}
        found = program.evaluate(table, model, mean={"reml": True}, gradient=["variance"])
        assert "gradient_error_bound" in found and ("information" in found) != ("weak field" in found.get("information_withheld", ""))
        errors += [found["information"]["variance"]["variance"] ** -0.5] if "information" in found else []
    assert "information" in program.evaluate(table, model | {"variance": 1, "range": 0.1}, mean={"reml": True}, gradient=["variance"])

verdict(bool(errors and max(errors) > 1.1 * min(errors)), f"{12 - len(errors)} are withheld, and the other standard errors are {errors}")
