"""A test of `nugget=0` must be given where close sites differ by far more than their known noise, and the field is held smooth.

Only a vast variance explains such data without a nugget, and its matrix is refused.
A right program rejects the hypothesis all the same. See journal/bugs/hypothesis-out-of-reach.md.
"""

import numpy as np
import pandas as pd
from _fits_dense import fitter
from verdict import verdict

rng = np.random.default_rng(0)
table = pd.DataFrame(rng.random((10, 2)).repeat(15, axis=0) + 0.002 * rng.normal(size=(150, 2)), columns=["x", "y"])
table = table.assign(value=np.sin(5 * table.x) + 0.3 * rng.normal(size=150), noise=1e-4)
with fitter() as program:
    fit = program.fit(table, noise="noise", fixed={"range": 0.3, "smoothness": 2.5}, test={"nugget": 0})

assert fit["converged"] and ("test" in fit or any("there is no test" in it for it in fit["warnings"])), fit
verdict("test" not in fit or fit["test"]["p_value"] > 1e-10, f"the test is {fit.get('test')}, and the warnings are {fit.get('warnings')}")
