"""The gradient and Fisher's information from the whole inverse, in NumPy and SciPy."""

import numpy as np
import reference
from scipy.interpolate import CubicSpline
from scipy.linalg import qr, solve_triangular
from scipy.special import digamma, gamma, kv

NAMES = ("variance", "range", "smoothness", "nugget")
KNOTS = 60_000


def curves(x, smoothness):
    """The correlation, and its derivatives by the logarithm of the range and by the smoothness."""
    with np.errstate(all="ignore"):
        by_range = 2 ** (1 - smoothness) / gamma(smoothness) * x ** (smoothness + 1) * kv(smoothness - 1, x)
    step = 0.01 * smoothness
    gaps = [reference.correlation(x, smoothness + k * step) - reference.correlation(x, smoothness - k * step) for k in (1, 2, 3, 4)]
    by_smoothness = np.dot([4 / 5, -1 / 5, 4 / 105, -1 / 280], gaps) / step
    return by_range, by_smoothness


def matrices(points, geographic, parameters):
    """Sigma and its four derivatives. Splines stand in for most Bessel calls of the derivatives."""
    variance, length, smoothness, nugget = (parameters[name] for name in NAMES)
    sigma = np.tril(reference.lower_covariance(points, geographic, parameters | {"nugget": 0}))
    sigma += np.tril(sigma, -1).T
    x, identity = reference.distances(points, points, geographic) / length, np.eye(len(points))
    logs = np.log(x, where=x > 0, out=np.zeros_like(x))
    knots = np.linspace(logs.min() - 0.1, logs.max() + 0.1, KNOTS)
    by_range, by_smoothness = (variance * CubicSpline(knots, np.nan_to_num(curve))(logs) * (x > 0) for curve in curves(np.exp(knots), smoothness))
    return sigma + nugget * identity, [sigma / variance, by_range / length, by_smoothness, identity]


def centred_matrices(points, parameters):
    """The same less the sill, which REML ignores, for a range far beyond the sites. They come from the Matérn's two power series."""
    variance, length, smoothness, nugget = (parameters[name] for name in NAMES)
    square, step = (reference.distances(points, points, False) / length / 2) ** 2, 1e-30

    def centred(t, shift):
        """At `t` and `smoothness + shift`, to first order in their imaginary parts."""
        order, even, odd, terms = smoothness + shift, 0, 1, [1, 1]
        for k in range(1, 6):
            terms = [terms[0] * t / (k * (k - order)), terms[1] * t / (k * (k + order))]
            even, odd = even + terms[0], odd + terms[1]
        factor = gamma(1 - smoothness) / gamma(1 + smoothness) * (1 - shift * (digamma(1 - smoothness) + digamma(1 + smoothness)))
        return (even - factor * np.where(square > 0, t, 1) ** order * odd) * (square > 0)

    by_range, by_smoothness = centred(square * (1 - 2j * step), 0).imag / length, centred(square, 1j * step).imag
    field, identity = centred(square, 0), np.eye(len(points))
    return variance * field + nugget * identity, [field, variance * by_range / step, variance * by_smoothness / step, identity]


def score(points, geographic, values, parameters, design=None, reml=False):
    """The gradient and the information, in the order of NAMES."""
    forms, traces, information = parts(points, geographic, values, parameters, design, reml)
    return (forms - traces) / 2, information


def parts(points, geographic, values, parameters, design=None, reml=False):
    """Each derivative's quadratic form in the data and its trace, both whitened; and the information."""
    return parts_of(*matrices(points, geographic, parameters), values, design, reml)


def parts_of(sigma, derivatives, values, design, reml):
    """The same for any matrix and its derivatives. The matrix is overwritten."""
    return sums_of(*whiten(sigma, derivatives, values, design, reml))


def whiten(sigma, derivatives, values, design, reml):
    """The derivatives and the values, by the matrix's factor."""
    lower = reference.factor(sigma)
    whitened = [solve_triangular(lower, solve_triangular(lower, d, lower=True).T, lower=True) for d in derivatives]
    white = solve_triangular(lower, values, lower=True)
    if design is not None:
        basis = qr(solve_triangular(lower, design, lower=True), mode="economic")[0]
        white -= basis @ (basis.T @ white)
        for matrix in whitened if reml else ():
            matrix -= basis @ (basis.T @ matrix)
            matrix -= (matrix @ basis) @ basis.T
    return whitened, white


def sums_of(whitened, white):
    forms, traces = np.array([(white @ matrix @ white, np.trace(matrix)) for matrix in whitened]).T
    return forms, traces, np.array([[np.vdot(a, b) for a in whitened] for b in whitened]) / 2


def probes_deviations(whitened, information, probes=30):
    """The standard deviation of the logarithm of each standard error, if the information is taken from so many probes alone.

    A standard error goes by `tr B^2` for one combination `B` of the derivatives. That is the mean of `(g'Bh)^2` over the pairs
    of probes, whose variance is known.
    """
    found = []
    for weights in inverse(information):
        combination = sum(weight * matrix for weight, matrix in zip(weights, whitened))
        square = combination @ combination
        concentration = np.vdot(square, square) / np.trace(square) ** 2
        found.append(np.sqrt((8 * (probes - 2) * concentration + 4 + 12 * concentration) / (probes * (probes - 1))) / 2)
    return np.array(found)


def inverse(information):
    """The parameters' units differ widely, so they are taken out first."""
    scale = np.outer(*[np.sqrt(information.diagonal())] * 2)
    return np.linalg.inv(information / scale) / scale
