"""A Hessian is taken by even steps of 1e-6, which are over 1e-5 of the small nugget and less of the other parameters.
Some of its entries are then the observed information and the others Fisher's, so its standard errors are neither's.

It breaks N83. A right program gives those of `precision="double"`. The control takes these steps in double.
"""

import itertools

import cholla
import numpy as np
from _clients_differences import field
from _maps_common import node
from verdict import verdict

table = field(1200)


def standard_errors(peak, step, precision):
    """Of the sill, of the range over its estimate, of the smoothness, and of the nugget's share."""
    model, steps, hessian = cholla.Model(table, precision=precision), step * np.eye(4), np.zeros((4, 4))
    point = np.array([peak[0] + peak[3], 1, peak[2], peak[3] / (peak[0] + peak[3])])

    def objective(at):
        return model.negative_loglik([at[0] * (1 - at[3]), at[1] * peak[1], at[2], at[0] * at[3]])

    centre, beside = objective(point), [objective(point + it) for it in steps]
    for i, j in itertools.combinations_with_replacement(range(4), 2):
        hessian[i, j] = hessian[j, i] = (objective(point + steps[i] + steps[j]) - beside[i]) - (beside[j] - centre)
    return step * np.sqrt(np.linalg.inv(hessian).diagonal().clip(0))


with node():
    peak = np.array(cholla.Model(table).fit().parameters)
    right = standard_errors(peak, 1e-4, "double")
    assert abs(standard_errors(peak, 1e-6, "double") / right - 1).max() < 0.1, "the control"
    found = standard_errors(peak, 1e-6, "mixed") / right
verdict(abs(found - 1).max() > 0.1, f"the standard errors are {found.round(2)} times the true ones")
