"""scipy's L-BFGS-B, with its default differences on `model.negative_loglik`, reports success far below the maximum.

Its step is 1e-8, and the answers at points so close scatter: by 3e-8 at 2,000 sites, and by 2e-6 at 30,000, where it
stopped 15 below the maximum. Each answer keeps its promise. The tutorial warns of this, but the method's help and
Python's README offer it for `scipy.optimize.minimize` with no caveat, and no warning comes at run time. A dense
likelihood converges under the same call. With a right client the search reaches the dense maximum.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, measured, node, sites
from scipy.optimize import minimize
from verdict import verdict

ROUGH, START = PARAMETERS | {"smoothness": 0.5}, np.log([0.5, 10e3, 0.03])
data = measured(sites(2000, 1), ROUGH)


def point(logs):
    return ROUGH | dict(zip(("variance", "range", "nugget"), np.exp(logs), strict=True))


def dense(logs):
    return -Dense(data, point(logs)).loglik


with node():
    model = cholla.Model(data)
    control = minimize(dense, START, method="L-BFGS-B")
    most = model.fit(fixed={"smoothness": 0.5}).loglik
    assert control.success and abs(control.fun + most) < 0.01, f"the control, a dense likelihood: {control}"
    found = minimize(lambda logs: model.negative_loglik(point(logs)), START, method="L-BFGS-B")
short = dense(found.x) - control.fun
verdict(
    not (found.success and short < 0.01),
    f"success is {found.success} after {found.nfev} evaluations, {short:.2f} below the dense maximum",
)
