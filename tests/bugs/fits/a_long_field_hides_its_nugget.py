"""Under REML with a very long range, a fit warns that the data show no measurement error, though repeated sites show it plainly.

The search's floor on the nugget is a share of the sill, which has grown until the floor meets the nugget. A right program
gives no such warning.
"""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict

TRUTH = {"variance": 1, "range": 3, "smoothness": 1.5, "nugget": 1e-4}

wrong = []
with fitter() as program:
    for seed in [3, 5, 12]:
        rng = np.random.default_rng(seed)
        table = drawn(np.repeat(rng.random((12, 2)), 5, axis=0), TRUTH, rng)
        fit = program.fit(table, mean={"reml": True}, fixed={"smoothness": 1})
        assert 0.5 < fit["parameters"]["nugget"] / TRUTH["nugget"] < 2, fit
        wrong += [seed for warning in fit.get("warnings", []) if "no measurement error" in warning]

verdict(bool(wrong), f"the nugget is said to be on its bound for the seeds {wrong}")
