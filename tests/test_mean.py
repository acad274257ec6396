"""The mean model and the standard errors, against the exact values."""

import json

import numpy as np
import pandas as pd
import pytest
from cluster import Refused, as_flags, cholla, printed
from regression import BOTH, PARAMETERS, Dense, draw, open_fit


@pytest.fixture(scope="module")
def table():
    return draw(1500)


def agree(found, dense, method=None):
    assert found["state"] == "saved", found
    assert method is None or found["report"]["method"] == method
    assert found["error_bound"] <= 1e-8
    assert max(dense.shares(found).values()) <= 1
    errors, coefficients = np.sqrt(dense.covariance.diagonal()), found["coefficients"]
    assert np.abs((coefficients["estimates"] - dense.estimates) / errors).max() < 1e-6
    assert np.abs((coefficients["covariance"] - dense.covariance) / np.outer(errors, errors)).max() < 1e-7
    assert coefficients["standard_errors"] == pytest.approx(errors.astype(float), rel=1e-7)


@pytest.mark.parametrize("reml", [False, True])
@pytest.mark.parametrize("mean", [{}, BOTH, {"intercept": False, "covariates": ["year", "x"]}])
def test_likelihood_and_coefficients_match(cluster, table, mean, reml):
    fit, mean = open_fit(cluster, table), mean | {"reml": reml}
    dense = Dense(table, PARAMETERS, mean)
    for options in {"tile": 64, "nodes": 3}, {"precision": "double"}, {"method": "multiscale", "nodes": 3}:
        agree(cluster.evaluate(fit, PARAMETERS, mean=mean, **options), dense, options.get("method"))


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_varied_models_match(cluster, method):
    rng, answered = np.random.default_rng(7), 0
    for seed in range(25):
        variance = 10 ** rng.uniform(-6, 6)
        parameters = {"variance": variance, "range": 10 ** rng.uniform(-2, 0), "smoothness": rng.uniform(0.3, 2.5)}
        parameters["nugget"] = variance * 10 ** rng.uniform(-3, 0)
        table = draw(int(rng.integers(30, 1500)), seed, parameters)
        extra = {f"c{index}": rng.normal(0, 10.0**index, len(table)) for index in range(-11, int(rng.integers(-11, 12)))}
        table, mean = table.assign(**extra), {"covariates": ["height", "year", *extra], "reml": bool(seed % 2)}
        tile = int(rng.integers(20, 200))
        found = cluster.evaluate(open_fit(cluster, table), parameters, mean=mean, tile=tile, method=method)
        agree(found, Dense(table, parameters, mean))
        answered += found["report"]["method"] == method
    print(f"{answered} of 25 answered by {method}")
    assert answered > 25 / 3, "the method gave way so often that it went untested"


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_a_huge_mean_costs_no_digits(cluster, table, method):
    """The shifts are exact, so the likelihood is the same."""
    table = table.assign(value=np.round(table["value"] * 256) / 256, year=np.round(table["year"]))
    shifted = table.assign(year=table["year"] + 2.0**26, value=table["value"] + 2.0**43 + 2.0**30 * table["year"])
    for mean in BOTH, BOTH | {"reml": True}:
        found = cluster.evaluate(open_fit(cluster, shifted), PARAMETERS, mean=mean, tile=64, method=method)
        assert Dense(table, PARAMETERS, mean).error(found) <= found["error_bound"] <= 1e-8
        assert found["report"]["method"] == method


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_a_hundred_covariates_match(cluster, method):
    table, rng = draw(1000), np.random.default_rng(3)
    region = rng.integers(0, 81, len(table))
    extra = {f"region{level}": (region == level).astype(float) for level in range(1, 81)}
    extra |= {f"wave{k}": np.sin(k * table["x"] + (k % 5) * table["y"] ** 2 + rng.normal(0, 0.1, 1000)) for k in range(1, 19)}
    table, mean = pd.concat([table, pd.DataFrame(extra)], axis=1), {"covariates": ["height", "year", *extra], "reml": True}
    found = cluster.evaluate(open_fit(cluster, table), PARAMETERS, mean=mean, method=method, tile=128, nodes=3)
    agree(found, Dense(table, PARAMETERS, mean), method)


def test_real_data_match(real_data, cluster):
    for path in real_data:
        table = pd.read_csv(path).sample(2000, random_state=1)
        spread, mean = table["value"].var(), {"covariates": ["lat"], "reml": True}
        parameters = {"variance": spread, "range": 500, "smoothness": 0.6, "nugget": 0.1 * spread}
        agree(cluster.evaluate(open_fit(cluster, table), parameters, mean=mean), Dense(table, parameters, mean))


@pytest.mark.parametrize(
    ("covariates", "words"),
    [
        (["absent"], "`absent`"),
        (["one"], "`one` is constant or collinear"),
        (["zero"], "`zero` is constant or collinear"),
        (["x", "year", "sum"], "`sum` is constant or collinear"),
        (["x", "x"], "`x` is constant or collinear"),
        (["text"], "row 1, column `text`"),
        (["holes"], "row 4, column `holes`"),
    ],
)
def test_bad_covariates_are_named(cluster, covariates, words):
    table = draw(50).assign(one=3.0, zero=0.0, text="tall", holes=lambda t: t["x"].mask(t.index == 3))
    dataset = cluster.upload(table.assign(sum=0.3 * table["x"] - table["year"] + 5).to_csv(index=False))
    error = cluster.evaluate(cluster.new_fit(dataset), PARAMETERS, mean={"covariates": covariates})["error"]
    assert error["code"] == "invalid_input" and words in error["message"]
    with pytest.raises(Refused, match="400 invalid_input.*" + words):
        cluster.new_fit(dataset, optimize={"mean": {"covariates": covariates}})


@pytest.mark.parametrize("covariates", [["value"], ["x"] * 101, ["x", "y"]])
def test_impossible_means_are_refused_at_once(cluster, covariates):
    with pytest.raises(Refused, match="400 invalid_input"):
        cluster.submit(open_fit(cluster, draw(3)), PARAMETERS, mean={"covariates": covariates})


def command(*arguments):
    return printed(*arguments, "--threads", 2)


def observed_covariance(table, parameters, mean, names, step=2e-3):
    """Minus the inverse Hessian, by differences in the parameters themselves."""
    steps = np.diag([step * parameters[name] for name in names])

    def at(move):
        return Dense(table, parameters | {name: parameters[name] + by for name, by in zip(names, move)}, mean).loglik

    hessian = np.zeros_like(steps)
    for i, j in zip(*np.triu_indices(len(names))):
        a, b = steps[i], steps[j]
        hessian[i, j] = hessian[j, i] = (at(a + b) - at(a - b) - at(b - a) + at(-a - b)) / (4 * a[i] * b[j])
    return np.linalg.inv(-hessian)


@pytest.mark.parametrize(
    ("flags", "mean", "names"),
    [
        ([], {}, ["variance", "range", "smoothness", "nugget"]),
        (["--covariates", "height,year", "--reml", "--fix", "smoothness=1.5"], BOTH | {"reml": True}, ["variance", "range", "nugget"]),
        (["--fix", "nugget=0.8,smoothness=1.5"], {}, ["variance", "range"]),
    ],
)
def test_a_fit_has_standard_errors(tmp_path, flags, mean, names):
    table = draw(400)
    table.to_csv(tmp_path / "data.csv", index=False)
    fit = command("fit", tmp_path / "data.csv", *flags, "--information", "observed")
    assert fit["converged"] and "warnings" not in fit and fit["uncertainty"]["names"] == names
    dense = Dense(table, fit["parameters"], mean)
    agree(fit | {"state": "saved", "error_bound": 1e-8}, dense)
    assert fit["aic"] == pytest.approx(2 * (len(names) + len(dense.estimates) - float(dense.loglik)))

    expected = observed_covariance(table, fit["parameters"], mean, names)
    errors = np.sqrt(expected.diagonal())
    print(fit["uncertainty"]["standard_errors"], errors)
    assert np.abs((fit["uncertainty"]["covariance"] - expected) / np.outer(errors, errors)).max() < 0.03
    for name in names:
        for factor in 0.98, 1.02:
            assert Dense(table, fit["parameters"] | {name: factor * fit["parameters"][name]}, mean).loglik < dense.loglik


def test_repeated_rows_are_pointed_out_before_the_search(tmp_path):
    table = draw(100)
    pd.concat([table, table[:7]]).to_csv(tmp_path / "data.csv", index=False)
    done = cholla("fit", tmp_path / "data.csv", "--threads", 2, "--json")
    assert "7 of the rows" in done.stderr.splitlines()[0]
    assert any("7 of the rows" in warning for warning in json.loads(done.stdout)["warnings"])


def test_loglik_has_a_zero_mean_unless_asked(tmp_path):
    table = draw(200)
    table.to_csv(tmp_path / "data.csv", index=False)
    arguments = ["loglik", tmp_path / "data.csv", *as_flags(PARAMETERS)]
    plain = command(*arguments)
    assert "coefficients" not in plain
    assert Dense(table, PARAMETERS, {"intercept": False}).error(plain) <= plain["error_bound"] <= 1e-8
    found = command(*arguments, "--covariates", "height,year")
    assert found["coefficients"]["names"] == ["intercept", "height", "year"]
    agree(found, Dense(table, PARAMETERS, BOTH))


def test_huge_values_are_not_blamed_on_the_hardware(cluster):
    table = draw(700)
    fit = open_fit(cluster, table.assign(value=1e45 * table.value))
    answer = cluster.evaluate(fit, PARAMETERS, mean={}, method="multiscale", product="every_entry")
    assert answer["state"] == "saved" and "damaged" not in [retry["reason"] for retry in answer["report"]["retries"]]
