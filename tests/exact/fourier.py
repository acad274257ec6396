"""Exact answers at any size, for sites that are equally spaced on rings round one axis. A regular lon/lat grid is such a layout.

Turning every ring by one site leaves the covariance matrix as it is. So a Fourier transform along the rings splits it into one
small matrix for each frequency, with a row for each ring. The transform is Hartley's, which is real and its own inverse.
Everything is in long double. 800,000 sites take a few core-minutes and 4 GB.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy import fft

from . import Solution, correlation

PI = 4 * np.arctan(np.longdouble(1))
EARTH_RADIUS = 6371
FREQUENCIES_A_TASK = 16


def in_threads(function, items):
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as pool:
        return list(pool.map(function, items))


def polar(points, geographic):
    """The angle round the axis in degrees, and then the latitude, or the radius and the height."""
    points = points.astype(np.longdouble)
    if geographic:
        return points[:, 0], points[:, 1]
    return np.arctan2(points[:, 1], points[:, 0]) * 180 / PI, np.hypot(points[:, 0], points[:, 1]), points[:, 2:].sum(axis=1)


def sine(degrees):
    return np.sin(degrees * PI / 180)


def distances(here, there):
    """Differences are taken in degrees, where they are exact, so that close sites lose no digits."""
    turn = abs(here[0] - there[0])
    chord = 2 * sine(np.minimum(turn, 360 - turn) / 2)
    if len(here) == 2:
        lat, other = here[1], there[1]
        return EARTH_RADIUS * np.sqrt(4 * sine((lat - other) / 2) ** 2 + sine(90 - abs(lat)) * sine(90 - abs(other)) * chord**2)
    return np.sqrt((here[1] - there[1]) ** 2 + (here[2] - there[2]) ** 2 + here[1] * there[1] * chord**2)


def hartley(vectors):
    """Along the first axis, which goes round the rings."""
    spectrum = fft.fft(vectors, axis=0, norm="ortho")
    return spectrum.real - spectrum.imag


class Rings:
    """`count` sites on each ring, which must be even. The sites go ring by ring, and a ring may be given twice.

    `blur` is how far rounding to double may move a coordinate, relative to the spacing of the sites. Answers are for the unmoved sites.
    """

    def __init__(self, coordinates, geographic, blur):
        self.rings, self.count, _ = coordinates.shape
        assert self.count % 2 == 0
        self.coordinates, self.geographic, self.blur = coordinates.reshape(self.rings * self.count, -1), geographic, blur
        first, *self.places = polar(coordinates[:, 0], geographic)
        self.angles = first[0] + np.longdouble(360) * np.arange(self.count) / self.count

    @classmethod
    def concentric(cls, radii, count, heights=None):
        angles = 2 * PI * np.arange(count) / count
        axes = [np.outer(radii, np.cos(angles)), np.outer(radii, np.sin(angles))]
        gaps = np.diff(np.unique(radii), prepend=-np.inf)
        blur = np.finfo(float).eps * max(count / (2 * np.pi), (np.unique(radii) / gaps).max())
        return cls(np.stack(axes if heights is None else [*axes, np.outer(heights, np.ones(count))], axis=2).astype(float), False, blur)

    @classmethod
    def grid(cls, latitudes, count):
        """The longitudes are exact if `count` is a power of two times a divisor of 45."""
        longitudes = np.longdouble(360) * np.arange(count) / count - 180
        blur = np.finfo(float).eps * count * (longitudes != longitudes.astype(float)).any()
        return cls(np.stack(np.meshgrid(longitudes, latitudes), axis=2).astype(float), True, blur)


class Factor:
    """The Cholesky factor of each frequency's matrix. It holds NaN if one is singular. Each ring may have known `noise`."""

    def __init__(self, rings, parameters, noise=0.0):
        self.rings, self.parameters = rings, parameters
        count, half = rings.count, rings.count // 2 + 1
        noise = np.zeros(rings.rings, np.longdouble) + noise
        self.frequency = np.minimum(np.arange(count), count - np.arange(count))
        self.lower = np.zeros((half, rings.rings, rings.rings), np.longdouble)

        def fill(a):
            apart = distances([rings.angles[0], *(axis[a] for axis in rings.places)], [rings.angles[:half, None], *(axis[: a + 1] for axis in rings.places)])
            self.lower[:, a, : a + 1] = fft.dct(self.covariance(apart), type=1, axis=0)
            self.lower[:, a, a] += parameters["nugget"] + noise[a]

        def factor(first):
            lower = self.lower[first : first + FREQUENCIES_A_TASK]
            with np.errstate(all="ignore"):
                for j in range(rings.rings):
                    lower[:, j:, j] -= np.einsum("kij,kj->ki", lower[:, j:, :j], lower[:, j, :j])
                    lower[:, j:, j] /= np.sqrt(lower[:, j, j, None])

        in_threads(fill, range(rings.rings))
        in_threads(factor, range(0, half, FREQUENCIES_A_TASK))
        self.logdet = 2 * np.log(self.lower.diagonal(axis1=1, axis2=2)[self.frequency]).sum()

    def covariance(self, apart):
        return self.parameters["variance"] * correlation(apart / self.parameters["range"], self.parameters["smoothness"])

    def draw(self, rng):
        """Values from the model."""
        spectrum = [self.lower[k] @ rng.standard_normal(self.rings.rings) for k in self.frequency]
        return hartley(np.array(spectrum)).T.ravel().astype(float)

    def whiten(self, vectors):
        """Rows whose plain products are those of the given rows under the inverse covariance."""
        white = hartley(np.array(vectors, np.longdouble).reshape(len(vectors), self.rings.rings, -1).transpose(2, 0, 1))
        with np.errstate(all="ignore"):
            for j in range(self.rings.rings):
                row = self.lower[self.frequency, j, : j + 1]
                white[:, :, j] = (white[:, :, j] - np.einsum("kvj,kj->kv", white[:, :, :j], row[:, :j])) / row[:, j, None]
        return white.transpose(1, 0, 2).reshape(len(vectors), -1)

    def solved_norm(self, white):
        """The length of inv(Sigma) v, given the whitened v."""
        rest = white.reshape(self.rings.count, -1).copy()
        with np.errstate(all="ignore"):
            for j in reversed(range(self.rings.rings)):
                row = self.lower[self.frequency, j, : j + 1]
                rest[:, j] /= row[:, j]
                rest[:, :j] -= rest[:, j, None] * row[:, :j]
        return np.sqrt((rest**2).sum())

    def crosses(self, points):
        """A row of covariances with the sites for each point."""
        sites = self.rings.angles, *(axis[:, None] for axis in self.rings.places)
        return [self.covariance(distances(point, sites)).ravel() for point in zip(*polar(points, self.rings.geographic))]


def orthogonalize(rows):
    """Makes the rows orthonormal, by Gram and Schmidt twice over, and returns the triangle."""
    triangle = np.zeros((len(rows), len(rows)), np.longdouble)
    for j, row in enumerate(rows):
        for k in [*range(j)] * 2:
            product = (rows[k] * row).sum()
            triangle[k, j] += product
            row -= product * rows[k]
        triangle[j, j] = np.sqrt((row * row).sum())
        row /= triangle[j, j] or 1
    return triangle


class RingSolution(Solution):
    """What `Solution` gives, for values in the order of the rings' sites.

    `own_error` is a generous estimate of the relative error of `loglik`, from the sites' blur and from rounding to long double. On an
    ill-conditioned matrix it exceeds the bounds of Cholla's attempt in double-double.
    """

    def __init__(self, factor, values, terms=None, reml=False, new_points=None, new_terms=None):
        n, p = len(values), 0 if terms is None else terms.shape[1]
        plain = np.array([] if terms is None else terms.T, np.longdouble, order="C")
        crosses = [] if new_points is None else factor.crosses(new_points)
        white, crosses = np.split(factor.whiten([*plain, values, *crosses]), [p + 1])
        whole = orthogonalize(white)
        self.triangle, residual = whole[:p, :p], whole[p, p]
        self.estimates = self.inverse_triangle @ whole[:p, p]
        information = np.log((self.triangle.diagonal() / orthogonalize(plain).diagonal()) ** 2 / (2 * PI)).sum()
        self.loglik = -(n * np.log(2 * PI) + factor.logdet + residual**2 + reml * information) / 2
        weights, trace = residual * factor.solved_norm(white[p]), factor.solved_norm(np.random.default_rng(0).standard_normal(n).astype(np.longdouble)) ** 2
        sensitivity = n * factor.parameters["variance"] * (trace + weights**2) + np.linalg.norm(values) * weights + abs(factor.logdet) + 2 * n
        self.own_error = float((factor.rings.blur * (n + residual**2) + np.finfo(np.longdouble).eps * sensitivity) / abs(self.loglik))
        new_terms = np.zeros((len(crosses), 0)) if new_terms is None else new_terms
        doubt = new_terms @ self.inverse_triangle - crosses @ white[:p].T
        self.means = new_terms @ self.estimates + residual * (crosses * white[p]).sum(axis=1)
        self.variances = factor.parameters["variance"] - (crosses**2).sum(axis=1) + (doubt**2).sum(axis=1)
