"""Large maps and leave-one-out, against dense solutions."""

import re

import dense_models
import exact
import maps
import numpy as np
import pandas as pd
import pytest
import test_models
from cluster import Cluster, Refused, refusal, wait_until
from regression import BOTH, PARAMETERS, draw, open_fit, sites


@pytest.fixture(scope="module")
def table():
    table = draw(4000)
    return table[np.hypot(table["x"] - 0.4, table["y"] - 0.5) > 0.2]


@pytest.fixture(scope="module")
def dense(table):
    return maps.Kriging(table, PARAMETERS, BOTH)


def agree(evaluation, found, expected):
    measured = maps.errors(evaluation, found, expected)
    assert maps.is_within_bounds(measured), measured
    assert measured["mean bound/largest sd"] < 0.01 and measured["variance bound/largest"] < 0.02, measured


@pytest.mark.parametrize("options", [{"method": "multiscale"}, {"method": "multiscale", "product": "far_field"}, {"method": "cholesky"}])
def test_a_map_and_leave_one_out_are_within_their_bounds(cluster, table, dense, options):
    fit, new = open_fit(cluster, table), sites(20_000, 2)
    evaluation, found = maps.run(cluster, fit, PARAMETERS, new, mean=BOTH, nodes=3, **options)
    assert len(found) == len(new) and evaluation["report"]["method"] == options["method"]
    agree(evaluation, found[::20], dense.predict(new[::20]))
    agree(*maps.run(cluster, fit, PARAMETERS, mean=BOTH, nodes=3, **options), dense.leave_one_out())


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_a_map_is_the_same_in_tiny_units(cluster, table, method):
    unit, new = 2.0**-160, sites(50, 2)
    tiny = PARAMETERS | {name: PARAMETERS[name] * unit**2 for name in ("variance", "nugget")}
    _, usual = maps.run(cluster, open_fit(cluster, table[:500]), PARAMETERS, new, method=method)
    _, found = maps.run(cluster, open_fit(cluster, table[:500].assign(value=table.value * unit)), tiny, new, method=method)
    assert np.allclose(found["mean"] / unit, usual["mean"], atol=1e-3)
    assert np.allclose(found["variance"] / unit**2, usual["variance"], rtol=0.01, atol=0)


@pytest.mark.parametrize("index", range(6))
def test_the_richer_models(cluster, index):
    rng, features = np.random.default_rng(index), (*test_models.MODELS[:5], test_models.FEATURES)[index]
    table, parameters, fields = test_models.draw(rng, features, ["plane", "region", "space"][index % 3], 3800)
    table, new, fields = test_models.observe(rng, table[:800], parameters), table[800:], fields | {"method": "multiscale"}
    fit, dense = open_fit(cluster, table), dense_models.Dense(table, parameters, new[::30])
    inverse, sill = np.linalg.inv(dense.sigma.astype(float)), float(dense.sigma.max())
    own_errors = np.full((2, 1), 1e-10) * [[sill**0.5], [sill]]
    evaluation, found = maps.run(cluster, fit, parameters, new, draws=200, **fields)
    agree(evaluation, found[::30], (dense.means.astype(float), dense.variances.astype(float), *own_errors))
    squares = found.filter(like="draw").sub(found["mean"], axis=0).pow(2).div(found["variance"] + 1e-8 * sill, axis=0)
    assert squares[found["variance"] > 1e-6 * sill].mean(axis=None) == pytest.approx(1, abs=0.1)
    values, variance = table["value"].to_numpy(), 1 / np.diag(inverse)
    agree(*maps.run(cluster, fit, parameters, **fields), (values - inverse @ values * variance, variance, *own_errors))


def test_listed_sites_are_answered_in_the_evaluation(cluster, table, dense):
    new = pd.concat([sites(40, 2), table[:5].drop(columns="value"), sites(5, 3).assign(x=30.0)])
    evaluation = cluster.evaluate(open_fit(cluster, table), PARAMETERS, mean=BOTH, method="multiscale", predict=new.to_dict("list"))
    assert evaluation["report"]["method"] == "multiscale" and "file" not in evaluation["prediction"]
    agree(evaluation, pd.DataFrame(evaluation["prediction"]), dense.predict(new))


@pytest.mark.parametrize("rows", [1, 2, 17])
def test_tiny_datasets_and_one_place_many_times(cluster, rows):
    table = draw(rows)
    fit, dense, new = open_fit(cluster, table), maps.Kriging(table, PARAMETERS), pd.concat([sites(1, 2)] * 1500)
    for method in "cholesky", "multiscale":
        agree(*maps.run(cluster, fit, PARAMETERS, method=method), dense.leave_one_out())
        for places in new[:1], new:
            agree(*maps.run(cluster, fit, PARAMETERS, places, draws=2, method=method), dense.predict(places))


def test_a_site_that_alone_fixes_a_coefficient_cannot_be_left_out(cluster):
    table = draw(200).assign(alone=np.arange(200) == 7).astype(float)
    evaluation, found = maps.run(cluster, open_fit(cluster, table), PARAMETERS, mean={"covariates": ["alone"]})
    assert list(np.flatnonzero(np.isinf(found["variance"]))) == [7] and not evaluation["prediction"].get("warnings")


def lone_row(cluster, table, covariates, parameters=PARAMETERS, **way):
    """Leave-one-out, and the exact mean and variance of row 0."""
    sites, terms = table[["x", "y"]].to_numpy(), np.column_stack([np.ones(len(table)), table[covariates]])
    values, noise = table.value.to_numpy(), table.noise.to_numpy()
    dropped = exact.Solution(sites[1:], False, values[1:], parameters, terms[1:], False, sites[:1], terms[:1], noise[1:])
    evaluation, found = maps.run(cluster, open_fit(cluster, table), parameters, mean={"covariates": covariates}, noise="noise", **way)
    return evaluation["prediction"], found.iloc[0], dropped.means[0], dropped.variances[0] + parameters["nugget"] + noise[0]


def one_sound_row_in_a_level(huge, stations=200):
    """The level has row 0, and ten rows that are flagged."""
    rows, table = np.arange(200), draw(200)
    table[["x", "y"]] = table[["x", "y"]].to_numpy()[rows % stations]
    noise = np.where((0 < rows) & (rows <= 10), huge * rows, 0.01)
    return table.assign(level=(rows <= 10) * 1.0, noise=noise, value=table.value + np.sqrt(noise) * np.sin(rows))


@pytest.mark.parametrize("huge, stations, method", [(1e12, 200, "multiscale"), (1e16, 200, "multiscale"), (1e16, 200, "cholesky"), (1e16, 50, "cholesky"), (1e20, 200, "cholesky")])
def test_a_row_that_all_but_alone_fixes_a_coefficient_has_its_variance(cluster, huge, stations, method):
    bounds, found, mean, variance = lone_row(cluster, one_sound_row_in_a_level(huge, stations), ["x", "level"], method=method)
    assert 0 <= found["variance"] - variance <= min(bounds["variance_error_bound"], 0.01 * variance)
    assert abs(found["mean"] - mean) <= min(bounds["mean_error_bound"], 1e-3 * np.sqrt(variance))
    assert not bounds.get("warnings")


def test_that_is_the_variance_at_its_site_once_it_is_dropped(cluster):
    rows = np.arange(200)
    table = draw(200).assign(level=(rows <= 10) * 1.0, noise=((0 < rows) & (rows <= 10)) * 1e16)
    way = {"mean": {"covariates": ["level"]}, "noise": "noise"}
    dropped = cluster.evaluate(open_fit(cluster, table[1:]), PARAMETERS, predict=table[["x", "y", "level"]][:1].to_dict("list"), **way)
    assert dropped["prediction"]["variance"] == pytest.approx([1e15], rel=0.01)
    evaluation, found = maps.run(cluster, open_fit(cluster, table), PARAMETERS, **way)
    assert found["variance"][0] == pytest.approx(1e15, rel=0.02) and not evaluation["prediction"].get("warnings")


def test_so_have_two_such_rows(cluster):
    table = one_sound_row_in_a_level(1e14)
    table = pd.concat([table[:11], table[:11].assign(x=table.x[:11] / 2, level=0.0, other=1.0), table[11:]], ignore_index=True).fillna(0)
    for first in table, pd.concat([table[11:], table[:11]]):
        bounds, found, mean, variance = lone_row(cluster, first, ["level", "other", "x"])
        assert found["variance"] == pytest.approx(variance, rel=1e-4) and abs(found["mean"] - mean) < 1e-3 * np.sqrt(variance)


@pytest.mark.parametrize("rows", [80_000, 120_000])
def test_a_stored_dataset_has_such_variances_too(tmp_path, rows):
    rng, flagged = np.random.default_rng(0), np.arange(1, 11) * 7_001
    table = pd.DataFrame(rng.random((80_000, 2))[np.arange(rows) % 80_000], columns=["x", "y"])
    table = table.assign(level=0.0, noise=1.0)
    table.loc[[7, *flagged], "level"], table.loc[flagged, "noise"] = 1.0, 1e14 * np.arange(1, 11)
    table["value"] = np.sqrt(table.noise) * rng.normal(size=rows) + 1e5 * (table.index == 7)
    point = {"variance": 1, "range": 0.002, "smoothness": 0.5, "nugget": 1}
    with Cluster(3, tmp_path, threads=1) as cluster:
        evaluation, found = maps.run(cluster, open_fit(cluster, table), point, mean={"covariates": ["level"]}, noise="noise")
    weights = 1 / table.noise[flagged]
    assert found["variance"][7] == pytest.approx(1 / weights.sum(), rel=1e-3)
    assert found["mean"][7] == pytest.approx(np.average(table.value[flagged], weights=weights), abs=10)
    assert not evaluation["prediction"].get("warnings")


def lone_row_in_a_large_design(cluster):
    """Its rows times the square of its terms are just over 2e8. The variance is that of the flagged rows' weighted mean, to 1e-12."""
    rows, rng = np.arange(20_000), np.random.default_rng(0)
    covariates = pd.DataFrame(rng.integers(10, size=(len(rows), 99))).add_prefix("c").assign(level=(rows <= 10) * 1.0)
    table = draw(20).iloc[rows % 20].reset_index(drop=True).join(covariates)
    table = table.assign(noise=np.where((0 < rows) & (rows <= 10), 1e16 * rows, 0.01), value=table.value + rng.normal(size=len(rows)))
    evaluation, found = maps.run(cluster, open_fit(cluster, table), PARAMETERS, mean={"covariates": list(covariates)}, noise="noise")
    return evaluation["prediction"], found.iloc[0], None, 1 / (1 / table.noise[1:11]).sum()


@pytest.fixture(scope="module", params=["noise", "covariate", "a row without noise", "a large design"])
def beyond_reach(cluster, request):
    if request.param == "a large design":
        return lone_row_in_a_large_design(cluster)
    if request.param == "a row without noise":
        table = one_sound_row_in_a_level(1e16)
        return lone_row(cluster, table.assign(noise=table.noise.mask(table.index == 50, 0)), ["level"], PARAMETERS | {"nugget": 0})
    far_out = draw(200).assign(noise=0.01, level=np.r_[1e7, np.sin(np.arange(199))])
    return lone_row(cluster, one_sound_row_in_a_level(1e30) if request.param == "noise" else far_out, ["level"])


def test_every_finite_variance_is_given(beyond_reach):
    bounds, found, mean, variance = beyond_reach
    assert found["variance"] == pytest.approx(variance, rel=0.01) and not bounds.get("warnings")
    if mean is not None:
        assert 0 <= found["variance"] - variance <= bounds["variance_error_bound"]
        assert abs(found["mean"] - mean) <= min(bounds["mean_error_bound"], 1e-3 * np.sqrt(variance))


def test_so_it_is_in_a_stored_dataset(tmp_path):
    table = pd.DataFrame(np.random.default_rng(0).random((80_000, 4)), columns=["x", "y", "value", "height"])
    table.loc[7, "height"] = 1e9
    point, mean = {"variance": 1, "range": 0.002, "smoothness": 0.5, "nugget": 1}, {"covariates": ["height"]}
    with Cluster(1, tmp_path, threads=4) as cluster:
        evaluation, found = maps.run(cluster, open_fit(cluster, table), point, mean=mean)
        _, right = maps.run(cluster, open_fit(cluster, table.drop(7)), point, table.loc[[7], ["x", "y", "height"]], mean=mean)
        lone, _ = maps.run(cluster, open_fit(cluster, table.assign(height=(table.index == 7) * 1)), point, mean=mean)
    assert found["variance"][7] == pytest.approx(right["variance"][0], rel=0.01) and not evaluation["prediction"].get("warnings")
    assert any(it.startswith("1 of 80000 rows have no prediction") for it in lone["prediction"].get("warnings", []))


def test_draws_and_leave_one_out_do_without_a_loglik_that_rounding_has_spoilt(cluster):
    rng, point = np.random.default_rng(0), {"variance": 1, "range": 1, "smoothness": 2.5, "nugget": 1e-10}
    table = pd.DataFrame(rng.random((300, 2)), columns=["x", "y"]).eval("value = sin(3 * x) + y ** 2")
    new, fit = pd.DataFrame(rng.random((40, 2)), columns=["x", "y"]), open_fit(cluster, table)
    sites, values, ones = table[["x", "y"]].to_numpy(), table.value.to_numpy(), np.ones((300, 1))
    at_new = exact.Solution(sites, False, values, point, ones, False, new.to_numpy(), ones[:40])
    dropped = exact.Solution(sites[1:], False, values[1:], point, ones[1:], False, sites[:1], ones[:1])
    drawn, left_out = maps.run(cluster, fit, point, new, mean={}, draws=10_000, seed=1), maps.run(cluster, fit, point, mean={})
    for (evaluation, found), right, nugget in (drawn, at_new, 0), (left_out, dropped, point["nugget"]):
        assert evaluation["state"] == "saved" and not {"loglik", "error_bound", "logdet", "quadratic"} & set(evaluation), evaluation
        bounds, found = evaluation["prediction"], found[: len(right.means)]
        excess = found["variance"].to_numpy() - right.variances - nugget
        assert abs(found["mean"].to_numpy() - right.means).max() <= bounds["mean_error_bound"]
        assert 0 <= excess.min() and excess.max() <= bounds["variance_error_bound"]
    spreads = drawn[1].filter(like="draw").std(axis=1).to_numpy() / np.sqrt(at_new.variances)
    assert abs(spreads - 1).max() < 0.035 and abs(spreads.mean() - 1) < 0.005


def test_a_result_is_its_owners_and_comes_in_pieces(cluster):
    evaluation, _ = maps.run(cluster, open_fit(cluster, draw(200)), PARAMETERS, sites(50, 2))
    file = evaluation["prediction"]["file"]
    path = f"/v1/datasets/{file}/content"
    whole = cluster.request("GET", path)
    assert "".join(cluster.request("GET", f"{path}?from={at}&bytes=700", node=1) for at in range(0, 4200, 700)) == whole
    (stored,) = (it for it in cluster.request("GET", "/v1/datasets")["datasets"] if it["id"] == file)
    assert stored["copies"] >= 2 and stored["bytes"] == len(whole)

    token = cluster.request("POST", "/v1/tokens", {"name": "stranger"})["token"]
    assert refusal(cluster.request, "GET", path, token=token).status == 404
    own = cluster.request("POST", "/v1/datasets", draw(20).to_csv(index=False).encode(), token=token)["id"]
    fit = cluster.request("POST", "/v1/fits", {"dataset": own}, token=token)["id"]
    request = {"parameters": PARAMETERS, "predict_at": cluster.upload(draw(30).to_csv(index=False))}
    assert refusal(cluster.request, "POST", f"/v1/fits/{fit}/evaluations", request, token=token).status == 404

    # A result counts against the quota of datasets.
    cluster.request("POST", "/v1/quotas", {"name": "stranger", "datasets": 1})
    error = refusal(cluster.request, "POST", f"/v1/fits/{fit}/evaluations", {"parameters": PARAMETERS, "leave_one_out": True}, token=token)
    assert "quota" in error.message and not error.retryable


def test_bad_requests_are_refused(cluster):
    fit = open_fit(cluster, draw(20))
    for fields in {"predict_at": "first"}, {"draws": 1}, {"draws": 10**9, "predict": {"x": [0], "y": [0]}}, {"leave_one_out": True, "predict": {"x": [0], "y": [0]}}:
        with pytest.raises(Refused, match="400 invalid_input"):
            cluster.submit(fit, PARAMETERS, **fields)
    evaluation, _ = maps.run(cluster, fit, PARAMETERS, sites(5, 2).drop(columns="height"), mean=BOTH)
    assert evaluation["error"]["code"] == "invalid_input" and "`height`" in evaluation["error"]["message"]


@pytest.mark.parametrize("lost", [0, 2])
def test_a_node_lost_while_mapping_changes_nothing(tmp_path, table, dense, lost):
    """The gang's first node is the one that collects the map."""
    new = sites(150_000, 2)
    with Cluster(3, tmp_path) as cluster:
        fit, at = open_fit(cluster, table), cluster.upload(new.assign(value=0).to_csv(index=False))
        request = {"mean": BOTH, "predict_at": at, "nodes": 3, "method": "multiscale"}
        cluster.submit(fit, PARAMETERS, **request)

        def gang_that_maps():
            evaluation = cluster.request("GET", f"/v1/fits/{fit}/evaluations/0")
            return evaluation.get("progress", 0) > 0.05 and evaluation["gang"]

        victim = cluster.urls.index(wait_until(gang_that_maps, "the factor", 300)[lost])
        cluster.kill(victim)
        evaluation = cluster.result(fit, 0, node=(victim + 1) % 3)
        assert (evaluation["state"], evaluation["report"]["nodes_lost"]) == ("saved", 1)
        agree(evaluation, maps.rows(cluster, evaluation, (victim + 1) % 3)[::150], dense.predict(new[::150]))
