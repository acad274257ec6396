"""A test whose statistic is in the thousands does not say that it has allowed for the mean, as both p-values underflow to 0.

docs/models.md promises that warning wherever the mean adds more than 1 to the statistic. Here it adds about 5.
"""

import numpy as np
import pandas as pd
from _fits_dense import fitter
from verdict import verdict

rng = np.random.default_rng(0)
table = pd.DataFrame(rng.random((200, 2)), columns=["x", "y"]).assign(value=rng.normal(size=200))
with fitter() as program:
    fit = program.fit(table, fixed={"variance": 1, "smoothness": 0.5, "nugget": 0.01}, test={"range": 10})

assert fit["test"]["p_value"] == 0, fit
verdict(not any("the mean absorbs" in it for it in fit.get("warnings", [])), f"the warnings are {fit.get('warnings')}")
