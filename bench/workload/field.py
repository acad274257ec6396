"""Draws values from the Matérn model at any sites, by sequential conditional simulation.

The first sites, in a random order, are drawn exactly. Each later one is drawn given its nearest predecessors.
`cholla simulate` does the same, but only on its own layouts, and a benchmark must give the same data to every version.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy import interpolate, sparse, spatial, special
from scipy.sparse.linalg import spsolve_triangular

EARTH_RADIUS = 6371.0
EXACT_SITES = 1000
NEIGHBOURS = 40
# A batch adds at most an eighth to the sites, so that enough of a site's nearest candidates come before it.
CANDIDATES = 64
CHUNK = 250
# Added to the diagonal, so that the neighbours of a smooth field can be factored.
JITTER = 1e-11


class Correlation:
    """The Matérn correlation, as a cubic spline in the logarithm of distance over range. It is good to about 1e-13."""

    LOW, HIGH, STEPS = -50, 6, 1024

    def __init__(self, smoothness):
        knots = np.arange(self.LOW * self.STEPS, self.HIGH * self.STEPS + 2) / self.STEPS
        r = np.exp(knots)
        values = 2 * (r / 2) ** smoothness * special.kv(smoothness, r) / special.gamma(smoothness)
        self.pieces = interpolate.CubicSpline(np.arange(len(knots)), values).c

    def matrices(self, points):
        """The lower triangle of the correlation matrix of each set of points. The last axis holds the coordinates."""
        size = points.shape[-2]
        rows, columns = np.tril_indices(size, -1)
        squares = sum((axis[..., rows] - axis[..., columns]) ** 2 for axis in np.moveaxis(points, -1, 0))
        position = (np.log(np.clip(squares, np.exp(2 * self.LOW), np.exp(2 * self.HIGH))) / 2 - self.LOW) * self.STEPS
        piece = position.astype(np.intp)
        entries, within = self.pieces[0][piece], position - piece
        for coefficients in self.pieces[1:]:
            entries = entries * within + coefficients[piece]
        lower = np.zeros((*points.shape[:-1], size))
        lower[..., rows, columns] = entries
        lower[..., range(size), range(size)] = 1 + JITTER
        return lower


def in_space(coordinates, geographic):
    """Points whose Euclidean distances are the model's."""
    if not geographic:
        return coordinates - coordinates[0]
    lon, lat = np.radians(coordinates).T
    return EARTH_RADIUS * np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])


def draw(coordinates, geographic, parameters, rng):
    """The noise is added last, because noisy neighbours would not screen off the other sites."""
    sites, site_of = np.unique(coordinates, axis=0, return_inverse=True)
    order = rng.permutation(len(sites))
    points = in_space(sites[order], geographic) / parameters["range"]
    field = np.empty(len(sites))
    field[order] = unit_field(points, Correlation(parameters["smoothness"]), rng.standard_normal(len(sites)))
    noise = rng.standard_normal(len(coordinates))
    return np.sqrt(parameters["variance"]) * field[site_of] + np.sqrt(parameters["nugget"]) * noise


def unit_field(points, correlation, shocks):
    field = np.linalg.cholesky(correlation.matrices(points[:EXACT_SITES])) @ shocks[:EXACT_SITES]
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as pool:
        while (start := len(field)) < len(points):
            end = min(len(points), start + start // 8)
            tree, chunks = spatial.KDTree(points[:end]), np.split(np.arange(start, end), range(CHUNK, end - start, CHUNK))
            found = pool.map(lambda chunk: conditionals(tree, correlation, chunk), chunks)
            neighbours, weights, deviations = map(np.concatenate, zip(*found))
            rows = np.arange(0, weights.size + 1, NEIGHBOURS)
            regression = sparse.csr_array((weights.ravel(), neighbours.ravel(), rows), shape=(end - start, end))
            known = regression[:, :start] @ field + deviations * shocks[start:end]
            system = sparse.eye_array(end - start, format="csr") - regression[:, start:]
            system.indices, system.indptr = system.indices.astype(np.intc), system.indptr.astype(np.intc)
            field = np.concatenate([field, spsolve_triangular(system, known)])
    return field


def conditionals(tree, correlation, sites):
    """Each site's nearest predecessors, its weights on them, and its standard deviation given them."""
    _, candidates = tree.query(tree.data[sites], CANDIDATES)
    earlier_first = np.argsort(candidates >= sites[:, None], axis=1, kind="stable")
    neighbours = np.take_along_axis(candidates, earlier_first[:, :NEIGHBOURS], axis=1)
    neighbours = np.where(neighbours < sites[:, None], neighbours, 0)
    factors = np.linalg.cholesky(correlation.matrices(tree.data[np.column_stack([neighbours, sites])]))
    weights = factors[:, -1, :-1].copy()
    for k in reversed(range(NEIGHBOURS)):
        weights[:, k] /= factors[:, k, k]
        weights[:, :k] -= weights[:, k, None] * factors[:, k, :k]
    return neighbours, weights, factors[:, -1, -1]
