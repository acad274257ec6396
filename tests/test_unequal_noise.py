"""Repeated sites and unequal noise: the answers are those of the unmerged rows, and they come at the first attempt."""

import dense_gradient
import maps
import numpy as np
import pandas as pd
import pytest
from combinations import dense, layouts
from combinations.problem import Problem

POINT = {"variance": 3.0, "range": 0.3, "smoothness": 1.5, "nugget": 0.02}


def observed(rng, sites, noise, nugget=POINT["nugget"]):
    """A smooth field, from random waves, with that noise and a covariate that differs between repeats."""
    waves = rng.standard_t(3, (400, 2)) / POINT["range"] / np.sqrt(3)
    field = np.cos(sites @ waves.T + rng.uniform(0, 7, 400)).sum(axis=1) * np.sqrt(2 * POINT["variance"] / 400)
    table = pd.DataFrame({"x": sites[:, 0], "y": sites[:, 1], "noise": noise, "height": rng.normal(900, 50, len(sites))})
    return table.assign(value=field + np.sqrt(noise + nugget) * rng.standard_normal(len(sites)))


def at_stations(rng, count, rows):
    weights = rng.exponential(size=count)
    return rng.random((count, 2))[rng.choice(count, rows, p=weights / weights.sum())]


def evaluate(cluster, table, parameters=POINT, **fields):
    answer = cluster.evaluate(cluster.new_fit(cluster.upload(table.to_csv(index=False))), parameters, **fields)
    assert answer["state"] == "saved", answer["error"]
    return answer


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
@pytest.mark.parametrize("has_noise, nugget, reml", [(False, 0.02, False), (True, 0.02, True), (True, 0, False)])
def test_stations_give_the_answers_of_their_rows(cluster, method, has_noise, nugget, reml):
    rng, point = np.random.default_rng(1), POINT | {"nugget": nugget}
    noise = has_noise * 10 ** rng.uniform(-3, 1, 700)
    noise[:2] *= 0, 1e12
    table = observed(rng, at_stations(rng, 420, 700), noise, nugget)
    solution = dense.Solution(Problem("stations", layouts.Surface(rng, "plane"), [], point, True, ["height"], reml, table))
    fields = {"method": method, "mean": {"covariates": ["height"], "reml": reml}, "noise": "noise" if has_noise else None}

    answer, (loglik, own_error), (gradient, information) = evaluate(cluster, table, point, gradient=True, **fields), solution.loglik(), solution.score()
    assert abs(answer["loglik"] - loglik) <= answer["error_bound"] * abs(loglik) + own_error
    error = np.array([answer["gradient"][name] for name in point]) - gradient
    assert np.sqrt(error @ dense_gradient.inverse(information) @ error) <= answer["gradient_error_bound"] + 1e-5 < 0.01
    assert np.allclose([answer["information"][name][name] for name in point], information.diagonal(), rtol=0.1, atol=0)

    left_out, found = maps.run(cluster, cluster.new_fit(cluster.upload(table.to_csv(index=False))), point, **fields)
    bounds, (mean, variance, of_mean, of_variance) = left_out["prediction"], solution.leave_one_out()
    assert (abs(found["mean"] - mean) <= np.minimum(bounds["mean_error_bound"], 0.01 * np.sqrt(variance)) + of_mean).all()
    assert (-of_variance <= found["variance"] - variance).all() and (found["variance"] <= 1.01 * variance).all()


def test_many_rows_at_few_stations_make_a_small_matrix(cluster):
    """Unmerged, all double would need 40 GB."""
    rng = np.random.default_rng(2)
    table = observed(rng, at_stations(rng, 40, 100_000), rng.lognormal(size=100_000))
    for fields in {}, {"noise": "noise", "precision": "double"}:
        answer = evaluate(cluster, table, **fields)
        assert not answer["report"]["retries"] and sum(answer["report"]["flops"].values()) < 1e8


def test_the_first_budget_allows_for_the_merging(cluster):
    rng = np.random.default_rng(4)
    table = observed(rng, at_stations(rng, 3_000, 9_000), np.zeros(9_000))
    for method in "cholesky", "multiscale":
        assert not evaluate(cluster, table, method=method)["report"]["retries"]


NOISES = {
    "lognormal": lambda rng, n: rng.lognormal(size=n),
    "some exact": lambda rng, n: 1.0 * (rng.random(n) > 0.02),
    "flagged": lambda rng, n: np.where(np.arange(n) == 77, 1e15, 1.0),
    "mostly flagged": lambda rng, n: np.where(rng.random(n) < 0.6, 1e30, 1.0),
}


@pytest.mark.parametrize("name", NOISES)
def test_unequal_noise_needs_about_as_many_predictors_as_equal_noise(cluster, name):
    rng = np.random.default_rng(3)
    sites = rng.random((7_000, 2))
    equal, unequal = (observed(rng, sites, noise) for noise in (np.ones(len(sites)), NOISES[name](rng, len(sites))))
    usual, answer = (evaluate(cluster, table, noise="noise", product="far_field") for table in (equal, unequal))
    whole = evaluate(cluster, unequal, noise="noise", method="cholesky")
    assert not answer["report"]["retries"] and not whole["report"]["retries"]
    assert answer["loglik"] == pytest.approx(whole["loglik"], rel=answer["error_bound"] + whole["error_bound"])
    weights = [it["report"]["weight_bytes"]["f32"] / 4 + it["report"]["weight_bytes"]["f64"] / 8 for it in (usual, answer)]
    assert weights[1] < 1.5 * weights[0]
