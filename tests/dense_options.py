"""A model in the plane with any of the options of docs/models.md, by dense algebra."""

import numpy as np
from scipy.spatial.distance import cdist

POLYNOMIALS = {0.5: [1], 1.5: [1, 1]}


def spline_overlap(position):
    """The sum over all knots of the products of two rows' B-splines, along one axis."""
    cells = np.arange(np.floor(position.min()) - 2, np.floor(position.max()) + 3)
    distance = abs(position[:, None] - cells - 0.5)
    basis = np.where(distance < 0.5, 0.75 - distance**2, np.maximum(1.5 - distance, 0) ** 2 / 2)
    return basis @ basis.T


class Dense:
    """`options` are those of `cholla.Model`. The levels of `nugget_by` are the numbers 1, 2 and so on."""

    def __init__(self, table, **options):
        self.table, self.options = table, options
        self.centre = {term: table[term].mean() for term in options.get("scale", [])}

    def column(self, name):
        return self.table[name].to_numpy()

    def matrix(self, point):
        options, count = self.options, len(self.table)
        places = self.table[["x", "y"]].to_numpy() / point["range"]
        if "time_range" in point:
            places = np.column_stack([places, self.column("time") / point["time_range"]])
        apart = cdist(places, places)
        matrix = point["variance"] * np.polyval(POLYNOMIALS[point["smoothness"]], apart) * np.exp(-apart)
        if "effect_variance" in point:
            effects = options.get("effects", "(site)")
            levels = (self.table.groupby(["x", "y"] if effects == "(site)" else effects).ngroup()).to_numpy()
            matrix += point["effect_variance"] * np.equal.outer(levels, levels)
        for nth, name in enumerate(options.get("slopes", []), 1):
            across, up = (spline_overlap(self.column(axis) / options["knots"]) for axis in "xy")
            loads = 20 / 11 * self.column(name)
            matrix += point[f"slope_variance{nth if nth > 1 else ''}"] * across * up * np.outer(loads, loads)
        kinds = self.column(options["nugget_by"]) if "nugget_by" in options else np.ones(count, int)
        matrix += np.diag([point[f"nugget{kind if kind > 1 else ''}"] for kind in kinds])
        terms = (point[f"scale_{term}"] * (self.column(term) - at) for term, at in self.centre.items())
        scales = np.exp(sum(terms, np.zeros(count)))
        known = self.column(options["noise"]) if "noise" in options else np.zeros(count)
        return matrix * np.outer(scales, scales) + np.diag(known)

    def projector(self, point):
        """The inverse of the matrix, less the part that the mean takes."""
        names = dict.fromkeys([*self.options.get("covariates", []), *self.options.get("slopes", [])])
        design = np.column_stack([np.ones(len(self.table)), *map(self.column, names)])
        inverse = np.linalg.inv(self.matrix(point))
        weighted = inverse @ design
        return inverse - weighted @ np.linalg.solve(design.T @ weighted, weighted.T)

    def leave_out(self, point, labels):
        """Each row's mean and variance as a measurement, from the rows with other labels."""
        projector, values = self.projector(point), self.column("value")
        weighted, mean, variance = projector @ values, np.empty(len(values)), np.empty(len(values))
        for label in np.unique(labels):
            own = np.flatnonzero(labels == label)
            block = np.linalg.inv(projector[np.ix_(own, own)])
            mean[own], variance[own] = values[own] - block @ weighted[own], np.diag(block)
        return mean, variance

    def simulate(self, point, random, mean=0.0):
        return mean + np.linalg.cholesky(self.matrix(point)) @ random.standard_normal(len(self.table))
