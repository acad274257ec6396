"""A model has `scale=["height"]`, with heights in metres, as in the manual. The user's optimizer searches the variances
and the range on their logarithms, and `scale_height`, which may be negative, as it is, from 0. The first step of any
line search has a length of about 1. There `loglik` raises "the scale could be beyond exp(100)", and the search is over:
scipy's L-BFGS-B, BFGS, CG, SLSQP and Powell all end so, and R's `optim`. One such point also costs a sampler its whole
batch. A step of `shift` to below the least value does the same. Both points are inside `covariance.domain`, and yet a
`scale_height` of 1e300 gives minus infinity.

It breaks N88 and the clients' help: the log-likelihood "is minus infinity outside the parameters' domain, at an
overflow or NaN, and where the matrix is numerically singular, so that a search backs away", and `.domain` "has all
valid values". So it breaks N83.

The cause: these two limits depend on the data, so the domain lacks them, and the cluster refuses such a point as
`invalid_input`. The clients turn only `not_positive_definite` into minus infinity (clients/python/src/cholla/model.py,
clients/r/R/likelihood.R).

A right program gives minus infinity there. In the control, the objective does that itself, and the same search reaches
the peak.
"""

import cholla
import numpy as np
from _clients_differences import field
from _maps_common import node, r
from scipy.optimize import minimize
from verdict import verdict

table = field(200).assign(height=np.random.default_rng(2).uniform(0, 1000, 200))
table["value"] = 10 + (table.value - 10) * np.exp(0.001 * (table.height - 500))
START = [0, 2.5, -2, 0]


def outcome(call):
    try:
        return call()
    except cholla.InvalidInput as refusal:
        assert "exp(100)" in str(refusal) or "no logarithm" in str(refusal), refusal
        return None


with node() as folder:
    model = cholla.Model(table, scale=["height"])
    peak = model.fit(fixed={"smoothness": 0.5}).loglik

    def objective(x):
        return model.negative_loglik([*np.exp(x[:2]), 0.5, np.exp(x[2]), x[3]])

    def guarded(x):
        return np.inf if (found := outcome(lambda: objective(x))) is None else found

    assert peak + minimize(guarded, START, method="SLSQP").fun < 0.01, "the control"
    failed = [
        name
        for name in ("SLSQP", "BFGS", "L-BFGS-B")
        if outcome(lambda it=name: minimize(objective, START, method=it, options={"maxiter": 3})) is None
    ]
    if (
        outcome(lambda: cholla.Model(table, transform="log").logliks([[1, 15, 0.5, 0.1, shift] for shift in (0, -20)]))
        is None
    ):
        failed.append("a batch with a shift of -20")

    table.to_csv(folder / "data.csv", index=False)
    code = """loglik <- cholla_likelihood(value ~ 1, "data.csv", scale = ~height)
        objective <- function(x) -loglik(c(exp(x[1:2]), 0.5, exp(x[3]), x[4]))
        tryCatch({ optim(c(0, 2.5, -2, 0), objective, method = "BFGS", control = list(maxit = 3)); 1 },
                 cholla_invalid_input = function(...) 0)"""
    failed += ["R's BFGS"] * bool(r(folder, code)[0] == 0)
verdict(bool(failed), f"ended by `invalid_input`: {', '.join(failed) or 'none'}")
