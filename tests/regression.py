"""Generalized least squares and universal kriging in dense NumPy, and data to try them on."""

import numpy as np
import pandas as pd
import reference
from scipy.linalg import solve_triangular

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


class Dense:
    """By QR of the whitened design, which Cholla does not use."""

    def __init__(self, table, parameters, mean):
        self.table, self.parameters, self.mean = table, parameters, mean
        self.lower, terms = factor(table, parameters), design(table, mean)
        self.terms, values = self.whiten(terms), self.whiten(table["value"].to_numpy())
        q, self.r = np.linalg.qr(self.terms)
        self.estimates = np.linalg.solve(self.r, q.T @ values)
        self.covariance = np.linalg.inv(self.r) @ np.linalg.inv(self.r).T
        self.residual = values - q @ (q.T @ values)
        deviance = len(table) * np.log(2 * np.pi) + 2 * np.log(self.lower.diagonal()).sum() + self.residual @ self.residual
        if mean.get("reml"):
            ratios = self.r.diagonal() / np.linalg.qr(terms, mode="r").diagonal()
            deviance += np.log(ratios**2 / (2 * np.pi)).sum()
        self.loglik = -deviance / 2

    def whiten(self, vectors):
        return solve_triangular(self.lower, vectors, lower=True)

    def predict(self, new):
        white, terms = self.whiten(covariance(self.table, new, self.parameters)), design(new, self.mean)
        doubt = np.linalg.solve(self.r.T, terms.T - self.terms.T @ white)
        variance = self.parameters["variance"] - (white**2).sum(axis=0) + (doubt**2).sum(axis=0)
        return terms @ self.estimates + white.T @ self.residual, variance


def open_fit(cluster, table):
    return cluster.new_fit(cluster.upload(table.to_csv(index=False)))
