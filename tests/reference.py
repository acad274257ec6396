"""The Gaussian log-likelihood in plain NumPy and SciPy. It shares no code and no method with Cholla.

This is what all double gives. Error bounds are held against `exact` instead.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy.linalg import lapack, solve_triangular
from scipy.special import gamma, kv

EARTH_RADIUS_KM = 6371.0
BLOCK = 256
# One threaded dpotrf of 30,000 rows reported a failed pivot in a well-conditioned matrix; smaller calls do not.
PANEL = 2048


def distances(a, b, geographic):
    """Chords come from differences of angles, which stay accurate for sites that nearly coincide."""
    a, b = a[:, None], b[None]
    if not geographic:
        return np.sqrt(sum((a[..., axis] - b[..., axis]) ** 2 for axis in range(a.shape[-1])))
    east, north = a[..., 0] - b[..., 0], a[..., 1] - b[..., 1]
    east, north = np.sin(np.radians(east - 360 * np.round(east / 360)) / 2), np.sin(np.radians(north) / 2)
    parallels = np.sin(np.radians(90 - abs(a[..., 1]))) * np.sin(np.radians(90 - abs(b[..., 1])))
    return 2 * EARTH_RADIUS_KM * np.sqrt(north**2 + parallels * east**2)


def correlation(x, smoothness):
    """The Matérn correlation at each distance over range. The formula overflows near zero, where it is 1 to rounding."""
    x = np.asarray(x, float)
    with np.errstate(all="ignore"):
        value = 2 ** (1 - smoothness) / gamma(smoothness) * x**smoothness * kv(smoothness, x)
    return np.where(np.isfinite(value), value, x < 1)


def lower_covariance(points, geographic, parameters):
    """Only the lower triangle is meaningful."""
    sigma = np.zeros((len(points), len(points)))

    def fill(start):
        x = distances(points[start : start + BLOCK], points[: start + BLOCK], geographic) / parameters["range"]
        sigma[start : start + BLOCK, : start + BLOCK] = parameters["variance"] * correlation(x, parameters["smoothness"])

    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as pool:
        list(pool.map(fill, range(0, len(points), BLOCK)))
    sigma[np.diag_indices_from(sigma)] += parameters["nugget"]
    return sigma


def factor(sigma):
    """The lower Cholesky factor, in place, or None if a pivot fails."""
    for start in range(0, len(sigma), PANEL):
        end = start + PANEL
        sigma[start:, start:end] -= sigma[start:, :start] @ sigma[start:end, :start].T
        corner, failed = lapack.dpotrf(sigma[start:end, start:end], lower=True)
        if failed:
            return None
        sigma[start:end, start:end], sigma[start:end, end:] = corner, 0
        sigma[end:, start:end] = solve_triangular(corner, sigma[end:, start:end].T, lower=True).T
    return sigma


def from_factor(lower, values):
    if lower is None:
        return np.nan
    white = solve_triangular(lower, values, lower=True, check_finite=False)
    return float(-0.5 * (len(values) * np.log(2 * np.pi) + 2 * np.log(lower.diagonal()).sum() + white @ white))


def loglik(points, geographic, values, parameters):
    """NaN if the matrix is not positive definite in double precision."""
    return from_factor(factor(lower_covariance(points, geographic, parameters)), values)


def two_orderings(points, geographic, values, parameters):
    """The log-likelihood with the sites as given, and reversed. Their gap shows what rounding does."""
    sigma = lower_covariance(points, geographic, parameters)
    reverse = from_factor(factor(sigma.T[::-1, ::-1].copy()), values[::-1])
    return from_factor(factor(sigma), values), reverse
