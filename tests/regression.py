"""Exact generalized least squares and universal kriging for tables, and data to try them on."""

import exact
import numpy as np
import pandas as pd
import reference

BOTH = {"covariates": ["height", "year"]}
PARAMETERS = {"variance": 16.0, "range": 0.1, "smoothness": 1.5, "nugget": 0.8}


def axes(table):
    return [name for name in ("x", "y", "z", "lon", "lat") if name in table]


def covariance(a, b, parameters):
    distances = reference.distances(a[axes(a)].to_numpy(), b[axes(a)].to_numpy(), "lon" in a)
    return parameters["variance"] * reference.correlation(distances / parameters["range"], parameters["smoothness"])


def factor(table, parameters):
    return np.linalg.cholesky(covariance(table, table, parameters) + parameters["nugget"] * np.eye(len(table)))


def sites(n, seed):
    rng = np.random.default_rng(seed)
    x, y = rng.random((2, n))
    return pd.DataFrame({"x": x, "y": y, "height": 900 * x * y + rng.normal(0, 50, n), "year": 2000 + 20 * rng.random(n)})


def draw(n, seed=1, parameters=PARAMETERS):
    """Like carbon dioxide: a mean that is a hundred times the spread."""
    table = sites(n, seed)
    field = factor(table, parameters) @ np.random.default_rng(seed + 1000).standard_normal(n)
    return table.assign(value=375 - 0.004 * table["height"] + 0.1 * (table["year"] - 2010) + field)


def design(table, mean):
    columns = [np.ones(len(table))] * mean.get("intercept", True) + [table[name] for name in mean.get("covariates", [])]
    return np.column_stack(columns) if columns else np.zeros((len(table), 0))


class Dense(exact.Solution):
    """The exact answer for a table, and for a `mean` as a request gives it."""

    def __init__(self, table, parameters, mean, new=None):
        self.table, self.parameters, self.mean = table, parameters, mean
        data = table[axes(table)].to_numpy(), "lon" in table, table["value"].to_numpy()
        places = () if new is None else (new[axes(table)].to_numpy(), design(new, mean))
        super().__init__(*data, parameters, design(table, mean), mean.get("reml", False), *places)

    def predict(self, new):
        kriged = Dense(self.table, self.parameters, self.mean, new)
        return kriged.means, kriged.variances


def open_fit(cluster, table):
    return cluster.new_fit(cluster.upload(table.to_csv(index=False)))
