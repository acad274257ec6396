"""A standard deviation that varies from row to row, against `dense_scale`."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import test_effects
from cluster import Cluster, as_flags, cholla, printed, refusal
from dense_effects import Mixed
from dense_scale import Scaled, scales
from scipy import stats
from test_effects import MEAN, METHODS, REML, fitted, opened, rows_of

Case = tuple[Scaled, pd.DataFrame, dict[str, Any]]
CASES = {
    "zero mean": ({"scattered"}, None, None),
    "restricted, with noise": ({"scattered", "noise", "sphere"}, REML, None),
    "repeated rows": (set(), MEAN, None),
    "slopes and effects": ({"slopes", "group", "scattered"}, MEAN, 0.5),
    "effects and noise": ({"group", "noise", "scattered"}, REML, 0.5),
    "effects of sites in time and replicates": ({"time", "replicate"}, MEAN, 2),
    "kinds, nested and anisotropic": ({"kinds", "scattered", "richer", "noise"}, REML, None),
}


def case(features: set[str], mean: Any, share: float | None, **size: int) -> Case:
    """The scale has a covariate of the mean, and a column that is far from zero and varies within a site."""
    plain, new, fields = test_effects.case(features, mean, share, **size)
    rng = np.random.default_rng(1)
    data, new = (it.assign(year=2000 + 20 * rng.random(len(it))) for it in (plain.data, new))
    parameters = plain.parameters | {"scale_height": 1.5, "scale_year": -0.07}
    values = np.linalg.cholesky(Scaled(data, parameters).sigma) @ rng.standard_normal(len(data))
    dense = Scaled(data.assign(value=values + bool(mean) * (50 + 4 * data.height)), parameters, mean)
    return dense, new, fields | {"scale": ["height", "year"]}


@pytest.fixture(scope="module", params=CASES)
def model(request: pytest.FixtureRequest) -> Case:
    return case(*CASES[request.param])


test_the_likelihood_and_its_derivatives = test_effects.test_the_likelihood_and_its_derivatives_are_the_dense_ones
test_new_sites_and_left_out_rows = test_effects.test_new_sites_and_left_out_rows_have_their_levels
test_draws = test_effects.test_the_draws_of_one_level_share_its_effect
test_whole_sites_are_left_out = test_effects.test_whole_sites_are_left_out_with_their_effects


@pytest.mark.parametrize("method", METHODS)
def test_known_noise_logarithms_and_reml_together(cluster: Cluster, method: str) -> None:
    dense, new, fields = case({"scattered", "noise"}, REML, None)
    parameters = {name: it / 400 if name in ("variance", "nugget") else it for name, it in dense.parameters.items()}
    data = dense.data.assign(value=np.exp(dense.data.value / 20) - 0.5, noise=dense.data.noise / 400)

    def of_logs(shift: float) -> tuple[Scaled, float]:
        logs = Scaled(data.assign(value=np.log(data.value + shift)), parameters, REML)
        return logs, logs.loglik() - logs.values.sum()

    (logs, loglik), fields = of_logs(0.5), fields | METHODS[method] | {"transform": "log", "nodes": 2}
    fit, point = opened(cluster, data), parameters | {"shift": 0.5}
    answer = cluster.evaluate(fit, point, gradient=True, **fields)
    assert abs(answer["loglik"] / loglik - 1) <= answer["error_bound"] + 1e-12 <= 1e-8
    expected = [*logs.score()[0], (of_logs(0.5001)[1] - of_logs(0.4999)[1]) / 0.0002]
    information = [[answer["information"][a][b] for b in point] for a in point]
    error = np.linalg.solve(
        np.linalg.cholesky(information), np.subtract([answer["gradient"][it] for it in point], expected)
    )
    assert np.linalg.norm(error) <= answer["gradient_error_bound"] + 1e-4 <= 0.3

    found = cluster.evaluate(fit, point, predict=new.to_dict("list"), interval="measurement", **fields)["prediction"]
    (means, errors), own = logs.krige(new), scales(new, parameters, data)
    assert found["scale"] == pytest.approx(own, rel=1e-12)
    upper = stats.norm.ppf(0.975, means, np.sqrt(np.diag(errors) + parameters["nugget"] * own**2))
    assert found["upper"] == pytest.approx(np.exp(upper) - 0.5, rel=2e-3)


@pytest.mark.parametrize("method", METHODS)
def test_the_bound_holds_for_a_gradient_by_the_scale_alone(cluster: Cluster, method: str) -> None:
    """The values are far larger than the model expects, so that Lemma 70's term is most of the bound."""
    dense, _, fields = case(*CASES["zero mean"])
    dense.data["value"] *= 100
    centred = dense.data.height - dense.data.height.mean()
    exact = np.linalg.solve(dense.sigma, dense.values) @ (centred * dense.values) - centred.sum()
    fields = fields | METHODS[method] | {"gradient": ["scale_height"]}
    answer = cluster.evaluate(opened(cluster, dense.data), dense.parameters, **fields)
    standard_error = answer["information"]["scale_height"]["scale_height"] ** 0.5
    assert abs(answer["gradient"]["scale_height"] - exact) / standard_error <= answer["gradient_error_bound"]


def test_a_centre_only_moves_the_variances(cluster: Cluster) -> None:
    dense, _, fields = case(*CASES["effects and noise"])
    square = scales(pd.DataFrame({"height": [3.0], "year": [1900.0]}), dense.parameters, dense.data)[0] ** 2
    point = {
        name: it * square if "variance" in name or name == "nugget" else it for name, it in dense.parameters.items()
    }
    answer = cluster.evaluate(opened(cluster, dense.data), point, scale_centre=[3, 1900], **fields)
    assert answer["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)


@pytest.mark.parametrize("name", ["restricted, with noise", "effects and noise", "repeated rows"])
def test_a_fit_ends_at_the_dense_maximum(cluster: Cluster, name: str) -> None:
    dense, _, fields = case(*CASES[name])
    fit = fitted(
        cluster, dense.data, fixed={"smoothness": 0.9}, standard_errors=True, intervals=["scale_year"], **fields
    )
    peak = Scaled(dense.data, fit["parameters"], dense.mean)
    assert fit["loglik"] == pytest.approx(peak.loglik(), rel=1e-8) and fit["evaluations"] < 30
    assert (
        fit["scale_centre"]
        == fit["meaning"]["scale_centre"]
        == pytest.approx(dense.data[fields["scale"]].mean().tolist())
    )
    gradient, information = peak.score()
    free = [
        nth
        for nth, (name, it) in enumerate(peak.parameters.items())
        if name != "smoothness" and (abs(it) > 1e-5 or gradient[nth] > 0)
    ]
    covariance = np.linalg.inv(information[np.ix_(free, free)])
    assert gradient[free] @ covariance @ gradient[free] < 0.02
    assert fit["uncertainty"]["standard_errors"][-2:] == pytest.approx(np.sqrt(covariance.diagonal()[-2:]), rel=0.1)
    [interval] = fit["intervals"]
    assert interval["upper"] - interval["lower"] == pytest.approx(3.92 * np.sqrt(covariance[-1, -1]), rel=0.25)


def test_what_does_not_combine_is_refused(cluster: Cluster) -> None:
    dense, new, fields = case({"time"}, MEAN, None)
    fit = opened(cluster, dense.data.assign(one=1, twice=2 * dense.data.year))
    for change, words in [
        ({"covariance": "separable"}, "does not go with"),
        ({"leave_one_out": True, "screen": 4}, "`screen` does not go with `scale`"),
        ({"scale": ["height"]}, "name `year` in `scale`"),
        ({"scale": ["height", "year", "x"]}, "`scale_x` is missing"),
        ({"scale_centre": [1]}, "a number for each"),
    ]:
        assert words in refusal(cluster.submit, fit, dense.parameters, **fields | change).message
    for point, change, words in [
        ({"scale_year": 11}, {}, "could be beyond"),
        ({}, {"predict": new.drop(columns="year").to_dict("list")}, "year"),
        ({}, {"predict": new.assign(year=0).to_dict("list")}, "scale at new site 1 is out of range"),
    ]:
        assert words in cluster.evaluate(fit, dense.parameters | point, **fields | change)["error"]["message"]
    dataset = cluster.request("GET", f"/v1/fits/{fit}")["dataset"]
    for optimize, words in [
        ({"scale": ["one"]}, "`one` is constant"),
        ({"scale": ["year", "twice"]}, "`twice` is constant, or collinear"),
        ({"scale": ["local(-1)"]}, "positive distance"),
        ({"scale": ["local(1)"], "intervals": ["range"]}, "no tests or intervals"),
    ]:
        assert words in refusal(cluster.new_fit, dataset, optimize=optimize).message


def patchy(rows: int) -> pd.DataFrame:
    """The standard deviation is seven times as large in some patches as in others, and no column says where."""
    rng = np.random.default_rng(2)
    table = pd.DataFrame(rng.random((rows, 2)), columns=["x", "y"])
    sigma = Mixed(table, {"variance": 1, "range": 0.03, "smoothness": 0.5, "nugget": 0.1}).sigma
    exponent = np.sin(7 * table.x) * np.cos(6 * table.y)
    return table.assign(
        value=np.exp(exponent) * (np.linalg.cholesky(sigma) @ rng.standard_normal(rows)), exponent=exponent
    )


def test_a_local_term_is_a_column_that_follows_the_roughness(cluster: Cluster) -> None:
    data, fields = patchy(1500), {"scale": ["local(0.04)"], "mean": {}}
    point = {"variance": 1, "range": 0.03, "smoothness": 0.5, "nugget": 0.1, "scale_local(0.04)": 1}
    new = pd.concat([data[["x", "y"]], pd.DataFrame({"x": [9], "y": [9]})]).to_dict("list")
    answers = [
        cluster.evaluate(opened(cluster, it), point, predict=new, **fields)
        for it in (data, data[::-1], data.assign(value=5 - 3 * data.value))
    ]
    *terms, far = np.log(answers[0]["prediction"]["scale"])
    assert far == 0 and np.corrcoef(terms, data.exponent)[0, 1] > 0.85
    assert answers[1]["loglik"] == pytest.approx(answers[0]["loglik"], rel=2e-8)
    assert all(np.log(it["prediction"]["scale"][:-1]) == pytest.approx(terms, abs=1e-9) for it in answers)

    # Far from all others a row's term is zero, whatever its own value.
    apart = pd.concat([data, pd.DataFrame({"x": [9], "y": [9], "value": [30], "exponent": [0]})], ignore_index=True)
    found = cluster.evaluate(opened(cluster, apart), point, scale=fields["scale"], leave_one_out=True)["prediction"]
    assert (
        rows_of(cluster, found).variance.iloc[-1] == pytest.approx(1.1, rel=1e-3)
        and "folds or blocks" in found["warnings"][0]
    )


def test_a_local_term_does_not_depend_on_the_kinds(cluster: Cluster) -> None:
    """A node keeps the term for the next request, so nodes with other pasts would otherwise have other terms."""
    data = patchy(400).assign(kind=np.arange(400) % 4 // 3 + 1)
    data["value"] *= np.where(data.kind == 2, 1e4, 1)
    point = {"variance": 1, "range": 0.03, "smoothness": 0.5, "nugget": 0.1, "scale_local(0.1)": 1}
    fields = {"scale": ["local(0.1)"], "mean": {"covariates": ["x"]}, "predict": data[["x", "y"]][:9].to_dict("list")}
    plain = cluster.evaluate(opened(cluster, data.drop(columns="kind")), point, **fields)
    by_kind = cluster.evaluate(opened(cluster, data), point | {"nugget2": 1e8}, nugget_by="kind", **fields)
    assert by_kind["prediction"]["scale"] == plain["prediction"]["scale"]


def test_a_local_term_that_spans_the_map_changes_nothing(cluster: Cluster) -> None:
    data, options = patchy(400), {"fixed": {"smoothness": 0.5}, "mean": {}}
    fit = fitted(cluster, data, scale=["local(15)"], **options)
    assert fit["loglik"] == pytest.approx(fitted(cluster, data, **options)["loglik"], abs=0.02)
    assert "its width may not suit" in " ".join(fit["warnings"])


def test_a_local_term_evens_out_the_coverage(tmp_path: Path) -> None:
    table, data, fit = patchy(3000), tmp_path / "data.csv", tmp_path / "fit.json"
    table.assign(third=pd.qcut(table.exponent, 3, labels=False)).to_csv(data, index=False)
    spreads = []
    for scale in [], ["--scale", "local(0.04)"]:
        fit.write_text(json.dumps(found := printed("fit", data, "--fix", "smoothness=0.5", *scale, "--threads", 2)))
        assert ("aic" in found) == (not scale)
        scores = printed("validate", data, "--fit", fit, "--folds", 5, "--by", "third", "--threads", 2)
        spreads.append(np.ptp([it["coverage"] for it in scores["by"].values()]))
    assert spreads[0] > 0.1 and spreads[1] < 0.04


def test_the_shell(tmp_path: Path) -> None:
    dense, new, _ = case({"scattered", "noise"}, MEAN, None)
    data, sites, out, saved = (tmp_path / name for name in ("data.csv", "new.csv", "out.csv", "fit.json"))
    dense.data.to_csv(data, index=False)
    new.to_csv(sites, index=False)
    model = ["--covariates", "height", "--noise", "noise", "--threads", 2]
    named = {name: it for name, it in dense.parameters.items() if "scale" not in name}
    given = [*model, *as_flags(named), "--with", "scale_year=-0.07,scale_height=1.5"]
    assert printed("loglik", data, *given, "--scale", "height,year")["loglik"] == pytest.approx(
        dense.loglik(), rel=1e-8
    )
    assert "name `year` in `scale`" in cholla("loglik", data, *given, "--scale", "height").stderr

    saved.write_text(json.dumps(fit := printed("fit", data, *model, "--scale", "height,year")))
    peak = Scaled(dense.data, fit["parameters"], MEAN)
    printed(
        "validate", data, "--fit", saved, "--folds", 3, "--out", out, "--sheet", tmp_path / "sheet.png", "--threads", 2
    )
    rows = pd.read_csv(out)
    means, variances = peak.leave_out(rows.fold.to_numpy())
    assert rows["mean"].to_numpy() == pytest.approx(means, rel=1e-5) and rows.variance.to_numpy() == pytest.approx(
        variances, rel=0.011
    )

    # Other rows keep the fit's centre.
    dense.data.query("year > 2010").to_csv(data, index=False)
    printed("predict", data, "--fit", saved, "--at", sites, "--out", out, "--threads", 2)
    assert pd.read_csv(out).scale.to_numpy() == pytest.approx(scales(new, fit["parameters"], dense.data))
    assert "does not apply here" in cholla("loglik", data, "--fit", saved, "--scale", "height").stderr


def test_simulated_rows_have_their_scales(tmp_path: Path) -> None:
    dense, _, _ = case({"scattered", "noise", "group"}, None, 0.5, sites=5)
    dense.data.to_csv(tmp_path / "data.csv", index=False)
    given = ",".join(f"{name}={it}" for name, it in dense.parameters.items())
    flags = [
        "--noise",
        "noise",
        "--effects",
        "group",
        "--scale",
        "height,year",
        "--with",
        given,
        "--draws",
        4000,
        "--seed",
        1,
    ]
    done = cholla("simulate", "--like", tmp_path / "data.csv", *flags)
    white = np.linalg.solve(np.linalg.cholesky(dense.sigma), np.loadtxt(done.stdout.splitlines()[1:], delimiter=","))
    assert abs(np.linalg.svd(white, compute_uv=False) - np.sqrt(4000)).max() < np.sqrt(len(white)) + 6
