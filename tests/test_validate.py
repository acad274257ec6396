"""`cholla validate`, and the draws, intervals and regions of `cholla predict`, against dense solutions."""

import maps
import numpy as np
import pandas as pd
import pytest
from cluster import as_flags, cholla, printed
from PIL import Image
from regression import BOTH, PARAMETERS, draw, open_fit, sites
from scipy import integrate, stats
from scipy.linalg import solve_triangular

MODEL = ["--covariates", "height,year", *as_flags(PARAMETERS), "--threads", 2]


def saved(table, path):
    table.to_csv(path, index=False)
    return path


def crps(value, mean, variance):
    """By its definition, as an integral."""
    law = stats.norm(mean, np.sqrt(variance))
    low, high = min(value, law.ppf(1e-9)), max(value, law.isf(1e-9))
    return sum(integrate.fixed_quad(*part, n=100)[0] for part in [(lambda x: law.cdf(x) ** 2, low, value), (lambda x: law.sf(x) ** 2, value, high)])


def test_leave_one_out_scores_and_finds_a_bad_sensor(tmp_path):
    table = draw(500)
    table.loc[41, "value"] += 15
    gappy = saved(pd.concat([table[:1].assign(value=np.nan), table]), tmp_path / "data.csv")
    found = printed("validate", gappy, *MODEL, "--drop-missing", "--level", 0.9, "--out", tmp_path / "out.csv", "--sheet", tmp_path / "sheet.png")
    mean, variance, *_ = maps.Kriging(table, PARAMETERS, BOTH).leave_one_out()
    residual, half = table["value"] - mean, stats.norm.ppf(0.95) * np.sqrt(variance)
    expected = {
        "rmse": np.sqrt(np.mean(residual**2)),
        "mae": np.mean(np.abs(residual)),
        "crps": np.mean([crps(*row) for row in zip(table["value"], mean, variance)]),
        "coverage": np.mean(np.abs(residual) <= half),
        "interval_score": np.mean(2 * half + 20 * np.maximum(np.abs(residual) - half, 0)),
    }
    assert {name: found[name] for name in expected} == pytest.approx(expected, rel=1e-7)
    assert (found["scheme"], found["sites"], found["outliers"][0]["row"]) == ("leave_one_out", 500, 43)
    rows = pd.read_csv(tmp_path / "out.csv")
    assert list(rows) == ["row", "x", "y", "value", "mean", "variance", "z"]
    assert rows["z"].to_numpy() == pytest.approx(residual / np.sqrt(variance), abs=1e-7)
    assert len(Image.open(tmp_path / "sheet.png").getcolors(1 << 20)) > 100


def test_a_third_coordinate_is_told_from_the_residual(tmp_path):
    table = draw(100).assign(z=np.linspace(0, 1, 100))
    printed("validate", saved(table, tmp_path / "data.csv"), *MODEL, "--out", tmp_path / "out.csv")
    assert list(pd.read_csv(tmp_path / "out.csv")) == ["row", "x", "y", "(z)", "value", "mean", "variance", "z"]


@pytest.mark.parametrize("scheme", [["--folds", 3], ["--group", "station", "--folds", 4], ["--blocks", 0.5]])
def test_folds_are_predicted_from_the_rest(tmp_path, scheme):
    table = draw(300).assign(station=[f"s{row % 17}" for row in range(300)])
    found = printed("validate", saved(table, tmp_path / "data.csv"), *MODEL, *scheme, "--out", tmp_path / "out.csv")
    rows = pd.read_csv(tmp_path / "out.csv")
    units = {"--folds": table.index, "--group": table["station"], "--blocks": [table["x"] < 0.5, table["y"] < 0.5]}[scheme[0]]
    assert rows.groupby(units)["fold"].nunique().max() == 1 and rows["fold"].nunique() == found["folds"] > 2
    for fold, held in rows.groupby("fold"):
        mean, variance, *_ = maps.Kriging(table[rows["fold"] != fold], PARAMETERS, BOTH).predict(table.loc[held.index])
        assert np.abs(held["mean"] - mean).max() <= found["mean_error_bound"] + 1e-9
        assert np.abs(held["variance"] - variance - PARAMETERS["nugget"]).max() <= found["variance_error_bound"] + 1e-9


def departure(errors, covariance):
    """How far the whitened columns are from standard normal: the worst of three statistics, in its standard deviations."""
    white = solve_triangular(np.linalg.cholesky(covariance), errors, lower=True)
    terms = white, (white**2 - 1) / np.sqrt(2), white[1:] * white[:-1]
    return max(abs(term.sum()) / np.sqrt(term.size) for term in terms)


@pytest.mark.parametrize("rows, places, method", [(300, 200, "cholesky"), (3500, 1200, "multiscale")])
def test_draws_have_the_conditional_covariance(cluster, rows, places, method):
    table, new = draw(rows), sites(places, 2).sort_values("x")
    table = table[np.hypot(table["x"] - 0.4, table["y"] - 0.5) > 0.2]
    fit, request = open_fit(cluster, table), {"mean": BOTH, "draws": 40, "method": method}
    _, found = maps.run(cluster, fit, PARAMETERS, new, seed=1, nodes=3, **request)
    dense, draws = maps.Kriging(table, PARAMETERS, BOTH), found.filter(like="draw").to_numpy()
    errors, covariance = draws - dense.predict(new)[0][:, None], dense.conditional_covariance(new)
    assert list(found)[2:] == [f"draw{nth}" for nth in range(1, 41)] and departure(errors, covariance) < 5
    wrong = maps.Kriging(table, PARAMETERS | {"range": 0.11}, BOTH).conditional_covariance(new)
    assert departure(errors, wrong) > 10 and departure(errors, np.diag(np.diag(covariance))) > 5
    _, again = maps.run(cluster, fit, PARAMETERS, new, seed=1, nodes=1, **request)
    assert again.filter(like="draw").to_numpy() == pytest.approx(draws, abs=1e-3)


def test_draws_carry_the_doubt_about_the_mean(cluster):
    table, new = draw(100), sites(2, 2).assign(height=[1e5, -1e5])
    evaluation = cluster.evaluate(open_fit(cluster, table), PARAMETERS, mean=BOTH, predict=new.to_dict("list"), draws=4000)
    draws = maps.rows(cluster, evaluation).filter(like="draw")
    assert np.cov(draws) == pytest.approx(maps.Kriging(table, PARAMETERS, BOTH).conditional_covariance(new), rel=0.12)


def test_regions_intervals_and_exceedance(tmp_path):
    table, new = draw(300), sites(120, 2).assign(people=np.arange(120), name=[f"site, {row}" for row in range(120)])
    new["region"] = np.where(new["x"] < 0.4, "west", np.where(new["x"] > 0.5, "east", ""))
    command = ["predict", saved(table, tmp_path / "data.csv"), *MODEL, "--at", saved(new, tmp_path / "new.csv"), "--regions", "region"]
    flags = ["--weights", "people", "--limit", 374, "--interval", "measurement", "--keep", "name", "--draws", 2000, "--seed", 3]
    found, rows = printed(*command, *flags, "--out", tmp_path / "out.csv"), pd.read_csv(tmp_path / "out.csv")
    dense = maps.Kriging(table, PARAMETERS, BOTH)
    (mean, variance, *_), covariance = dense.predict(new), dense.conditional_covariance(new)
    assert rows["exceedance"].to_numpy() == pytest.approx(stats.norm.sf(374, mean, np.sqrt(variance)), abs=1e-7)
    assert rows["upper"].to_numpy() == pytest.approx(stats.norm.ppf(0.975, mean, np.sqrt(variance + PARAMETERS["nugget"])))
    assert list(rows["name"]) == list(new["name"]) and [region["name"] for region in found["regions"]] == ["east", "west"]
    for region in found["regions"]:
        weights = (new["people"] * (new["region"] == region["name"])).to_numpy()
        weights = weights / weights.sum()
        assert abs(region["mean"] - weights @ mean) <= found["mean_error_bound"] + 1e-10
        assert region["standard_error"] == pytest.approx(np.sqrt(weights @ covariance @ weights), rel=5 / np.sqrt(4000))
        assert region["exceedance"] == pytest.approx(stats.norm.sf(374, region["mean"], region["standard_error"]))

    saved(new.assign(people=np.where(new["region"] == "west", 0, 1)), tmp_path / "new.csv")
    done = cholla(*command, "--weights", "people")
    assert done.returncode == 1 and 'region "west" is empty' in done.stderr


def test_a_matrix_that_needs_double_double_is_still_mapped(tmp_path):
    parameters = {"variance": 1, "range": 3, "smoothness": 2.5, "nugget": 0}
    table = sites(300, 1).assign(value=lambda rows: np.sin(rows["x"] + rows["y"]))
    printed("predict", saved(table, tmp_path / "data.csv"), *as_flags(parameters), "--threads", 2, "--grid", 70, "--out", tmp_path / "out.csv")
    grid = pd.read_csv(tmp_path / "out.csv")
    assert len(grid) > 4096 and grid["mean"].to_numpy() == pytest.approx(np.sin(grid["x"] + grid["y"]), abs=1e-3)


def test_a_command_that_fails_leaves_no_file(tmp_path):
    data = saved(pd.concat([draw(20)] * 2), tmp_path / "data.csv")
    for command in ["predict", "--grid", 5, "--map"], ["validate", "--sheet"]:
        done = cholla(command[0], data, *as_flags(PARAMETERS | {"nugget": 0}), "--out", tmp_path / "out.csv", *command[1:], tmp_path / "a.png")
        assert done.returncode == 1 and list(tmp_path.iterdir()) == [data]


def uneven(rows, slope):
    """Independent values whose spread rises from west to east."""
    random = np.random.default_rng(4)
    x, y, normal = random.random(rows), random.random(rows), random.normal(size=rows)
    return pd.DataFrame({"x": x, "y": y, "value": normal * np.exp(slope * (x - 0.5)), "side": np.where(x < 0.5, "west", "east")})


@pytest.mark.parametrize("scheme", [[], ["--folds", 3]])
@pytest.mark.parametrize("slope", [0, 2])
def test_levels_are_scored_by_themselves_and_uneven_coverage_is_told(tmp_path, scheme, slope):
    table = uneven(3000, slope)
    model = as_flags({"variance": 0.01, "range": 0.01, "smoothness": 0.5, "nugget": table["value"].var()})
    found = printed("validate", saved(table, tmp_path / "data.csv"), *model, *scheme, "--by", "side", "--threads", 2, "--out", tmp_path / "out.csv")
    assert set(found["by"]) == {"east", "west"}
    for side, rows in pd.read_csv(tmp_path / "out.csv").groupby(table["side"]):
        expected = {"n": len(rows), "rmse": np.sqrt(np.mean((rows["value"] - rows["mean"]) ** 2)), "mean_squared_z": np.mean(rows["z"] ** 2)}
        expected["coverage"] = np.mean(rows["z"].abs() <= stats.norm.ppf(0.975))
        assert {name: found["by"][side][name] for name in expected} == pytest.approx(expected)
    assert any("between regions" in warning for warning in found.get("warnings", [])) == (slope > 0)
