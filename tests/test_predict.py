"""Kriging, against the exact values and scikit-learn."""

import json

import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, Refused, as_flags, cholla, printed, wait_until
from PIL import Image
from regression import BOTH, PARAMETERS, Dense, draw, open_fit, sites
from sklearn.gaussian_process import GaussianProcessRegressor, kernels


@pytest.fixture(scope="module")
def table():
    return draw(1500)


def krige(cluster, table, new, parameters=PARAMETERS, **options):
    found = cluster.evaluate(open_fit(cluster, table), parameters, predict=new.to_dict("list"), **options)
    assert found["state"] == "saved", found
    return found


def agree(found, mean, variance, sill=PARAMETERS["variance"], own_error=0):
    """`own_error` is the relative error of `mean`, where that is not exact."""
    errors = np.abs(found["mean"] - mean).max(), np.abs(found["variance"] - variance).max()
    print("errors %.1e %.1e" % errors, "bounds %.1e %.1e" % (found["mean_error_bound"], found["variance_error_bound"]))
    assert errors[0] <= found["mean_error_bound"] + own_error * np.abs(mean).max()
    assert errors[1] <= found["variance_error_bound"]
    assert found["mean_error_bound"] < 1e-5 * np.sqrt(sill) and found["variance_error_bound"] < 2e-4 * sill


@pytest.mark.parametrize("options", [{"tile": 64, "nodes": 3}, {"precision": "double"}])
@pytest.mark.parametrize("mean", [{}, BOTH])
def test_universal_kriging_matches(cluster, table, mean, options):
    new = pd.concat([sites(300, 2), table[:5].drop(columns="value"), sites(5, 3).assign(x=3.0)])
    agree(krige(cluster, table, new, mean=mean, **options)["prediction"], *Dense(table, PARAMETERS, mean).predict(new))


def test_simple_kriging_matches_scikit_learn(cluster, table):
    table, new = table.assign(value=table["value"] - 373), sites(200, 2)
    nu = PARAMETERS["smoothness"]
    kernel = PARAMETERS["variance"] * kernels.Matern(PARAMETERS["range"] * np.sqrt(2 * nu), nu=nu)
    process = GaussianProcessRegressor(kernel, alpha=PARAMETERS["nugget"], optimizer=None)
    mean, error = process.fit(table[["x", "y"]], table["value"]).predict(new[["x", "y"]], return_std=True)
    found = krige(cluster, table, new)
    assert found["loglik"] == pytest.approx(process.log_marginal_likelihood_value_, rel=1e-8)
    agree(found["prediction"], mean, error**2, own_error=1e-12)


def test_on_the_sphere_and_in_space(cluster, table):
    def on_sphere(flat):
        return flat.assign(lon=170 + 20 * flat["x"], lat=60 + 20 * flat["y"]).drop(columns=["x", "y"])

    def in_space(flat):
        return flat.assign(z=flat["height"] / 3000)

    for place, parameters in (on_sphere, PARAMETERS | {"range": 150}), (in_space, PARAMETERS):
        data, new = place(table[:600]), place(sites(1, 2))
        agree(krige(cluster, data, new, parameters, mean=BOTH)["prediction"], *Dense(data, parameters, BOTH).predict(new))


def test_without_a_nugget_the_data_are_interpolated(cluster, table):
    parameters = PARAMETERS | {"smoothness": 0.5, "nugget": 0}
    found = krige(cluster, table, table[:50], parameters, mean={}, tile=64)["prediction"]
    agree(found, table["value"][:50].to_numpy(), np.zeros(50))
    assert min(found["variance"]) >= 0


def test_the_largest_request_is_taken_once(cluster):
    rng, names = np.random.default_rng(1), [f"c{index}" for index in range(24)]
    table, new = (part.assign(z=part["x"], **{name: rng.normal(size=len(part)) for name in names}) for part in (draw(300), sites(4096, 2)))
    fit, request = open_fit(cluster, table), {"mean": {"covariates": names}, "predict": new.to_dict("list")}
    assert [cluster.submit(fit, PARAMETERS, node, key="large", nodes=3, **request) for node in (0, 1)] == [0, 0]
    agree(cluster.result(fit, 0)["prediction"], *Dense(table, PARAMETERS, request["mean"]).predict(new))
    assert "prediction" not in cluster.request("GET", f"/v1/fits/{fit}/evaluations")["evaluations"][0]
    request["predict"]["x"][0] = 0.5
    with pytest.raises(Refused, match="409"):
        cluster.submit(fit, PARAMETERS, key="large", nodes=3, **request)


def test_bad_sites_are_refused(cluster):
    fit = open_fit(cluster, draw(20))
    for new in {}, {"x": [], "y": []}, {"x": [0] * 4097, "y": [0] * 4097}, {"x": [None], "y": [0]}:
        with pytest.raises(Refused, match="400 invalid_input"):
            cluster.submit(fit, PARAMETERS, predict=new)
    for new, name in [
        ({"x": [0], "y": [0]}, "height"),
        ({"x": [0, 1], "y": [0], "height": [0, 0]}, "y"),
        ({"lon": [0], "lat": [0], "height": [0]}, "x"),
        ({"x": [1e200], "y": [0], "height": [0]}, "x"),
    ]:
        error = cluster.evaluate(fit, PARAMETERS, mean={"covariates": ["height"]}, predict=new)["error"]
        assert error["code"] == "invalid_input" and f"`{name}`" in error["message"]


def test_a_column_that_is_given_twice_is_refused(cluster):
    path = f"/v1/fits/{open_fit(cluster, draw(20))}/evaluations"
    body = json.dumps({"parameters": PARAMETERS, "predict": {"x": [0.1], "y": [0.2], "again": [0.9]}})
    with pytest.raises(Refused, match="400 invalid_input.*`x` is given twice"):
        cluster.request("POST", path, body.replace("again", "x").encode())
    assert cluster.request("POST", path, {"parameters": PARAMETERS, "predict": None})["seq"] == 0


def test_a_node_lost_while_kriging_changes_nothing(tmp_path):
    table, new = draw(3000), sites(4096, 2)
    with Cluster(4, tmp_path) as cluster:
        fit = open_fit(cluster, table)
        request = {"mean": BOTH, "predict": new.to_dict("list"), "nodes": 4, "tile": 32}
        cluster.submit(fit, PARAMETERS, **request)

        def is_kriging():
            evaluation = cluster.request("GET", f"/v1/fits/{fit}/evaluations/0")
            return evaluation["state"] == "saved" or evaluation.get("progress", 0) > 0.25

        wait_until(is_kriging, "the factor", 300)
        cluster.kill(3)
        found = cluster.result(fit, 0)
    assert (found["state"], found["report"]["nodes_lost"]) == ("saved", 1)
    agree(found["prediction"], *Dense(table, PARAMETERS, BOTH).predict(new))


def command(*arguments):
    return printed(*arguments, "--threads", 2)


def test_from_a_fit_to_a_map(tmp_path):
    table, (data, saved, out, picture) = draw(400), (tmp_path / name for name in ("data.csv", "fit.json", "out.csv", "map.png"))
    table.to_csv(data, index=False)
    fit = command("fit", data, "--covariates", "x", "--no-standard-errors")
    saved.write_text(json.dumps(fit))
    summary = command("predict", data, "--fit", saved, "--grid", "100x90", "--bounds", "-0.2,1,0,1", "--out", out, "--map", picture)
    grid = pd.read_csv(out)
    assert list(grid) == ["x", "y", "mean", "variance"] and len(grid) == summary["sites"] == 9000
    assert grid["x"][:100].to_numpy() == pytest.approx(np.linspace(-0.2, 1, 100))
    expected = Dense(table, fit["parameters"], {"covariates": ["x"]}).predict(grid[["x", "y"]])
    agree(summary | {name: grid[name].to_numpy() for name in ("mean", "variance")}, *expected)
    assert len(Image.open(picture).getcolors(1 << 20)) > 200


def test_the_command_at_listed_sites(tmp_path):
    table, new = draw(200), sites(30, 2)
    table.to_csv(tmp_path / "data.csv", index=False)
    new.to_csv(tmp_path / "new.csv", index=False)
    arguments = ["predict", tmp_path / "data.csv", "--covariates", "height,year", *as_flags(PARAMETERS)]
    found = command(*arguments, "--at", tmp_path / "new.csv")
    agree(found["prediction"], *Dense(table, PARAMETERS, BOTH).predict(new))
    done = cholla(*arguments, "--grid", 10)
    assert done.returncode == 1 and "a grid has no values of `height`" in done.stderr
