"""Joins the suite's dense references: the covariances of `dense_models`, the kriging of `maps`, and `dense_gradient`."""

import functools

import dense_gradient
import dense_knots
import dense_models
import exact
import maps
import numpy as np
import reference
from dense_effects import share_a_level
from dense_scale import scales
from scipy.interpolate import CubicSpline

# The logarithms of distance over range, between which the correlation is tabulated.
KNOTS = np.linspace(-40, 7, 100_000)
ROWS_AT_ONCE = 128
# A row counts as flagged if its variance is this many times the sill.
FLAGGED = 1e3


@functools.lru_cache(8)
def spline(smoothness):
    return CubicSpline(KNOTS, exact.correlation(np.exp(KNOTS.astype(np.longdouble)), smoothness).astype(float))


def correlation(x, smoothness):
    """The exact correlation is too slow for millions of pairs. Its spline is good to a few roundings of a double."""
    with np.errstate(divide="ignore"):
        return np.where(x == 0, 1, spline(smoothness)(np.log(x.astype(float)).clip(KNOTS[0], KNOTS[-1])))


def between(problem, parameters, a, b):
    parts = (a[start : start + ROWS_AT_ONCE] for start in range(0, len(a), ROWS_AT_ONCE))
    field = np.vstack([dense_models.between(part, b, parameters, problem.data, correlation).astype(float) for part in parts])
    field += dense_knots.between(a, b, parameters, problem.knots)
    field = field + parameters["effect_variance"] * share_a_level(a, b) if "effect_variance" in parameters else field
    return field * np.outer(*(scales(it, parameters, problem.data) for it in (a, b))) if "scale" in problem.features else field


def matrix(problem, parameters):
    """Of the measurements."""
    data, sigma = problem.data, np.zeros((len(problem.data),) * 2)
    for start in range(0, len(data), ROWS_AT_ONCE):
        end = start + ROWS_AT_ONCE
        sigma[start:end, :end] = between(problem, parameters, data[start:end], data[:end])
        sigma[:start, start:end] = sigma[start:end, :start].T
    sigma[np.diag_indices_from(sigma)] += noise(problem, parameters)
    return sigma


def noise(problem, parameters):
    """Of each row, with its nugget."""
    squares = scales(problem.data, parameters, problem.data) ** 2
    return dense_models.nuggets(problem.data, parameters).astype(float) * squares + np.asarray(problem.data.get("noise", 0))


def design(problem, table):
    """With an intercept the covariates are centred, which changes no result and spares the reference some rounding."""
    columns = [np.ones(len(table))] * problem.intercept
    for name in problem.covariates:
        centred = table[name] - problem.intercept * problem.data[name].iloc[0]
        columns += [table.soil == 1, table.soil == 2] if name == "soil" else [centred]
    return np.column_stack(columns).astype(float) if columns else np.zeros((len(table), 0))


class Solution(maps.Kriging):
    """Given the rows that are `kept`, or all of them. The model is always that of the whole dataset."""

    def __init__(self, problem, parameters=None, kept=slice(None), sigma=None):
        self.problem, self.model = problem, parameters or problem.parameters
        self.sigma = (matrix(problem, self.model) if sigma is None else sigma)[kept][:, kept]
        sill = self.model["variance"] + self.model.get("variance2", 0) + self.model.get("effect_variance", 0)
        self.sill = sill
        sill += np.max(self.of_slopes(problem.data))
        sill *= scales(problem.data, self.model, problem.data).max() ** 2
        # Cholesky's errors are relative to each row's own variance, so a flagged row does not add to those of the others.
        largest = self.sigma.diagonal().max(initial=sill, where=self.sigma.diagonal() < FLAGGED * sill)
        super().__init__(problem.data[kept], {"variance": sill, "nugget": largest - sill})

    def of_slopes(self, table):
        """What they add to each row's variance."""
        if self.problem.knots is None:
            return 0
        parts = (table[start : start + ROWS_AT_ONCE] for start in range(0, len(table), ROWS_AT_ONCE))
        return np.concatenate([dense_knots.between(it, it, self.model, self.problem.knots).diagonal() for it in parts])

    def locate(self, table):
        return table

    def matrix(self):
        return self.sigma.copy()

    def covariance(self, a, b):
        return between(self.problem, self.model, a, b)

    def terms(self, table):
        return design(self.problem, table)

    def predict(self, new):
        """Each new site has its own variance before any data."""
        mean, variance, *errors = super().predict(new)
        own = (self.sill + self.of_slopes(new)) * scales(new, self.model, self.problem.data) ** 2
        return mean, variance + (own - self.parameters["variance"]), *errors

    def leave_one_out(self):
        """A flagged row's own variance is rounded too."""
        mean, variance, of_mean, of_variance = super().leave_one_out()
        return mean, variance, of_mean, of_variance + 1e-14 * variance

    def loglik(self):
        """And what rounding may have done to it."""
        n, p = self.basis.shape
        value = reference.from_factor(self.lower, self.lower @ self.residual)
        if self.problem.reml:
            plain = np.linalg.qr(self.terms(self.points), mode="r")
            value += p / 2 * np.log(2 * np.pi) - np.log(abs(self.triangle.diagonal() / plain.diagonal())).sum()
        of_values = 1e-14 * np.linalg.norm(self.values) * np.linalg.norm(self.solution)
        return value, self.entry_error * (self.solution @ self.solution + (self.lower.diagonal() ** -2).sum()) + of_values + 1e-14 * n

    def with_scale(self, derivatives):
        """From those of the matrix without its scale."""
        data = self.points
        own, scaled = scales(data, self.model, self.problem.data), self.sigma.copy()
        scaled[np.diag_indices_from(scaled)] = (self.sill + self.of_slopes(data) + dense_models.nuggets(data, self.model).astype(float)) * own**2
        for name, derivative in zip(self.model, derivatives):
            if name.startswith("scale_"):
                term = (data[name[6:]] - self.problem.data[name[6:]].mean()).to_numpy()
                yield scaled * np.add.outer(term, term)
            else:
                yield derivative * np.outer(own, own)

    def score(self):
        """The gradient and the information, in the order of the parameters."""
        derivatives, terms = dense_models.derivatives(self.points, self.model), self.terms(self.points)
        if "effect_variance" in self.model:
            derivatives = [share_a_level(self.points, self.points) if name == "effect_variance" else it for name, it in zip(self.model, derivatives)]
        derivatives = [dense_knots.between(self.points, self.points, {name: 1}, self.problem.knots) if name in dense_knots.SLOPES else it for name, it in zip(self.model, derivatives)]
        if "scale" in self.problem.features:
            derivatives = self.with_scale(derivatives)
        forms, traces, information = dense_gradient.parts_of(self.matrix(), derivatives, self.values, terms if terms.size else None, self.problem.reml)
        return (forms - traces) / 2, information
