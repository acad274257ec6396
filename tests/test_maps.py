"""Large maps and leave-one-out, against dense solutions."""

import dense_models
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


@pytest.fixture
def one_sound_row_in_a_level(cluster):
    """Leave-one-out where a level has row 0 and ten rows that are flagged, and row 0's variance when it is dropped."""
    rows = np.arange(200)
    table = draw(200).assign(level=(rows <= 10) * 1.0, noise=((0 < rows) & (rows <= 10)) * 1e16)
    way = {"mean": {"covariates": ["level"]}, "noise": "noise"}
    dropped = cluster.evaluate(open_fit(cluster, table[1:]), PARAMETERS, predict=table[["x", "y", "level"]][:1].to_dict("list"), **way)
    assert dropped["prediction"]["variance"] == pytest.approx([1e15], rel=0.01)
    return maps.run(cluster, open_fit(cluster, table), PARAMETERS, **way)


def test_an_infinite_variance_in_place_of_a_huge_one_is_announced(one_sound_row_in_a_level):
    evaluation, found = one_sound_row_in_a_level
    is_announced = any("1 of 200 rows have no prediction" in it for it in evaluation["prediction"].get("warnings", []))
    assert is_announced == np.isinf(found["variance"][0])


@pytest.mark.xfail(strict=True, reason="journal/bug-huge-variance-left-out.md")
def test_a_row_that_all_but_alone_fixes_a_coefficient_has_its_variance(one_sound_row_in_a_level):
    assert one_sound_row_in_a_level[1]["variance"][0] == pytest.approx(1e15, rel=0.02)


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
