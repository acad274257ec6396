"""The richer models from their formulas, entry by entry in long double. No site is ever moved, as it is in Cholla.

A table has the columns of a dataset, and perhaps `time`, `noise` and `day`, which is the replicate.
"""

import exact
import numpy as np
from scipy.linalg import cho_factor, cho_solve

LONG = np.longdouble
PI = 4 * np.arctan(LONG(1))
EARTH_RADIUS_KM = 6371


def radians(degrees):
    return np.asarray(degrees, LONG) * PI / 180


def unit_vector(lon, lat):
    lon, lat = radians(lon), radians(lat)
    return np.array([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])


def differences(a, b, name):
    return np.subtract.outer(a[name].to_numpy(LONG), b[name].to_numpy(LONG))


def centre(data):
    """In whole degrees, with halves away from zero. Sites that surround a pole evenly have it at longitude 0."""
    x, y, z = unit_vector(data.lon, data.lat).mean(axis=1).astype(float)
    degrees = np.degrees([np.arctan2(y, x) * (np.hypot(x, y) >= 1e-6), np.arctan2(z, np.hypot(x, y))]).round(6)
    return np.trunc(degrees + np.copysign(0.5, degrees))


def gaps(new, data, whole):
    """East, north and up, from each row of the data to each new one. On the sphere these are taken at the centre of `whole`."""
    if "lon" not in data:
        return [differences(new, data, axis) if axis in data else 0 for axis in "xyz"]
    lon, lat = centre(whole)
    ends = [unit_vector(rows.lon, rows.lat) * EARTH_RADIUS_KM for rows in (new, data)]
    chords = ends[0][:, :, None] - ends[1][:, None, :]
    return [np.tensordot(axis, chords, 1) for axis in (unit_vector(lon + 90, 0), unit_vector(lon, lat + 90), unit_vector(lon, lat))]


def exact_correlation(x, smoothness):
    distinct, where = np.unique(x, return_inverse=True)
    return exact.correlation(distinct, smoothness)[where]


def between(new, data, parameters, whole=None, correlation=exact_correlation):
    """The covariances of the field. If `data` is not the model's whole dataset, `whole` is."""
    east, north, up = gaps(new, data, data if whole is None else whole)
    p = {name: LONG(value) for name, value in parameters.items()}
    cos, sin = np.cos(radians(p.get("angle", 0))), np.sin(radians(p.get("angle", 0)))
    squares = (east * cos + north * sin) ** 2 + ((north * cos - east * sin) / p.get("ratio", 1)) ** 2 + up**2
    if "time_range" in p:
        squares += (differences(new, data, "time") * p["range"] / p["time_range"]) ** 2
    same = np.equal.outer(new.day.to_numpy(), data.day.to_numpy()) if "day" in data else np.full(squares.shape, True)
    distances, total = np.sqrt(squares[same]), np.zeros(squares.shape, LONG)
    for k in ["", "2"][: 1 + ("variance2" in p)]:
        total[same] += p[f"variance{k}"] * correlation(distances / p[f"range{k}"], float(p[f"smoothness{k}"]))
    return total


def nuggets(data, parameters):
    """That of each row. If there are several, the column `kind` chooses among them, from 1."""
    kinds = data["kind"] if "nugget2" in parameters else np.ones(len(data), int)
    return np.array([parameters[f"nugget{kind}".removesuffix("1")] for kind in kinds], LONG)


def matrix(data, parameters):
    known = data.noise.to_numpy(LONG) if "noise" in data else np.zeros(len(data), LONG)
    return between(data, data, parameters) + np.diag(known + nuggets(data, parameters))


def derivatives(data, parameters):
    """Of the matrix, by each parameter in turn, from central differences."""
    for name, value in parameters.items():
        step = 1e-6 * (parameters["variance"] if name.startswith("nugget") else 10 if name == "angle" else value)
        up, down = (matrix(data, parameters | {name: value + by}) for by in (step, -step))
        yield ((up - down) / (LONG(value + step) - LONG(value - step))).astype(float)


def eliminate(sigma, columns):
    """The log-determinant, and the columns whitened."""
    rows, logdet = np.vstack([sigma, columns.T]), 0
    for k in range(len(sigma)):
        rows[k:, k] -= rows[k:, :k] @ rows[k, :k]
        logdet += np.log(rows[k, k])
        rows[k:, k] /= np.sqrt(rows[k, k])
    return logdet, rows[len(sigma) :].T


class Dense:
    """With a zero mean."""

    def __init__(self, data, parameters, new=None):
        self.data, self.parameters, self.sigma = data, parameters, matrix(data, parameters)
        across = between(data[:0] if new is None else new, data, parameters)
        logdet, white = eliminate(self.sigma, np.column_stack([data.value.to_numpy(LONG), across.T]))
        self.loglik = -(len(data) * np.log(2 * PI) + logdet + white[:, 0] @ white[:, 0]) / 2
        self.means = white[:, 0] @ white[:, 1:]
        self.variances = LONG(parameters["variance"]) + parameters.get("variance2", 0) - (white[:, 1:] ** 2).sum(axis=0)

    def score(self):
        """The gradient and Fisher's information."""
        inverse = cho_solve(cho_factor(self.sigma.astype(float)), np.eye(len(self.sigma)))
        x, gradient, products = inverse @ self.data.value.to_numpy(), [], []
        for derivative in derivatives(self.data, self.parameters):
            products.append(inverse @ derivative)
            gradient.append((x @ derivative @ x - np.trace(products[-1])) / 2)
        return np.array(gradient), np.array([[np.vdot(a, b.T) for a in products] for b in products]) / 2
