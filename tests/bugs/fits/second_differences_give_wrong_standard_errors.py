"""R's `nlm(hessian = TRUE)` and statsmodels take second differences over steps of 1e-4. Some of those points are
smoothed by Fisher's information and the others are noise, so the standard errors are several times too small, or NaN.
Nothing warns.

It breaks N83, since on a dense likelihood the same formulas are right.

A right program gives standard errors within a few percent of those from the observed information.
"""

import itertools

import cholla
import numpy as np
from _clients_differences import field
from _maps_common import node, r
from verdict import verdict


def as_statsmodels(objective, point):
    steps, hessian = np.diag(1.22e-4 * np.maximum(abs(point), 0.1)), np.zeros((len(point), len(point)))
    for i, j in itertools.combinations_with_replacement(range(len(point)), 2):
        corners = [a * b * objective(point + a * steps[i] + b * steps[j]) for a in (1, -1) for b in (1, -1)]
        hessian[i, j] = hessian[j, i] = sum(corners) / (4 * steps[i, i] * steps[j, j])
    return hessian


def ratios(rows, folder):
    """Of the standard errors of the logarithms, by `nlm` and then as by statsmodels, to the observed ones."""
    model = cholla.Model(table := field(rows))
    fit = model.fit(information="observed")
    peak = np.array(fit.parameters)
    table.to_csv(folder / "data.csv", index=False)
    code = f"""loglik <- cholla_likelihood(value ~ 1, "data.csv")
        start <- log(c({", ".join(map(repr, (1.1 * peak).tolist()))}))
        c(nlm(function(logs) -loglik(exp(logs)), start, hessian = TRUE, stepmax = 1)$hessian)"""
    in_python = as_statsmodels(lambda logs: model.negative_loglik(np.exp(logs)), np.log(peak))
    variances = np.array([np.linalg.inv(it).diagonal() for it in (np.reshape(r(folder, code), (4, 4)), in_python)])
    return np.sqrt(variances.clip(0)) * peak / np.array(fit.uncertainty.standard_errors)


with node(threads=3) as folder:
    found = np.array([ratios(rows, folder) for rows in (400, 1200)])
verdict(abs(found - 1).max() > 0.03, f"standard errors are {found.min():.3f} to {found.max():.3f} of the observed ones")
