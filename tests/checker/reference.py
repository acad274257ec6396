"""Log-likelihoods, gradients and maps by SciPy and LAPACK, straight from the formulas. Shares nothing with Cholla."""

import functools
import math

import dense_gradient
import exact
import maps
import numpy as np
import pandas as pd
from reference import correlation
from scipy import linalg, spatial

from .workload import STRIP_FILE

# So many ranges apart, the correlations of the strip's shapes are below 2e-18.
UNCORRELATED = 45


class Reference:
    def __init__(self, folder):
        self.folder = folder
        self._table = functools.cache(self._table)
        self._unit = functools.cache(self._unit)
        self._unit_strip = functools.cache(self._unit_strip)
        self._unit_score = functools.cache(self._unit_score)
        self._unit_map = functools.cache(self._unit_map)

    def sites(self, file):
        return len(self._table(file))

    def loglik(self, file, parameters, has_intercept=False):
        """Scaling the matrix by c adds n log c to logdet and divides the quadratic form by c."""
        n, variance = self.sites(file), parameters["variance"]
        if file.endswith(STRIP_FILE) and not has_intercept:
            logdet, quadratic = self._unit_strip(file, _shape(parameters))
        else:
            logdet, about_zero, about_mean = self._unit(file, _shape(parameters))
            quadratic = about_mean if has_intercept else about_zero
        return -(n * math.log(2 * math.pi * variance) + logdet + quadratic / variance) / 2

    def exact_error(self, file, evaluation, has_intercept):
        """Against some 30 digits. It takes seconds, since a scaled model is not the same to that many."""
        table = self._table(file)
        design = np.ones((len(table), 1)) if has_intercept else None
        return exact.Solution(table[:, :2], False, table[:, 2], evaluation["parameters"], design).error(evaluation)

    def score(self, file, parameters, has_intercept):
        """The gradient and the information. Scaling divides the forms by c, and changes two parameters' units."""
        forms, traces, information = self._unit_score(file, _shape(parameters), has_intercept)
        variance = parameters["variance"]
        units = np.array([variance, 1, 1, variance])
        return (forms / variance - traces) / 2 / units, information / np.outer(units, units)

    def map(self, file, parameters, has_intercept, new_file):
        """Means, variances and their rounding errors; without `new_file`, of each site left out. Only variances scale."""
        scales = np.array([[1], [parameters["variance"]]] * 2)
        return scales * self._unit_map(file, _shape(parameters), has_intercept, new_file)

    def download(self, digest):
        return pd.read_csv(self.folder.parent / "downloads" / digest)

    def _unit_score(self, file, shape, has_intercept):
        table = self._table(file)
        design = np.ones((len(table), 1)) if has_intercept else None
        return dense_gradient.parts(table[:, :2], False, table[:, 2], dict(shape), design)

    def _unit_map(self, file, shape, has_intercept, new_file):
        table = self._frame(file)
        if file.endswith(STRIP_FILE) and new_file and not has_intercept:
            table = table[table["x"] < self._frame(new_file)["x"].max() + UNCORRELATED * dict(shape)["range"]]
        dense = maps.Kriging(table, dict(shape), {} if has_intercept else None)
        return np.array(dense.predict(self._frame(new_file)) if new_file else dense.leave_one_out())

    def _frame(self, file):
        return pd.DataFrame(self._table(file), columns=["x", "y", "value"])

    def _table(self, file):
        return np.loadtxt(self.folder / file, delimiter=",", skiprows=1)

    def _unit(self, file, shape):
        table, model = self._table(file), dict(shape)
        points, n = _stretched(table, model), len(table)
        matrix = np.zeros((n, n))
        for first in range(0, n, 256):
            last = min(first + 256, n)
            distances = spatial.distance.cdist(points[first:last], points[:last])
            matrix[first:last, :last] = _correlation(distances / model["range"], model["smoothness"])
            if "variance2" in model:
                matrix[first:last, :last] += model["variance2"] * _correlation(distances / model["range2"], model["smoothness2"])
            if "time_range" in model:
                lags = abs(table[first:last, 3, None] - table[:last, 3])
                matrix[first:last, :last] *= np.exp(-lags / model["time_range"]) + model.get("static_variance", 0)
                if "drift_range" in model:
                    own = model["effect_variance"] + model["drift_variance"] * np.exp(-lags / model["drift_range"])
                    matrix[first:last, :last] += (distances == 0) * own
        nuggets = model["nugget"]
        if "scale2" in model:
            kinds, cross = table[:, 4].astype(int) - 1, model["scale2"] * model["correlation"]
            matrix *= np.array([[1, cross], [cross, model["scale2"] ** 2]])[np.ix_(kinds, kinds)]
            nuggets = np.where(kinds, model["nugget2"], nuggets)
        matrix[np.diag_indices(n)] += nuggets
        upper = linalg.cholesky(matrix.T, overwrite_a=True, check_finite=False)
        whitened = linalg.solve_triangular(upper, table[:, 2], trans="T", check_finite=False)
        ones = linalg.solve_triangular(upper, np.ones(n), trans="T", check_finite=False)
        residual = whitened - ones * (ones @ whitened) / (ones @ ones)
        return 2 * math.fsum(np.log(np.diag(upper))), math.fsum(whitened**2), math.fsum(residual**2)

    def _unit_strip(self, file, shape):
        """The strip is cut into pieces so long that its matrix is block tridiagonal to the last bit, and factored so."""
        table, model = self._table(file), dict(shape)
        numbers = table[:, 0] // (UNCORRELATED * model["range"])

        def between(one, other):
            distances = spatial.distance.cdist(_stretched(one, model), _stretched(other, model))
            return _correlation(distances / model["range"], model["smoothness"])

        logs, squares, before = [], [], None
        for piece in (table[numbers == number] for number in np.unique(numbers)):
            matrix, values = between(piece, piece) + model["nugget"] * np.eye(len(piece)), piece[:, 2]
            if before:
                last, lower, whitened = before
                link = linalg.solve_triangular(lower, between(last, piece), lower=True, check_finite=False)
                matrix, values = matrix - link.T @ link, values - link.T @ whitened
            lower = linalg.cholesky(matrix, lower=True, check_finite=False)
            whitened = linalg.solve_triangular(lower, values, lower=True, check_finite=False)
            logs.extend(np.log(np.diag(lower)))
            squares.extend(whitened**2)
            before = piece, lower, whitened
        return 2 * math.fsum(logs), math.fsum(squares)


def _stretched(table, model):
    cos, sin = math.cos(angle := math.radians(model.get("angle", 0))), math.sin(angle)
    return table[:, :2] @ [[cos, -sin], [sin, cos]] / [1, model.get("ratio", 1)]


def _shape(parameters):
    """The parameters at a variance of 1, as sorted pairs."""
    scaled = [name for name in parameters if "variance" in name or "nugget" in name]
    shares = {name: float(f"{parameters[name] / parameters['variance']:.14e}") for name in scaled}
    return tuple(sorted((parameters | shares).items()))


def _correlation(h, smoothness):
    if smoothness == 0.5:
        return np.exp(-h)
    if smoothness == 1.5:
        return (1 + h) * np.exp(-h)
    return correlation(h, smoothness)
