"""Models of logarithms, over HTTP and at the shell, against `dense_logs`."""

import io
import json

import dense_models
import numpy as np
import pandas as pd
import pytest
from cluster import as_flags, cholla, printed, refusal
from dense_logs import DenseLogs, scores_of
from scipy import optimize, stats
from test_models import FEATURES, draw

POINT = {"variance": 0.5, "range": 0.15, "smoothness": 0.5, "nugget": 0.05}
SHIFTED = POINT | {"shift": 4.0}
TERMS = ["intercept", "height"]
MEANS = ([], False), (["height"], False), (TERMS, False), (TERMS, True)
MODELS = [(), ("noise",), ("replicate", "nested"), ("anisotropic", "spacetime"), FEATURES]
MODELS += [("effects",), ("effects", "spacetime", "noise")]


def observed(rng, table, parameters):
    """The table with a covariate, and with values from this model of logarithms."""
    sigma = dense_models.matrix(table, parameters).astype(float)
    table = table.assign(height=rng.random(len(table)))
    logs = 2.5 + table.height + np.linalg.cholesky(sigma) @ rng.standard_normal(len(table))
    return table.assign(value=np.exp(logs) - parameters["shift"])


def scattered(seed, rows=300, parameters=SHIFTED):
    rng = np.random.default_rng(seed)
    return observed(rng, pd.DataFrame(rng.random((rows, 2)), columns=["x", "y"]), parameters)


def mean_of(terms, reml=False):
    covariates = [name for name in terms if name != "intercept"]
    return {"intercept": "intercept" in terms, "covariates": covariates, "reml": reml} if terms else None


def evaluate(cluster, data, parameters, **fields):
    fit = cluster.new_fit(cluster.upload(data.to_csv(index=False)))
    return cluster.evaluate(fit, parameters, transform="log", **fields)


def rows_of(cluster, prediction):
    if "file" not in prediction:
        return pd.DataFrame({name: it for name, it in prediction.items() if isinstance(it, list)})
    text = cluster.request("GET", f"/v1/datasets/{prediction['file']}/content")
    return pd.read_csv(io.StringIO(text))


@pytest.fixture
def shell(cluster, tmp_path):
    """Runs a command on a table, and returns what it prints."""

    def run(command, data, *flags):
        data.to_csv(tmp_path / "data.csv", index=False)
        return printed(command, tmp_path / "data.csv", *flags, env=run.env)

    run.env = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    return run


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("nth", range(len(MODELS)))
def test_likelihood_gradient_and_information_of_every_model(cluster, nth, is_merged):
    rng = np.random.default_rng([nth, is_merged])
    table, drawn, fields = draw(rng, MODELS[nth], ("plane", "region")[nth % 2], 200)
    if is_merged:
        place = [name for name in table if name != "noise"]
        table[place] = table[place].to_numpy()[rng.integers(70, size=len(table))]
    else:
        table.iloc[:, 0] += 0.1 * rng.random(len(table))
    unit = 4 * (drawn["variance"] + drawn.get("variance2", 0))
    variances = {name: drawn[name] / unit for name in ("variance", "variance2", "nugget") if name in drawn}
    if "effects" in MODELS[nth]:
        table["station"] = table.groupby(list(table)[:2]).ngroup() % 40
        variances["effect_variance"], fields["effects"] = 0.1, "station"
    parameters = drawn | variances | {"shift": rng.choice([-3.0, 0.0, 20.0])}
    data = observed(rng, table.assign(noise=table.noise / unit / 10) if "noise" in table else table, parameters)
    for terms, reml in MEANS[(nth + is_merged) % 2 :: 2]:
        dense = DenseLogs(data, parameters, terms, reml)
        loglik, (gradient, information) = dense.loglik(), dense.score()
        root, withheld = np.linalg.inv(np.linalg.cholesky(information)), 0
        for how in {"method": "cholesky"}, {"method": "multiscale"}, {"method": "multiscale", "product": "far_field"}:
            found = evaluate(cluster, data, parameters, mean=mean_of(terms, reml), gradient=True, **fields, **how)
            assert abs(found["loglik"] / loglik - 1) <= found["error_bound"] + 1e-15 <= 1e-8
            assert found["log_jacobian"] == pytest.approx(-dense.logs.sum(), rel=1e-14)
            if terms:
                assert found["coefficients"]["estimates"] == pytest.approx(dense.coefficients, abs=1e-6)
            gap = [found["gradient"][name] for name in parameters] - gradient
            assert np.linalg.norm(root @ gap) <= min(found["gradient_error_bound"], 0.01) + 1e-5
            if "information" not in found:
                # Under REML, the scatter of eleven parameters on few stations is near the limit.
                withheld += 1
                assert reml and is_merged and withheld == 1 and "well enough" in found["information_withheld"]
                continue
            estimate = pd.DataFrame(found["information"]).loc[list(parameters), list(parameters)].to_numpy()
            assert np.linalg.eigvalsh(root @ estimate @ root.T) == pytest.approx(1, abs=0.3)


def test_the_promise_holds_where_the_jacobian_cancels_the_rest(cluster):
    data = scattered(1)
    loglik = float(DenseLogs(data, SHIFTED, TERMS).loglik())
    for left in 1e-1, 1e-3, 1e-11:
        # Other units leave the likelihood of the logarithms as it was, and move the Jacobian.
        unit = np.exp((loglik - left) / len(data))
        other, parameters = data.assign(value=unit * data.value), POINT | {"shift": unit * SHIFTED["shift"]}
        found = evaluate(cluster, other, parameters, mean=mean_of(TERMS))
        if left < 1e-10:
            assert found["error"]["code"] == "inaccurate"
        else:
            exact = DenseLogs(other, parameters, TERMS).loglik()
            assert abs(found["log_jacobian"]) > 100 and exact == pytest.approx(left)
            assert abs(found["loglik"] / exact - 1) <= found["error_bound"] <= 1e-8


def test_extreme_shifts_keep_the_promise(cluster):
    data = scattered(2)
    data["value"] -= data.value.min()
    for shift, size in (1e-300, 1e3), (1e-9, 1), (1e7, 1e-11):
        parameters = POINT | {"variance": size, "nugget": size / 10, "shift": shift}
        found = evaluate(cluster, data, parameters, mean=mean_of(TERMS))
        exact = DenseLogs(data, parameters, TERMS).loglik()
        assert abs(found["loglik"] / exact - 1) <= found["error_bound"] + 1e-13 <= 1e-8


def test_a_value_with_no_logarithm_is_refused_with_its_row(cluster, shell, tmp_path):
    data = scattered(3, 60, POINT | {"shift": 0.0})
    data.loc[[16, 40], "value"] = 0.0
    error = evaluate(cluster, data, POINT)["error"]
    assert error["code"] == "invalid_input" and "row 17" in error["message"] and "shift" in error["message"]
    dataset = cluster.upload(data.to_csv(index=False))
    for role in "fixed", "start", "test":
        refused = refusal(cluster.new_fit, dataset, optimize={"transform": "log", role: {"shift": 0}})
        assert refused.code == "invalid_input" and "row 17" in refused.message
    # The row is that of the user's file, whatever was dropped from it.
    data.loc[:4, "value"] = np.nan
    data.to_csv(tmp_path / "gaps.csv", index=False)
    for command, *flags in ("loglik", *as_flags(POINT)), ("fit", "--fix=shift=0"):
        done = cholla(command, tmp_path / "gaps.csv", "--transform=log", "--drop-missing", *flags, env=shell.env)
        assert done.returncode and "row 17" in done.stderr


def test_requests_that_mean_nothing_are_refused(cluster):
    fit, site = cluster.new_fit(cluster.upload(scattered(3, 60).to_csv(index=False))), {"x": [0.5], "y": [0.5]}
    assert "transform" in refusal(cluster.submit, fit, SHIFTED).message
    for fields in (
        {"transform": "sqrt"},
        {"limit": 40},
        {"predict": site, "level": 0.9},
        {"predict": site, "interval": "field", "level": 1},
        {"leave_one_out": True, "interval": "field"},
    ):
        assert refusal(cluster.submit, fit, POINT, **fields).code == "invalid_input"
    far_out = {"x": [0.5, 0.5], "y": [0.5, 0.5], "height": [1, 1e6]}
    error = cluster.evaluate(fit, SHIFTED, transform="log", mean=mean_of(TERMS), predict=far_out)["error"]
    assert "new site 2 overflows" in error["message"]


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_maps_intervals_and_limits_are_in_the_units_of_the_value(cluster, method):
    data, new = scattered(4), scattered(5, 50)[["x", "y", "height"]]
    dense = DenseLogs(data, SHIFTED, TERMS)
    location, covariance = dense.field(new)
    asked = {"method": method, "mean": mean_of(TERMS), "interval": "measurement", "level": 0.9, "limit": 20}
    for places, (mean, variance), noise in (
        ({"predict": new.to_dict("list")}, (location, covariance.diagonal()), POINT["nugget"]),
        ({"predict": new.to_dict("list"), "gradient": ["shift"]}, (location, covariance.diagonal()), POINT["nugget"]),
        ({"leave_one_out": True}, dense.left_out(), 0),
        ({"leave_one_out": True, "gradient": True}, dense.left_out(), 0),
    ):
        found = evaluate(cluster, data, SHIFTED, **asked, **places)["prediction"]
        rows = rows_of(cluster, found)
        for name, exact in zip(("mean", "variance"), dense.moments(mean, variance), strict=True):
            assert abs(rows[name] - exact).max() <= found[f"{name}_error_bound"] + 1e-9 < 0.02 * exact.max()
        assert rows.log_mean.to_numpy() == pytest.approx(mean, abs=1e-3)
        assert rows.log_variance.to_numpy() == pytest.approx(variance, rel=0.01)
        law = {"loc": -SHIFTED["shift"], "scale": np.exp(rows.log_mean)}
        ends = stats.lognorm.interval(0.9, np.sqrt(rows.log_variance + noise), **law)
        assert np.allclose(rows[["lower", "upper"]].T, ends, rtol=1e-8)
        assert np.allclose(rows.exceedance, stats.lognorm.sf(20, np.sqrt(rows.log_variance), **law), atol=1e-12)


def test_draws_and_regions_are_in_the_units_of_the_value(shell, tmp_path):
    data, new, count, limit = scattered(6, 150), scattered(7, 60), 4000, 20
    new = new.assign(region=(3 * new.x).astype(int), weight=1 + new.y).drop(columns="value")
    new.loc[0, "region"] = 3
    new.to_csv(tmp_path / "new.csv", index=False)
    flags = [*as_flags(POINT), "--transform=log", "--with=shift=4", "--covariates=height", f"--limit={limit}"]
    flags += [f"--at={tmp_path / 'new.csv'}", f"--out={tmp_path / 'out.csv'}", f"--draws={count}", "--seed=1"]
    found = shell("predict", data, *flags, "--regions=region", "--weights=weight")
    dense = DenseLogs(data, SHIFTED, TERMS)
    location, covariance = dense.field(new)
    draws = pd.read_csv(tmp_path / "out.csv").filter(like="draw").to_numpy()
    white = np.linalg.solve(np.linalg.cholesky(covariance), np.log(draws + 4) - location[:, None])
    assert abs(white.mean(axis=1)).max() < 5 / count**0.5
    assert abs(white @ white.T / count - np.eye(len(new))).max() < 7 / count**0.5

    sizes = np.exp(location + covariance.diagonal() / 2)
    exact = np.exp(np.random.default_rng(8).multivariate_normal(location, covariance, 100_000)) - 4
    assert len(found["regions"]) == 4
    for region in found["regions"]:
        weights = (new.weight * (new.region == int(region["name"]))).to_numpy()
        weights = weights / weights.sum()
        assert abs(region["mean"] - (weights @ sizes - 4)) <= found["mean_error_bound"] < 0.1
        variance = (weights * sizes) @ np.expm1(covariance) @ (weights * sizes)
        assert region["standard_error"] == pytest.approx(variance**0.5, rel=0.07)
        assert region["exceedance"] == pytest.approx(np.mean(exact @ weights > limit), abs=0.035)


@pytest.mark.parametrize("flags", [[], ["--folds=3"]])
def test_validation_scores_the_values_themselves(shell, tmp_path, flags):
    data = scattered(11, 150).assign(noise=np.resize([0, 0.02, 0.1], 150))
    flags = [*flags, *as_flags(POINT), "--transform=log", "--with=shift=4", "--covariates=height", "--noise=noise"]
    found = shell("validate", data, *flags, f"--out={tmp_path / 'out.csv'}", f"--sheet={tmp_path / 'sheet.png'}")
    rows = pd.read_csv(tmp_path / "out.csv")
    mean, variance = DenseLogs(data, SHIFTED, TERMS).left_out()
    for held in (rows.fold.to_numpy() == fold for fold in set(rows.get("fold", []))):
        mean[held], covariance = DenseLogs(data[~held], SHIFTED, TERMS).field(data[held])
        variance[held] = covariance.diagonal() + POINT["nugget"] + data.noise[held]
    law = stats.lognorm(variance**0.5, -4, np.exp(mean))
    assert np.allclose(rows[["mean", "variance"]].T, law.stats(), rtol=0.02)
    for name, score in scores_of(data.value.to_numpy(), law).items():
        assert found[name] == pytest.approx(score, rel=0.01), name


@pytest.mark.parametrize("reml", [False, True])
def test_a_fit_estimates_the_shift_with_its_error_interval_and_test(shell, tmp_path, reml):
    data, free = scattered(9), ["variance", "nugget", "shift"]
    flags = ["--transform=log", "--covariates=height", "--fix=range=0.15,smoothness=0.5", *["--reml"] * reml]
    fit = shell("fit", data, *flags, "--intervals=shift", "--test=shift=7")
    assert fit["converged"] and fit["transform"] == "log" and fit["degrees_of_freedom"] == 5 and "warnings" not in fit

    def searched(point):
        """The log-likelihood with the Jacobian of only as many rows as it has contrasts, and its gradient."""
        dense, share = DenseLogs(data, point, TERMS, reml), reml * len(TERMS) / len(data)
        gradient = pd.Series(dense.score()[0], list(SHIFTED))
        gradient["shift"] += share * (1 / (data.value + dense.shift)).sum()
        return float(dense.loglik() + share * dense.logs.sum()), gradient

    def top(start, names):
        """The highest log-likelihood with these parameters free."""

        def loss(logs):
            height, gradient = searched(start | dict(zip(names, np.exp(logs), strict=True)))
            return -height, -np.exp(logs) * gradient[names].to_numpy()

        return -optimize.minimize(loss, np.log([start[name] for name in names]), jac=True, tol=0.02).fun

    assert fit["loglik"] == pytest.approx(DenseLogs(data, fit["parameters"], TERMS, reml).loglik(), rel=1e-8)
    peak = top(fit["parameters"], free)
    assert searched(fit["parameters"])[0] == pytest.approx(peak, abs=0.005)
    assert fit["aic"] == pytest.approx(2 * (5 - peak), abs=0.01)
    assert fit["test"]["statistic"] == pytest.approx(2 * (peak - top(fit["test"]["parameters"], free[:2])), abs=0.02)
    assert fit["test"]["p_value"] == pytest.approx(stats.chi2.sf(fit["test"]["statistic"], 1))
    for side in "lower", "upper":
        held = shell("fit", data, *flags, f"--fix=shift={fit['intervals'][0][side]}")
        assert peak - searched(held["parameters"])[0] == pytest.approx(1.92, abs=0.03)

    def slopes(name, step):
        moved = fit["parameters"] | {name: fit["parameters"][name] + step}
        return searched(moved)[1][free]

    errors = np.linalg.inv([(slopes(name, -1e-4) - slopes(name, 1e-4)) / 2e-4 for name in free]).diagonal() ** 0.5
    assert fit["uncertainty"]["names"] == free
    assert fit["uncertainty"]["standard_errors"] == pytest.approx(errors, rel=0.2)
    by_observed = shell("fit", data, *flags, "--information=observed")
    assert by_observed["uncertainty"]["standard_errors"] == pytest.approx(errors, rel=0.03)

    (tmp_path / "fit.json").write_text(json.dumps(fit))
    assert shell("loglik", data, f"--fit={tmp_path / 'fit.json'}")["loglik"] == pytest.approx(fit["loglik"], rel=2e-8)


def test_stations_over_days_get_effects_and_a_shift_and_their_annual_means(shell, tmp_path):
    rng = np.random.default_rng(12)
    stations = pd.DataFrame(rng.random((26, 2)), columns=["x", "y"]).rename_axis("station").reset_index()
    table = observed(rng, stations.merge(pd.DataFrame({"time": range(10)}), "cross"), SHIFTED | {"time_range": 1})
    table["value"] = (table.value + 4) * rng.lognormal(0, 0.4, 26)[table.station] - 4
    data, new = table[table.station < 25], table[table.station >= 24].assign(time=lambda it: it.time + 10)
    fit = shell("fit", data, "--transform=log", "--covariance=spacetime", "--covariates=height", "--fix=smoothness=0.5")
    assert fit["converged"] and list(fit["parameters"])[-2:] == ["effect_variance", "shift"]
    dense = DenseLogs(data, fit["parameters"], TERMS)
    assert fit["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)
    free = [name != "smoothness" for name in fit["parameters"]]
    gradient, covariance = dense.score()[0][free], np.linalg.inv(dense.score()[1][free][:, free])
    assert gradient @ covariance @ gradient / 2 < 0.01
    assert fit["uncertainty"]["standard_errors"] == pytest.approx(covariance.diagonal() ** 0.5, rel=0.1)

    (tmp_path / "fit.json").write_text(json.dumps(fit))
    new.to_csv(tmp_path / "new.csv", index=False)
    flags = [f"--fit={tmp_path / 'fit.json'}", f"--at={tmp_path / 'new.csv'}", f"--out={tmp_path / 'out.csv'}"]
    regions = shell("predict", data, *flags, "--regions=station", "--draws=4000", "--seed=1")["regions"]
    for region, (_, days) in zip(regions, new.groupby("station"), strict=True):
        location, covariance = dense.field(days)
        sizes = np.exp(location + covariance.diagonal() / 2) / len(days)
        assert region["mean"] == pytest.approx(sizes.sum() - dense.shift, rel=0.01)
        assert region["standard_error"] == pytest.approx((sizes @ np.expm1(covariance) @ sizes) ** 0.5, rel=0.1)


def test_a_shift_with_no_peak_ends_on_a_bound_and_says_why(shell):
    data = scattered(10)
    censored = data.assign(value=(data.value - data.value.median()).clip(0).round())
    fit = shell("fit", censored, "--transform=log", "--fix=smoothness=0.5")
    assert fit["converged"] and fit["parameters"]["shift"] == pytest.approx(0.5)
    assert any("detection limit" in warning for warning in fit["warnings"])

    mirrored = data.assign(value=-data.value)
    fit, plain = (shell("fit", mirrored, "--fix=smoothness=0.5", *flags) for flags in (["--transform=log"], []))
    assert fit["converged"] and plain["loglik"] - 1 < fit["loglik"] < plain["loglik"]
    assert any("need no transform" in warning for warning in fit["warnings"])


def test_simulated_values_are_the_exponentials_of_those_without_a_transform():
    plain, logs = (
        pd.read_csv(io.StringIO(cholla("simulate", "--sites=50", "--seed=1", *flags).stdout))
        for flags in ([], ["--transform=log", "--with=shift=2"])
    )
    assert np.allclose(logs.value, np.exp(plain.value) - 2, rtol=1e-12)


def test_a_lopsided_shift_has_no_standard_error(shell):
    data = scattered(3, 100, SHIFTED | {"variance": 9.0, "nugget": 0.9})
    fit = shell("fit", data, "--transform=log", "--fix=smoothness=0.5")
    assert any("lopsided" in warning for warning in fit["warnings"]), fit
    assert "shift" not in fit["uncertainty"]["names"] and "range" in fit["uncertainty"]["names"]
