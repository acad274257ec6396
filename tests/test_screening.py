"""Screening for faulty sensors, on data that are drawn from the model."""

import maps
import numpy as np
import pandas as pd
import pytest
from calibration import IN_TIME, NETWORK, SCENES, Scene, drawn, fitted
from cluster import as_flags, cholla, printed, refusal
from regression import BOTH, PARAMETERS, covariance, draw, open_fit, sites


@pytest.mark.parametrize("method, wild", [("cholesky", 1e4), ("multiscale", 40)])
def test_it_flags_the_faults_alone_and_predicts_from_the_rest(cluster, method, wild):
    table = draw(800)
    nearest = np.argsort(np.hypot(table["x"] - table["x"][41], table["y"] - table["y"][41]))[1]
    faulty = sorted([41, nearest, 500])
    table.loc[[41, nearest, 500], "value"] += [wild, 15, -10]
    fit = open_fit(cluster, table)
    unscreened, plain = maps.run(cluster, fit, PARAMETERS, mean=BOTH, method=method)
    assert (abs(table["value"] - plain["mean"]) > 4 * plain["variance"] ** 0.5).sum() > len(faulty)
    evaluation, found = maps.run(cluster, fit, PARAMETERS, mean=BOTH, method=method, screen=4)
    assert list(np.flatnonzero(found["flagged"])) == faulty and "warnings" not in evaluation["prediction"]
    assert not {"loglik", "quadratic", "error_bound"} & set(evaluation)
    assert cluster.request("GET", f"/v1/fits/{fit}")["loglik"] == unscreened["loglik"]
    mean, variance, *_ = maps.Kriging(table.drop(faulty), PARAMETERS, BOTH).leave_one_out()
    assert (abs(found["mean"].drop(faulty) - mean) / variance**0.5).max() < 0.5


def test_it_needs_leave_one_out_and_a_sensible_limit(cluster):
    fit = open_fit(cluster, draw(20))
    for fields in {"screen": 4}, {"screen": 4, "leave_sites_out": True}, {"screen": 0.05, "leave_one_out": True}:
        assert "`screen`" in str(refusal(cluster.submit, fit, PARAMETERS, **fields))
    assert "`screen`" in str(refusal(cluster.submit, fit, PARAMETERS, screen=4, leave_one_out=True, gradient=True))


def test_the_shell_finds_a_stretch_of_one_sensor_under_a_transform(tmp_path):
    point = PARAMETERS | {"variance": 0.2, "range": 0.3, "nugget": 0.02}
    days, rng = np.arange(120), np.random.default_rng(1)
    stations = sites(40, 1)[["x", "y"]]
    in_space = np.linalg.cholesky(covariance(stations, stations, point))
    field = in_space @ rng.normal(size=(40, 120)) @ np.linalg.cholesky(np.exp(-abs(days - days[:, None]) / 3)).T
    table = stations.reset_index(names="station").merge(pd.DataFrame({"time": days}), how="cross")
    table["value"] = np.exp(3 + field.ravel() + rng.normal(0, 0.02**0.5, len(table)))
    table = table.sample(frac=0.9, random_state=1, ignore_index=True)
    is_faulty = (table["station"] == 5) & table["time"].between(40, 69)
    table.assign(value=table["value"] * np.where(is_faulty, 1.6, 1)).to_csv(tmp_path / "data.csv", index=False)
    words = ["validate", tmp_path / "data.csv", *as_flags(point), "--covariance=separable", "--with=time_range=3"]
    words += ["--transform=log", "--threads=1", "--out", tmp_path / "out.csv"]
    assert "flagged" not in printed(*words) and (pd.read_csv(tmp_path / "out.csv")["z"].abs() > 4.5).sum() < 3
    summary, is_flagged = printed(*words, "--screen=4.5"), pd.read_csv(tmp_path / "out.csv")["flagged"] > 1
    assert summary["flagged"] == list(1 + np.flatnonzero(is_flagged)) and "by_site" in summary
    assert (is_flagged != is_faulty).sum() <= 4
    assert "cannot be used with" in cholla(*words, "--screen", "--folds=3").stderr


def small_network(seed, sensors, days, size):
    """14 sensors on 90 days, the first few of which are off on some; and which rows those are."""
    table, _ = drawn(np.random.default_rng(seed), Scene(NETWORK, "", {"covariance": "network"}, 14, 90))
    is_faulty = (table.group < sensors) & table.time.isin(days)
    return table.assign(value=table.value + size * is_faulty), is_faulty


def assert_flags(cluster, table, point, is_faulty, covariates=()):
    mean = {"covariates": covariates}
    evaluation, found = maps.run(cluster, open_fit(cluster, table), point, covariance="network", mean=mean, screen=4)
    is_flagged = found.flagged > 0
    assert "warnings" not in evaluation["prediction"]
    assert is_flagged[is_faulty].all() and is_flagged[~is_faulty].sum() <= 3


@pytest.mark.parametrize("days", [range(30, 50), range(10, 80), range(90)], ids=len)
def test_it_settles_beside_several_gross_faults(cluster, days):
    for seed in range(2):
        table, is_faulty = small_network(seed, 3, days, 100)
        assert_flags(cluster, table, NETWORK, is_faulty)


def test_two_faulty_sensors_do_not_hide_behind_the_fit_that_they_inflate(cluster):
    table, is_faulty = small_network(0, 2, range(90), 100)
    assert_flags(cluster, table, fitted(cluster, table, covariance="network", mean={})["parameters"], is_faulty)


def test_nor_does_a_faulty_day_that_the_fit_takes_for_a_field(cluster):
    for seed in range(3):
        table, is_faulty = small_network(seed, 14, [30], 100)
        assert_flags(cluster, table, fitted(cluster, table, covariance="network", mean={})["parameters"], is_faulty)


@pytest.mark.parametrize("days", [[30], [30, 31, 32, 33], [0, 40, 89]], ids=str)
def test_it_settles_if_all_sensors_are_faulty_at_once(cluster, days):
    table, is_faulty = small_network(0, 14, days, 1000)
    assert_flags(cluster, table, NETWORK, is_faulty)


@pytest.mark.parametrize("size", [1e3, 1e30])
@pytest.mark.parametrize("name", ["range", "effects", "nested"])
def test_it_settles_if_a_whole_corner_is_faulty(cluster, name, size):
    table, options = drawn(np.random.default_rng(3), SCENES[name])
    is_faulty = (table.x < 0.3) & (table.y < 0.3)
    table["value"] += size * is_faulty * (1 + table.x)
    evaluation, found = maps.run(cluster, open_fit(cluster, table), SCENES[name].truth, screen=4, **options)
    assert "warnings" not in evaluation["prediction"] and ((found.flagged > 0) == is_faulty).all()


@pytest.mark.parametrize("others", [0, 1], ids=["a term of their own", "far out in a term"])
@pytest.mark.parametrize("along", ["group", "time"])
def test_what_a_covariate_explains_is_no_fault(cluster, along, others):
    table, is_faulty = small_network(0, 0, [], 0)
    height = np.where(table[along] < 2, 100, others * np.sin(table[along]))
    assert_flags(cluster, table.assign(height=height, value=table.value + height), NETWORK, is_faulty, ["height"])


WITH_FAULTS = {name: SCENES[name] for name in ("range_noise", "ratio", "replicates", "bivariate", "effects")} | {
    "logs_and_terms": Scene(SCENES["shift"].truth, "", levels=5),
    "spacetime": Scene(IN_TIME, "", {"covariance": "spacetime"}, 25, 10),
    "network": Scene(NETWORK, "", {"covariance": "network"}, 25, 10),
}


@pytest.mark.parametrize("name", WITH_FAULTS)
def test_sound_rows_are_predicted_as_if_the_flagged_ones_were_dropped(cluster, name):
    scene = WITH_FAULTS[name]
    table, options = drawn(np.random.default_rng(0), scene)
    faulty = [*range(10), 44] if scene.times == 10 else [0, 44]
    table.loc[faulty, "value"] += 5000 if "shift" in scene.truth else 20
    evaluation, found = maps.run(cluster, open_fit(cluster, table), scene.truth, screen=4, **options)
    assert list(np.flatnonzero(found.flagged)) == faulty and "warnings" not in evaluation["prediction"]
    _, right = maps.run(cluster, open_fit(cluster, table.drop(faulty)), scene.truth, **options)
    sound = found.drop(faulty).reset_index()
    assert abs(sound.variance / right.variance - 1).max() < 1e-3
    assert (abs(sound["mean"] - right["mean"]) / right.variance**0.5).max() < 1e-3
    assert ((table.value - found["mean"]) / found.variance**0.5)[faulty].min() > 10
