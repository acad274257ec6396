"""A case's answers by the formulas of docs/models.md."""

import dense_knots
import numpy as np
import pandas as pd
from scipy.spatial.distance import cdist

from .drawn import DAYS, KNOTS


def in_space(rows):
    lon, lat = np.radians(rows[["lon", "lat"]].to_numpy(float)).T
    return 6371 * np.c_[np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]


class Dense:
    """The fit's model. On any rows, its scale and its slope are those of the rows that were fitted."""

    def __init__(self, case, parameters):
        self.case, self.parameters = case, parameters

    def term(self, rows):
        return self.case.term.columns(self.case.first, rows)

    def scales(self, rows):
        if "scale" not in self.case.roles:
            return np.ones(len(rows))
        slopes = [value for name, value in self.parameters.items() if name.startswith("scale_")]
        return np.exp((self.term(rows) - self.term(self.case.first).mean(0)) @ slopes)

    def between(self, a, b):
        parameters, factor = self.parameters, self.case.term.factor
        squares = (cdist(in_space(a), in_space(b)) / parameters["range"]) ** 2
        if self.case.has_time:
            squares += (cdist(a[["t"]], b[["t"]]) / parameters["time_range"]) ** 2
        shared = parameters["variance"] * np.exp(-np.sqrt(squares))
        if "slope" in self.case.roles:
            one, other = (it[["lon", "lat"]].assign(height=self.term(it)[:, 0]) for it in (a, b))
            shared += dense_knots.between(one, other, parameters, KNOTS)
        if "effects" in self.case.roles:
            shared += parameters["effect_variance"] * np.equal.outer(a[factor].to_numpy(), b[factor].to_numpy())
        return shared * np.outer(self.scales(a), self.scales(b))

    def nuggets(self, rows):
        nuggets = np.array([value for name, value in self.parameters.items() if name.startswith("nugget")])
        kinds = (self.term(rows) @ [1, 2]).astype(int) if "nugget_by" in self.case.roles else 0
        return nuggets[kinds] * self.scales(rows) ** 2

    def design(self, data, rows):
        """The mean is learnt from the `data`, but for a call that a slope is made of."""
        case, columns = self.case, [np.ones(len(rows)), rows.g]
        if "mean" in case.roles:
            is_kept = case.use == "folds" or "slope" in case.roles and not case.term.factor
            columns.append(case.term.columns(case.first if is_kept else data, rows))
        if (data.soil == "peat").any():
            columns.append(rows.soil == "peat")
        return np.column_stack(columns).astype(float)

    def whitened(self, data):
        lower = np.linalg.cholesky(self.between(data, data) + np.diag(self.nuggets(data)))
        basis, triangle = np.linalg.qr(np.linalg.solve(lower, self.design(data, data)))
        return lower, basis, triangle, np.linalg.solve(lower, data.value)

    def loglik(self, data):
        lower, basis, _, values = self.whitened(data)
        rest = values - basis @ (basis.T @ values)
        return -(len(data) * np.log(2 * np.pi) + rest @ rest) / 2 - np.log(np.diag(lower)).sum()

    def krige(self, data, sites):
        lower, basis, triangle, values = self.whitened(data)
        weights = np.linalg.solve(lower, self.between(data, sites))
        gaps = np.linalg.solve(triangle.T, self.design(data, sites).T) - basis.T @ weights
        variance = np.diag(self.between(sites, sites)) - (weights**2).sum(0) + (gaps**2).sum(0)
        return pd.DataFrame(
            {"mean": weights.T @ values + gaps.T @ (basis.T @ values), "variance": variance}, sites.index
        )

    def answer(self):
        """The means and the variances of the case's use. What it cannot tell is NaN."""
        case, rows = self.case, self.case.rows
        if case.use == "period":
            days = [self.krige(rows, case.sites.assign(t=day + 1)) for day in range(DAYS)]
            return (sum(days) / DAYS).assign(variance=np.nan)
        if case.use != "folds":
            return self.krige(rows, case.sites)
        found = pd.concat(
            [self.krige(rows[rows.fold != fold], held) for fold, held in rows.groupby("fold")]
        ).sort_index()
        return found.assign(variance=found.variance + self.nuggets(rows)).mask(rows.soil == "peat", axis=0)
