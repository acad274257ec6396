"""The gradient of a matrix that double precision cannot factor, against dense algebra to 60 digits."""

from itertools import combinations_with_replacement

import mpmath
import numpy as np
import pandas as pd
import pytest

POINT = {"variance": 3e12, "range": 4e3, "smoothness": 2.3, "nugget": 0.01}
# Each has further parameters, and the fields of its request.
CASES = {
    "plain": ({}, {}),
    "restricted": ({}, {"mean": {"covariates": ["height"], "reml": True}}),
    "anisotropic": ({"ratio": 0.4, "angle": 30}, {"covariance": "anisotropic", "mean": {}}),
    "effects": ({"effect_variance": 0.05}, {"effects": "group", "noise": "noise", "mean": {"reml": True}}),
    "replicates": ({}, {"replicate": "group"}),
    "merged": ({}, {"mean": {}}),
}


def matrix(rows, point, fields):
    turn, nu = mpmath.radians(point.get("angle", 0)), point["smoothness"]
    sigma, known = mpmath.zeros(len(rows)), rows.noise * ("noise" in fields)
    for a, b in combinations_with_replacement(rows.itertuples(), 2):
        east, north = mpmath.mpf(a.x) - b.x, mpmath.mpf(a.y) - b.y
        across = (north * mpmath.cos(turn) - east * mpmath.sin(turn)) / point.get("ratio", 1)
        r = mpmath.hypot(east * mpmath.cos(turn) + north * mpmath.sin(turn), across) / point["range"]
        entry = point["variance"] * (2 * (r / 2) ** nu * mpmath.besselk(nu, r) / mpmath.gamma(nu) if r else 1)
        entry += point.get("effect_variance", 0) * (a.group == b.group)
        entry += (point["nugget"] + float(known[a.Index])) * (a.Index == b.Index)
        sigma[a.Index, b.Index] = sigma[b.Index, a.Index] = entry * ("replicate" not in fields or a.group == b.group)
    return sigma


def exact(rows, point, fields):
    """The gradient and the information."""
    point, mean = {name: mpmath.mpf(value) for name, value in point.items()}, fields.get("mean")
    sigma = matrix(rows, point, fields)
    traced = projected = sigma**-1
    if mean is not None:
        terms = mpmath.matrix(rows.assign(one=1.0)[["one", *mean.get("covariates", [])]].to_numpy().tolist())
        projected = traced - traced * terms * (terms.T * traced * terms) ** -1 * terms.T * traced
        traced = projected if mean.get("reml") else traced
    x, step = projected * mpmath.matrix(rows.value.tolist()), mpmath.mpf("1e-20")
    derivatives = [(matrix(rows, point | {k: v * (1 + step)}, fields) - sigma) / (v * step) for k, v in point.items()]
    products = [np.array((traced * it).tolist()) for it in derivatives]
    gradient = [((x.T * d * x)[0] - np.trace(p)) / 2 for d, p in zip(derivatives, products, strict=True)]
    return np.array(gradient, float), np.array([[(a * b.T).sum() / 2 for a in products] for b in products], float)


@pytest.mark.parametrize("name", CASES)
def test_it_is_within_its_bound_and_has_the_exact_information(cluster, name):
    (further, fields), rng = CASES[name], np.random.default_rng(1)
    sites = rng.random((20, 2))[np.arange(20) % (14 if name == "merged" else 20)]
    rows = pd.DataFrame(sites, columns=["x", "y"]).assign(height=rng.random(20), noise=0.01 * rng.random(20))
    rows = rows.assign(group=rows.index % 2, value=1e3 * rows.x + np.exp(2 * rows.y) + 0.1 * rng.normal(size=20))
    point, fit = POINT | further, cluster.new_fit(cluster.upload(rows.to_csv(index=False)))
    answer = cluster.evaluate(fit, point, gradient=True, **fields)
    assert answer["state"] == "saved" and answer["report"]["retries"], answer
    with mpmath.workdps(60):
        gradient, information = exact(rows, point, fields)
    lengths = np.sqrt(information.diagonal())
    error = (np.array([answer["gradient"][it] for it in point]) - gradient) / lengths
    distance = np.sqrt(error @ np.linalg.solve(information / np.outer(lengths, lengths), error))
    assert distance <= min(answer["gradient_error_bound"], 1e-3)
    found = np.array([[answer["information"][a][b] for a in point] for b in point])
    assert abs((found - information) / np.outer(lengths, lengths)).max() < 1e-5
