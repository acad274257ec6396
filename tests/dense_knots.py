"""Coefficients that vary over the map, by the formulas of docs/models.md. A table is as for `dense_models`."""

import numpy as np
import pandas as pd

# The columns whose coefficients vary, by the names of their variances.
SLOPES = {"slope_variance": "height", "slope_variance2": "cheap"}


def splines(position):
    """The three nearest knots, which lie at the halves, each with its quadratic B-spline."""
    for cell in np.floor(position) + [[-1], [0], [1]]:
        distance = abs(position - cell - 0.5)
        yield cell, np.where(distance < 0.5, 0.75 - distance**2, (1.5 - distance) ** 2 / 2).astype(float)


def weights(table, step):
    """Nine times: a knot's two numbers and its weight, for each row."""
    if "lon" not in table:
        x, y = table[["x", "y"]].to_numpy(np.longdouble).T / step
        return [(row, column, up * across) for row, up in splines(y) for column, across in splines(x)]
    (lon, lat), rings = table[["lon", "lat"]].to_numpy(np.longdouble).T, max(1, round(np.pi / 2 * 6371 / step))
    found = []
    for ring, up in splines(lat * rings / 90):
        middle = abs(ring + 0.5)
        count = np.where(middle > rings - 1, 1, np.round(4 * rings * np.cos(np.pi / 2 * middle / rings)))
        found += [(ring, column % count, up * across) for column, across in splines(lon * count / 360)]
    return found


def between(a, b, parameters, step):
    """What the varying coefficients add to the covariances of two tables' rows."""
    if not SLOPES.keys() & parameters:
        return 0
    rows, columns, shares = np.stack(weights(pd.concat([a, b]), step), axis=1).astype(float)
    _, knots = np.unique((rows + 1j * columns).ravel(), return_inverse=True)
    design = np.zeros((len(a) + len(b), knots.max() + 1))
    np.add.at(design, (np.tile(np.arange(len(design)), 9), knots), 20 / 11 * shares.ravel())
    shared = design[: len(a)] @ design[len(a) :].T
    if "day" in a:
        shared *= np.equal.outer(a.day.to_numpy(), b.day.to_numpy())
    return shared * sum(parameters[name] * np.outer(a[it], b[it]) for name, it in SLOPES.items() if name in parameters)
