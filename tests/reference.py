"""The Gaussian log-likelihood in plain NumPy and SciPy. It shares no code and no method with Cholla."""

import os
from concurrent.futures import ThreadPoolExecutor

import mpmath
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


def extended_correlation(x, smoothness):
    """From K(x) = integral of cosh(nu s) exp(-x cosh s), by the trapezoid rule."""
    with mpmath.workdps(30):
        scale = np.longdouble(str(2 ** (1 - mpmath.mpf(smoothness)) / mpmath.gamma(smoothness)))
    step, bessel = np.longdouble(1) / 8, np.exp(-x) / 2
    for s in step * np.arange(1, 2000):
        alive = (x > 0) & (x * np.cosh(s) < 90)
        if not alive.any():
            break
        bessel[alive] += np.cosh(smoothness * s) * np.exp(-x[alive] * np.cosh(s))
    return np.where(x > 0, scale * x**smoothness * step * bessel, 1)


def extended_loglik(points, geographic, values, parameters):
    """In long double throughout, which tells whose rounding a disagreement is. Takes seconds at 1,000 sites."""
    points, n = points.astype(np.longdouble), len(values)
    rows, cols = np.tril_indices(n)
    x = distances(points, points, geographic)[rows, cols] / parameters["range"]
    lower = np.zeros((n + 1, n), np.longdouble)
    lower[rows, cols] = parameters["variance"] * extended_correlation(x, parameters["smoothness"])
    lower[range(n), range(n)] += parameters["nugget"]
    lower[n] = values  # as one more row of the factor, they come out whitened
    with np.errstate(all="ignore"):
        for j in range(n):
            lower[j:, j] -= lower[j:, :j] @ lower[j, :j]
            lower[j:, j] /= np.sqrt(lower[j, j])
        constant = n * np.log(8 * np.arctan(np.longdouble(1)))
        return float(-0.5 * (constant + 2 * np.log(lower.diagonal()).sum() + lower[n] @ lower[n]))
