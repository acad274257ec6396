"""A map of new values at the same sites takes the variances of the last, and of no other."""

import json
import os

import maps
import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, as_flags, printed
from regression import BOTH, PARAMETERS, open_fit, sites

SITES = 20_000
NEW = sites(60, 2)


def hour(nth, places=None):
    places = sites(SITES, 1) if places is None else places
    rng = np.random.default_rng(nth)
    waves = np.cos(places.iloc[:, :2].to_numpy() @ rng.normal(0, 15, (2, 40)) + rng.uniform(0, 7, 40))
    return places.assign(value=375 - 0.004 * places["height"] + waves.sum(axis=1) + rng.normal(0, 0.9, len(places)))


def run(cluster, table, parameters=PARAMETERS, new=NEW, **fields):
    """Whether it reused variances, the evaluation, and its rows."""
    fields = {"map_only": True, "mean": BOTH} | fields
    evaluation, found = maps.run(cluster, open_fit(cluster, table), parameters, new, **fields)
    assert evaluation["state"] == "saved", evaluation
    return evaluation["report"].get("reused_variances", False), evaluation, found


def test_islands_against_dense_algebra(cluster):
    """Islands that are far apart are independent, so each has an exact map of its own."""

    def on_islands(table):
        return table.assign(x=table["x"] + 20 * (table.index % 10))

    places, new = on_islands(sites(SITES, 3)), on_islands(sites(5_000, 4))
    new[:50] = places[:50]
    assert not run(cluster, hour(0, places), new=new, mean=None)[0]
    table = hour(1, places).assign(value=lambda it: it["value"] - 375)
    is_reused, evaluation, found = run(cluster, table, new=new, mean=None)
    assert is_reused and not {"loglik", "logdet", "quadratic"} & evaluation.keys()
    for island in 0, 7:
        expected = maps.Kriging(table[island::10], PARAMETERS).predict(new[island::10])
        measured = maps.errors(evaluation, found[island::10], expected)
        assert maps.is_within_bounds(measured) and measured["mean/sd"] < 1e-3, measured


def on_the_sphere(table):
    return table.assign(x=175 + 10 * table["x"], y=60 + 10 * table["y"]).rename(columns={"x": "lon", "y": "lat"})


def with_repeats(table):
    return table.assign(**{axis: table[axis].where(table.index % 8 > 0, table[axis].round(1)) for axis in "xy"})


def with_noise(table):
    return table.assign(noise=np.where(table.index % 100 == 0, 1e6, table.index % 7 / 3))


MODELS = {
    "a mean": ({}, {"mean": BOTH | {"reml": True}, "limit": 374}, None),
    "logarithms": ({"variance": 1e-4, "nugget": 6e-6, "shift": 3}, {"transform": "log", "interval": "field"}, None),
    "known noise": ({"smoothness": 0.5}, {"noise": "noise"}, with_noise),
    "repeats": ({"smoothness": 2.5}, {}, with_repeats),
    "sphere": (
        {"range": 60, "ratio": 0.5, "angle": 30}, {"covariance": "anisotropic", "centre": [180, 65]}, on_the_sphere
    ),
    "nested": ({"variance2": 1, "range2": 0.01, "smoothness2": 0.7}, {"covariance": "nested"}, None),
}


@pytest.mark.parametrize("name", MODELS)
def test_it_agrees_with_a_map_from_a_factor(cluster, name):
    further, fields, change = MODELS[name]
    first, second, new = map(change or (lambda it: it), (hour(0), hour(1).sample(frac=1, random_state=1), NEW))
    _, before, _ = run(cluster, first, PARAMETERS | further, new, **fields)
    is_reused, ours, found = run(cluster, second, PARAMETERS | further, new, **fields)
    was_reused, theirs, expected = run(cluster, second, PARAMETERS | further, new, **fields, map_only=False)
    assert is_reused and not was_reused and "loglik" in before and list(found) == list(expected)
    for column in "mean", "variance":
        bound = sum(it["prediction"][f"{column}_error_bound"] for it in (ours, theirs))
        assert abs(found[column] - expected[column]).max() <= bound
    assert ours["prediction"]["mean_error_bound"] <= 1.1e-3 * found["variance"].max() ** 0.5
    ours, theirs = ours["coefficients"], theirs["coefficients"]
    assert np.allclose(ours["standard_errors"], theirs["standard_errors"], rtol=1e-4, atol=0)
    assert (abs(np.subtract(ours["estimates"], theirs["estimates"])) / theirs["standard_errors"]).max() < 1e-3


def nudged(table, column):
    return table.assign(**{column: table[column].where(table.index != 17, np.nextafter(table[column], np.inf))})


def test_anything_else_that_differs_gets_its_own_variances(cluster):
    table, point = with_noise(hour(1)), PARAMETERS | {"nugget": 4.0}
    usual = {"table": table, "parameters": point, "noise": "noise"}
    assert not run(cluster, **usual | {"table": with_noise(hour(0))})[0]
    changes = [{"table": nudged(table, column)} for column in ("y", "noise", "year")]
    changes += [{"new": nudged(NEW, "x")}, {"new": nudged(NEW, "height")}, {"new": NEW[::-1]}]
    changes += [{"parameters": point | {"nugget": np.nextafter(4.0, 5)}}, {"mean": BOTH | {"intercept": False}}]
    assert not any(run(cluster, **usual | change)[0] for change in changes)
    own, cluster.token = cluster.token, cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    try:
        assert not run(cluster, **usual)[0]
    finally:
        cluster.token = own
    assert run(cluster, **usual)[0]


def test_a_question_that_is_repeated_has_the_same_answer(cluster):
    answers = [run(cluster, hour(nth), PARAMETERS | {"nugget": 5.0}) for nth in (0, 1, 0, 1)]
    assert [it[0] for it in answers] == [False, True, False, True]
    assert answers[0][2].equals(answers[2][2]) and answers[1][2].equals(answers[3][2])


def test_a_solve_that_cannot_be_vouched_for_gives_way_to_a_factor(cluster):
    point = PARAMETERS | {"smoothness": 0.5, "range": 0.01, "nugget": 1e-15}
    assert not any(run(cluster, hour(nth), point)[0] for nth in (0, 1))


@pytest.mark.parametrize("value", [0, 7])
def test_values_that_are_all_alike(cluster, value):
    point = PARAMETERS | {"nugget": 6.0}
    run(cluster, hour(0), point)
    is_reused, _, found = run(cluster, hour(0).assign(value=value), point)
    assert is_reused and abs(found["mean"] - value).max() < 1e-9


def test_lost_and_damaged_files_cost_only_time(tmp_path):
    with Cluster(4, tmp_path) as cluster:
        run(cluster, hour(0))
        files = sorted(tmp_path.rglob("variances/*"))
        assert len(files) == 3
        sound, expected = files[0].read_bytes(), run(cluster, hour(1))[2]
        files[0].write_bytes(sound[:100] + bytes([sound[100] ^ 1]) + sound[101:])
        files[1].write_bytes(sound[:100])
        is_reused, _, found = run(cluster, hour(1))
        assert is_reused and found.equals(expected)
        cluster.kill(int(files[2].parents[1].name.removeprefix("node-")))
        assert [run(cluster, hour(nth))[0] for nth in (1, 2)] == [False, True]


def test_the_shell_keeps_them_from_one_command_to_the_next(tmp_path):
    def variances(nth, cache):
        hour(nth).to_csv(tmp_path / "hour.csv", index=False)
        words = "predict", tmp_path / "hour.csv", *as_flags(PARAMETERS), "--grid=8", "--threads=2"
        summary = printed(*words, "--out", tmp_path / "map.csv", env={"CHOLLA_CACHE": cache})
        return json.dumps(summary), list(pd.read_csv(tmp_path / "map.csv")["variance"])

    first, second, uncached = (variances(*it) for it in [(0, str(tmp_path)), (1, str(tmp_path)), (1, "")])
    assert first[0] != second[0] and first[1] == second[1] != uncached[1]
    assert os.stat(tmp_path / "variances").st_mode & 0o077 == 0
