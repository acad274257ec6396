"""A model with random effects by dense algebra: the effects go into the matrix, which Cholla never forms.

A table is as for `dense_models`, and may have the columns `group`, `kind`, and the covariates `height` and `cheap`.
If their coefficients vary, the column `step` has that of the knots.
"""

import dense_knots
import dense_models
import numpy as np
from reference import correlation


def share_a_level(a, b):
    """Rows without labels share a level by site, and none with rows that have labels."""
    if ("group" in a) != ("group" in b):
        return np.zeros((len(a), len(b)))
    names = [name for name in (["group"] if "group" in a else ["x", "y", "z", "lon", "lat"]) + ["day"] if name in a]
    return np.all([np.equal.outer(a[name].to_numpy(), b[name].to_numpy()) for name in names], axis=0).astype(float)


class Mixed:
    """`mean` is that of a request."""

    def __init__(self, data, parameters, mean=None):
        self.data, self.parameters, self.mean = data, parameters, mean
        self.sigma, self.design = self.matrix(parameters), self.terms(data)
        self.inverse = np.linalg.inv(self.sigma)
        self.weighted = self.inverse @ self.design
        self.of_coefficients = np.linalg.inv(self.design.T @ self.weighted)
        self.projected = self.inverse - self.weighted @ self.of_coefficients @ self.weighted.T
        self.is_restricted = bool(mean and mean.get("reml"))

    def terms(self, rows):
        if not self.mean:
            return np.zeros((len(rows), 0))
        return np.column_stack([np.ones(len(rows)), rows[self.mean.get("covariates", [])].to_numpy(float)])

    def between(self, a, b, parameters=None):
        parameters = parameters or self.parameters
        field = dense_models.between(a, b, parameters, self.data, correlation).astype(float)
        field += dense_knots.between(a, b, parameters, self.data.step.iloc[0] if "step" in self.data else None)
        return field + parameters.get("effect_variance", 0) * share_a_level(a, b)

    def matrix(self, parameters):
        noise = dense_models.nuggets(self.data, parameters).astype(float) + self.data.get("noise", 0)
        return self.between(self.data, self.data, parameters) + np.diag(noise)

    @property
    def values(self):
        return self.data.value.to_numpy()

    def coefficients(self):
        return self.of_coefficients @ self.weighted.T @ self.values

    def loglik(self):
        residual = self.values - self.design @ self.coefficients()
        deviance = np.linalg.slogdet(2 * np.pi * self.sigma)[1] + residual @ np.linalg.solve(self.sigma, residual)
        if self.is_restricted:
            deviance -= np.linalg.slogdet(2 * np.pi * self.of_coefficients @ self.design.T @ self.design)[1]
        return -deviance / 2

    def score(self):
        """The gradient and Fisher's information."""
        traced = self.projected if self.is_restricted else self.inverse
        x, gradient, products = self.projected @ self.values, [], []
        for name, value in self.parameters.items():
            is_linear = name.startswith("nugget") or "_variance" in name
            step = self.parameters["variance"] if is_linear else 1e-4 * (10 if name == "angle" else value)
            up, down = (self.matrix(self.parameters | {name: value + by}) for by in (step, -step))
            derivative = (up - down) / (2 * step)
            products.append(traced @ derivative)
            gradient.append((x @ derivative @ x - np.trace(products[-1])) / 2)
        return np.array(gradient), np.array([[np.vdot(a, b.T) for a in products] for b in products]) / 2

    def krige(self, new):
        """The means at new sites, with their levels' effects, and the covariance matrix of their errors."""
        across = self.between(new, self.data)
        gaps = self.terms(new) - across @ self.weighted
        means = self.terms(new) @ self.coefficients() + across @ self.projected @ self.values
        return means, self.between(new, new) - across @ self.inverse @ across.T + gaps @ self.of_coefficients @ gaps.T

    def leave_out(self, labels):
        """Each measurement's mean and variance, given the rows with other labels."""
        means, variances, x = self.values.copy(), np.zeros(len(labels)), self.projected @ self.values
        for label in np.unique(labels):
            held = labels == label
            errors = np.linalg.inv(self.projected[np.ix_(held, held)])
            means[held] -= errors @ x[held]
            variances[held] = np.diag(errors)
        return means, variances
