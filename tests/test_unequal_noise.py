"""Repeated sites and unequal noise: the answers are those of the unmerged rows, and they come at the first attempt."""

import dense_gradient
import dense_models
import exact
import maps
import mpmath
import numpy as np
import pandas as pd
import pytest
from cluster import refusal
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


WAYS = [
    {"method": "cholesky", "tile": 64},
    {"precision": "double", "tile": 64},
    {"method": "multiscale", "product": "every_entry"},
    {"method": "multiscale", "product": "far_field"},
]


def wild_noise(rng, n, pattern):
    """Over at least twenty orders of magnitude."""
    usual, huge = 10 ** rng.uniform(-3, 0), 10 ** rng.uniform(20, 90)
    return [
        10 ** rng.uniform(-6, 14, n),
        10 ** rng.uniform(-16, 4, n),
        np.where(np.arange(n) == 7, huge, usual),
        np.where(rng.random(n) < 0.7, huge, usual),
        usual * np.where(rng.random(n) < 0.1, 10 ** rng.uniform(0, 30, n), 1),
    ][pattern]


def compare_wild(cluster, seed, index, has_more=True):
    """A log-likelihood; and if it `has_more`, a gradient, some listed sites and leave-one-out. None may be refused."""
    rng = np.random.default_rng([seed, index])
    n, reml = int(rng.integers(300, 900)), bool(rng.integers(2))
    point = POINT | {"smoothness": rng.uniform(0.4, 2.5), "nugget": 10 ** rng.uniform(-3, -1)}
    sites = at_stations(rng, n // 2, n) if rng.random() < 0.25 else rng.random((n, 2))
    table = observed(rng, sites, wild_noise(rng, n, index % 5), point["nugget"])
    solution = dense.Solution(Problem("wild", layouts.Surface(rng, "plane"), [], point, True, ["height"], reml, table))
    fields = WAYS[index % 4] | {"mean": {"covariates": ["height"], "reml": reml}, "noise": "noise", "nodes": 1 + index % 3}
    sigma, terms, values = solution.sigma, solution.terms(table), table.value.to_numpy()
    # Each row in units of its own deviation, in long double.
    scales = np.sqrt(sigma.diagonal().astype(np.longdouble))
    logdet, white = dense_models.eliminate(sigma / np.outer(scales, scales), np.column_stack([terms, values]) / scales[:, None])
    gram, plain = white.T @ white, np.linalg.slogdet(terms.T @ terms)[1]
    of_terms, parts = dense_models.eliminate(gram[:-1, :-1].copy(), gram[:-1, -1:])
    constant = (n - reml * terms.shape[1]) * np.log(2 * np.pi) + reml * (of_terms - plain)
    loglik = -(constant + logdet + 2 * np.log(scales).sum() + gram[-1, -1] - (parts**2).sum()) / 2
    answer = evaluate(cluster, table, point, **fields)
    assert abs(answer["loglik"] - loglik) <= answer["error_bound"] * abs(loglik) + 1e-15 * n / point["nugget"], (seed, index)
    if not has_more:
        return

    answer, (gradient, information) = evaluate(cluster, table, point, gradient=True, **fields), solution.score()
    error = np.array([answer["gradient"][name] for name in point]) - gradient
    assert np.sqrt(error @ dense_gradient.inverse(information) @ error) <= min(answer["gradient_error_bound"] + 1e-5, 0.01), (seed, index)
    assert np.allclose([answer["information"][name][name] for name in point], information.diagonal(), rtol=0.3, atol=0), (seed, index)
    new = pd.DataFrame({"x": rng.random(20), "y": rng.random(20), "height": 900.0})
    listed = evaluate(cluster, table, point, predict=new.to_dict("list"), **fields)["prediction"]
    _, left_out = maps.run(cluster, cluster.new_fit(cluster.upload(table.to_csv(index=False))), point, **fields)
    for found, (mean, variance, *_) in (listed, solution.predict(new)), (left_out, solution.leave_one_out()):
        assert (abs(found["mean"] - mean) <= 0.01 * np.sqrt(variance)).all(), (seed, index)
        assert np.allclose(found["variance"], variance, rtol=0.01, atol=0), (seed, index)


@pytest.mark.parametrize("index", range(10))
def test_noise_over_twenty_orders_of_magnitude_spoils_nothing(cluster, index):
    compare_wild(cluster, 1, index)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("rows, sound", [(22, 5), (1500, 8), (500, 3), (22, 2), (1500, 2), (22, 1), (1500, 1)])
def test_a_mean_is_fitted_where_all_but_a_few_rows_are_flagged(cluster, way, rows, sound):
    rng = np.random.default_rng(1)
    table = observed(rng, rng.random((rows, 2)), np.where(np.arange(rows) < sound, 0.1, 1e40))
    answer = evaluate(cluster, table, noise="noise", mean={"covariates": ["height"]}, **way)
    sites, terms = table[["x", "y"]].to_numpy(), np.column_stack([np.ones(rows), table.height])
    assert max(exact.Solution(sites, False, table.value.to_numpy(), POINT, terms, noise=table.noise.to_numpy()).shares(answer).values()) <= 1


@pytest.mark.parametrize("sound, huge", [(2, 1e20), (3, 1e40), (57, 1e20), (57, 1e60)])
def test_terms_may_rest_on_flagged_rows_alone(cluster, sound, huge):
    rng, rows, names = np.random.default_rng(2), np.arange(60), ["height", "level", "slope"]
    table = observed(rng, rng.random((60, 2)), np.where(rows < sound, 0.1, huge)).assign(level=1.0 * (rows > 57), slope=rng.random(60))
    sites, terms = table[["x", "y"]].to_numpy(), np.column_stack([np.ones(60), table[names]])
    for way, reml in zip(WAYS, [False, True] * 2):
        answer = evaluate(cluster, table, noise="noise", mean={"covariates": names, "reml": reml}, **way)
        solution = exact.Solution(sites, False, table.value.to_numpy(), POINT, terms, reml, noise=table.noise.to_numpy())
        assert max(solution.shares(answer).values()) <= 1


FAR_BEYOND = pytest.mark.xfail(strict=True, reason="journal/bugs/fewer-sound-rows-than-terms.md")


@pytest.mark.parametrize("sound, huge", [(2, 1e60), (1, 1e60), (3, 1e60), (2, 1e80), pytest.param(2, 1e90, marks=FAR_BEYOND)])
def test_they_may_under_a_noise_that_is_beyond_thirty_digits(cluster, sound, huge, seed=2):
    """`exact` has too few for that. The first new site has the covariates of a sound row, so its variance is small."""
    rng, rows, names = np.random.default_rng(seed), np.arange(60), ["height", "level", "slope"]
    table = observed(rng, rng.random((60, 2)), np.where(rows < sound, 0.1, huge)).assign(level=1.0 * (rows > 57), slope=rng.random(60))
    new = table[["x", "y", *names]].iloc[[0, 30]].assign(x=0.5)
    with mpmath.workdps(150):
        x, y, *covariates = (np.array([mpmath.mpf(it) for it in [*table[name], *new[name]]]) for name in new)
        r = (np.subtract.outer(x, x) ** 2 + np.subtract.outer(y, y) ** 2) ** 0.5 / POINT["range"]
        field = POINT["variance"] * (1 + r) * np.vectorize(mpmath.exp)(-r)
        terms = np.column_stack([np.ones(62), *covariates])
        # The kriging equations: the rows, the terms, the new sites and the values. Elimination leaves every answer.
        system, sites = np.full((67, 67), mpmath.mpf(0)), np.r_[:60, 64:66]
        system[np.ix_(sites, sites)], system[sites, 60:64], system[60:64, sites] = field, terms, terms.T
        system[rows, rows] += table.noise.to_numpy() + np.full(60, mpmath.mpf(POINT["nugget"]))
        system[66, :60] = system[:60, 66] = [mpmath.mpf(it) for it in table.value]
        for k in range(64):
            system[k + 1 :, k + 1 :] -= np.outer(system[k + 1 :, k] / np.array(system[k, k]), system[k, k + 1 :])
        logs = [mpmath.log(abs(pivot)) + mpmath.sign(pivot) * mpmath.log(2 * mpmath.pi) for pivot in system.diagonal()]
        logliks = [float(system[66, 66] - sum(logs[:count])) / 2 for count in (60, 64)]
    means, variances = -system[66, 64:66].astype(float), system.diagonal()[64:66].astype(float)
    for way, reml in zip(WAYS, [False, True] * 2):
        answer = evaluate(cluster, table, noise="noise", mean={"covariates": names, "reml": reml}, **way)
        volume = reml * np.linalg.slogdet((terms[:60].T @ terms[:60]).astype(float))[1] / 2
        assert abs(answer["loglik"] / (logliks[reml] + volume) - 1) <= answer["error_bound"] + 3e-16
    found = evaluate(cluster, table, noise="noise", mean={"covariates": names}, predict=new.to_dict("list"))["prediction"]
    assert (abs(found["mean"] - means) <= 1e-3 * np.sqrt(variances)).all()
    assert found["variance"] == pytest.approx(variances, rel=1e-3)


def test_a_fit_with_known_noise_does_not_depend_on_the_units(cluster):
    rng = np.random.default_rng(5)
    table = observed(rng, rng.random((600, 2)), 0.01 * rng.lognormal(size=600))

    def fit(unit):
        dataset = cluster.upload(table.assign(value=table.value * unit, noise=table.noise * unit**2).to_csv(index=False))
        fit = cluster.new_fit(dataset, optimize={"noise": "noise"})
        ended = cluster.request("GET", f"/v1/fits/{fit}?wait=300", timeout=310)
        assert ended["converged"], ended
        return ended["loglik"] + len(table) * np.log(unit), ended["evaluations"]

    usual = fit(1.0)
    for loglik, evaluations in fit(1e47), fit(1e-47):
        assert loglik == pytest.approx(usual[0], abs=0.01) and evaluations <= usual[1] + 2
    assert "rescale" in str(refusal(fit, 1e-300))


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


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
@pytest.mark.parametrize("precise", [[1e-4, 1e-4, 0.3], [1e-7, 1e-5, 0.3], [0.3, 0.3, 0.3]], ids=str)
def test_reml_knows_which_deviations_the_mean_uses_up(cluster, method, precise):
    """One station has precise rows, whose difference tells much of the nugget unless the covariates need it."""
    rng, point = np.random.default_rng(1), {"variance": 1, "range": 0.15, "smoothness": 1.5, "nugget": 1e-6}
    table = pd.DataFrame(np.repeat(rng.random((150, 2)), 3, axis=0), columns=["x", "y"]).assign(noise=np.r_[precise, np.full(447, 0.3)])
    table[[*"abc", "value"]] = rng.normal(size=(450, 4))
    answer = evaluate(cluster, table, point, gradient=True, method=method, noise="noise", mean={"covariates": [*"abc"], "reml": True})
    sigma, derivatives = dense_gradient.matrices(table[["x", "y"]].to_numpy(), False, point)
    design = np.c_[np.ones(450), table[[*"abc"]]]
    *_, right = dense_gradient.parts_of(sigma + np.diag(table.noise), derivatives, table.value.to_numpy(), design, True)
    found = np.array([[answer["information"][a][b] for b in point] for a in point])
    assert dense_gradient.inverse(found).diagonal() ** 0.5 == pytest.approx(dense_gradient.inverse(right).diagonal() ** 0.5, rel=0.05)
