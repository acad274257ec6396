"""The log-likelihood by SciPy and LAPACK, straight from the formula. Shares nothing with Cholla."""

import functools
import math

import numpy as np
from scipy import linalg, spatial, special


class Reference:
    def __init__(self, folder):
        self.folder = folder
        self._table = functools.cache(self._table)
        self._unit = functools.cache(self._unit)

    def sites(self, file):
        return len(self._table(file))

    def loglik(self, file, parameters, has_intercept=False):
        """Scaling the matrix by c adds n log c to logdet and divides the quadratic form by c."""
        n, variance = self.sites(file), parameters["variance"]
        share = float(f"{parameters['nugget'] / variance:.14e}")
        logdet, about_zero, about_mean = self._unit(file, parameters["range"], parameters["smoothness"], share)
        quadratic = about_mean if has_intercept else about_zero
        return -(n * math.log(2 * math.pi * variance) + logdet + quadratic / variance) / 2

    def _table(self, file):
        return np.loadtxt(self.folder / file, delimiter=",", skiprows=1)

    def _unit(self, file, reach, smoothness, nugget):
        table = self._table(file)
        points, n = table[:, :2], len(table)
        matrix = np.zeros((n, n))
        for first in range(0, n, 256):
            last = min(first + 256, n)
            distances = spatial.distance.cdist(points[first:last], points[:last])
            matrix[first:last, :last] = _correlation(distances / reach, smoothness)
        matrix[np.diag_indices(n)] += nugget
        upper = linalg.cholesky(matrix.T, overwrite_a=True, check_finite=False)
        whitened = linalg.solve_triangular(upper, table[:, 2], trans="T", check_finite=False)
        ones = linalg.solve_triangular(upper, np.ones(n), trans="T", check_finite=False)
        residual = whitened - ones * (ones @ whitened) / (ones @ ones)
        return 2 * math.fsum(np.log(np.diag(upper))), math.fsum(whitened**2), math.fsum(residual**2)


def _correlation(h, smoothness):
    if smoothness == 0.5:
        return np.exp(-h)
    if smoothness == 1.5:
        return (1 + h) * np.exp(-h)
    apart = np.where(h > 0, h, 1)
    matern = 2 ** (1 - smoothness) / special.gamma(smoothness) * apart**smoothness
    return np.where(h > 0, matern * special.kv(smoothness, apart), 1)
