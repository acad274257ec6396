"""scipy's Nelder-Mead and Powell, with their defaults, take no second difference. Yet some of their points take 22
attempts, for a curvature that nothing uses.

The cause is in second.rs: a side may be as short as 1e-7, so Brent's closing steps of `tol` are an even row, and a
row may have any direction, so a simplex's points are one too. It breaks no promise about a number, but api.md charges
only second differences for this. A right program takes about one attempt a point. The control is L-BFGS-B.
"""

import cholla
import numpy as np
from _clients_differences import field
from _maps_common import node
from scipy.optimize import minimize
from verdict import verdict

table, BOUNDS = field(400).eval("value = value - 10"), [(1e-3, 50), (0.5, 200), (1e-4, 2)]


def attempts(method, start, parameters, bounds=None):
    model, seen = cholla.Model(table, "value ~ 0"), []

    def objective(at):
        found = model.evaluate(parameters(at))
        seen.append(found.report["attempts"])
        return -found.loglik

    minimize(objective, start, method=method, bounds=bounds)
    return len(seen), sum(seen)


def plain(at):
    return [at[0], at[1], 0.5, at[2]]


def by_sill(at):
    return [at[0] * (1 - at[2]), at[1], 0.5, at[0] * at[2]]


with node():
    points, taken = attempts("L-BFGS-B", [0.8, 12, 0.12], plain, BOUNDS)
    assert points == taken, "the control"
    found = {
        "Nelder-Mead": attempts("Nelder-Mead", np.log([0.8, 12]), lambda at: [*np.exp(at), 0.5, 0.09]),
        "Powell": attempts("Powell", [0.8, 12, 0.12], plain, BOUNDS),
        "Powell by the sill": attempts("Powell", [0.9, 12, 0.13], by_sill, [(1e-2, 50), (0.5, 200), (1e-3, 0.9)]),
    }
extra = sum(taken - points for points, taken in found.values())
verdict(extra > 21, f"points and attempts: {found}")
