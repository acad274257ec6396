"""An infinite parameter raises an error in Python and R, though one of 1e101 gives minus infinity.

Both clients say that the log-likelihood is minus infinity outside the domain, so that a search backs away. On
logarithms of the parameters, the first step of R's BFGS is the whole gradient, which grows with the sites. Its `exp`
overflows, and `optim` ends with "give 4 finite numbers". With the overflow capped, it backs away and finds the maximum.
One such point also fails a whole batch. A right client gives minus infinity there, and `optim` reaches the dense
maximum.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, agrees, node, r, survey
from scipy.optimize import minimize
from verdict import verdict

NAMES = ("variance", "range", "nugget")
SEARCH = """loglik <- cholla_likelihood(value ~ 1, "data.csv")
objective <- function(logs) -loglik(c(exp(logs[1:2]), 1.5, exp(logs[3])))
exp(optim(log(c(1, 15e3, 0.001)), objective, method = "BFGS")$par)"""
WILD_ROWS = """all <- cholla_likelihood(value ~ 1, "data.csv")(rbind(p, p * Inf, p * NaN), gradient = TRUE)
c(all[-1], attr(all, "gradient")[-1, ])"""


def dense(point):
    return Dense(data, PARAMETERS | dict(zip(NAMES, point, strict=True))).loglik


data, findings = survey(1000), Findings()
most = -minimize(lambda logs: -dense(np.exp(logs)), np.log([PARAMETERS[name] for name in NAMES])).fun
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    model = cholla.Model(data)
    sound, huge = model.logliks([PARAMETERS, PARAMETERS | {"nugget": 1e101}])
    assert agrees(sound, Dense(data).loglik) and huge == -np.inf

    wild = [PARAMETERS | {name: value} for name in ("nugget", "range") for value in (np.inf, -np.inf, np.nan)]
    batch = model.logliks([PARAMETERS, *wild])
    findings.loglik("Python, the sound point of a batch", batch[0], Dense(data).loglik)
    findings.note((batch[1:] != -np.inf).any(), f"the others: {batch[1:]}")
    seen = r(folder, WILD_ROWS)
    findings.note(list(seen) != [-np.inf] * 2 + [0] * 8, f"R, two wild points and their gradients: {seen}")
    found = r(folder, SEARCH)
    findings.note(most - dense(found) > 0.01, f"optim: {dense(found)}")
verdict(findings.is_bug, f"{findings.seen}; the dense maximum is {most:.4f}")
