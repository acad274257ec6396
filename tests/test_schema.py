"""A model's columns, centre, step and labels are resolved once. Row order, folds and new sites do not change them."""

import json

import numpy as np
import pandas as pd
import pytest
from cluster import cholla, printed, refusal
from dense_models import Dense

PLAIN = {"variance": 1.0, "range": 30.0, "smoothness": 0.5, "nugget": 0.01}
OBLONG = PLAIN | {"range": 300.0, "ratio": 0.3, "angle": 30.0}


def listed(parameters):
    return ",".join(f"{name}={value!r}" for name, value in parameters.items())


def grid(lons, lats):
    lon, lat = (axis.ravel() for axis in np.meshgrid(lons, lats))
    return pd.DataFrame({"lon": lon, "lat": lat, "value": np.random.default_rng(0).normal(size=len(lon))})


def open_on(cluster, table, **fields):
    return cluster.new_fit(cluster.upload(table.to_csv(index=False)), **fields)


@pytest.fixture
def shell(cluster, tmp_path):
    """Runs a command on a table, on the module's cluster."""

    def run(command, table, *flags):
        table.to_csv(tmp_path / "data.csv", index=False)
        return printed(command, tmp_path / "data.csv", *flags, "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})

    return run


def stations(rng, **columns):
    """Three replicates of 60 stations. Their extent is just below a power of two."""
    sites = np.r_[rng.random((59, 2)) * [4000, 4500], [[4000, 4500]]].repeat(3, axis=0)
    return pd.DataFrame({"x": sites[:, 0], "y": sites[:, 1], "day": np.arange(180) % 3, "value": rng.normal(size=180), **columns})


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
@pytest.mark.parametrize("axis, further", [("x", {}), ("x", {"ratio": 0.5, "angle": 20.0}), ("z", {}), ("time", {"time_range": 30.0})])
def test_new_sites_do_not_change_each_other(cluster, method, axis, further):
    rng, parameters = np.random.default_rng(1), PLAIN | further
    table = stations(rng, **({} if axis == "x" else {axis: 50 * rng.random(180)}))
    near, fit = table[:6].assign(x=table.x[:6] + 1), open_on(cluster, table)
    covariance = "anisotropic" if "ratio" in further else "spacetime" if further else None
    # Whatever power of two the step between replicates is, some of these would land on another replicate's rows.
    for shifts in [100.0], [sign * 2.0**power for power in range(12, 20) for sign in (1, -1)], [1e45]:
        far = pd.concat([table[-3:].assign(**{axis: table[axis][-3:] + shift}) for shift in shifts])
        new = pd.concat([near, far])
        answer = cluster.evaluate(fit, parameters, covariance=covariance, replicate="day", method=method, predict=new.to_dict("list"))
        found, dense = answer["prediction"], Dense(table, parameters, new if shifts != [1e45] else near)
        for part, expected, unrelated in ("mean", dense.means, 0), ("variance", dense.variances, 1):
            expected = np.r_[expected, [unrelated] * (len(new) - len(expected))]
            assert abs(found[part] - expected).max() <= found[f"{part}_error_bound"] + 1e-13 < 1e-2


def test_draws_long_after_the_data_keep_their_replicates(cluster, shell, tmp_path):
    table, parameters = stations(np.random.default_rng(2), time=0.0), PLAIN | {"time_range": 1.0}
    new = pd.DataFrame({"x": 0, "y": 0, "day": [0, 0, 1], "time": [1e6, 1e6 + 0.1, 1e6]})
    new.to_csv(tmp_path / "new.csv", index=False)
    flags = ["--covariance", "spacetime", "--with", listed(parameters), "--replicate", "day", "--no-intercept"]
    found = shell("predict", table, *flags, "--at", tmp_path / "new.csv", "--draws", 2000, "--seed", 1)["prediction"]
    correlations = np.corrcoef(np.array([found[f"draw{draw}"] for draw in range(1, 2001)]).T)
    assert correlations[0, 1:] == pytest.approx([np.exp(-0.1), 0], abs=0.1)

    unbroken = {"x": [0] * 400, "y": [0] * 400, "day": [0] * 400, "time": list(range(0, 4000, 10))}
    answer = cluster.evaluate(open_on(cluster, table), parameters, covariance="spacetime", replicate="day", predict=unbroken, draws=2)
    assert "joint draws cannot span" in answer["error"]["message"]


def test_the_centre_does_not_depend_on_the_order_of_the_rows(cluster):
    """The mean longitude is 7.5, half way between two whole degrees."""
    table = grid(np.arange(5, 10.1, 0.5), np.arange(47, 55.1, 0.5))
    fits = [open_on(cluster, table.sample(frac=1, random_state=seed)) for seed in range(12)]
    logliks = [cluster.evaluate(fit, OBLONG, covariance="anisotropic")["loglik"] for fit in fits]
    assert logliks == pytest.approx([logliks[0]] * 12, rel=2e-8)
    at = lambda centre: cluster.evaluate(fits[0], OBLONG, covariance="anisotropic", centre=centre)["loglik"]
    assert at([8, 51]) == logliks[0] != pytest.approx(at([7, 51]), rel=1e-6)


def test_a_global_grid_needs_a_centre(cluster, shell, tmp_path):
    table = grid(np.arange(-170, 180, 20), np.arange(-80, 90, 20)).assign(time=1)
    fit = open_on(cluster, table)
    assert "no centre" in cluster.evaluate(fit, OBLONG, covariance="anisotropic")["error"]["message"]
    assert "no centre" in refusal(open_on, cluster, table, optimize={"covariance": "anisotropic"}).message
    assert cluster.evaluate(fit, PLAIN | {"time_range": 1}, covariance="spacetime")["state"] == "saved"
    flags = ["--covariance", "anisotropic", "--with", listed(OBLONG)]
    given = cluster.evaluate(fit, OBLONG, covariance="anisotropic", centre=[-10, 50])
    assert shell("loglik", table, *flags, "--centre", "-10,50")["loglik"] == pytest.approx(given["loglik"], rel=2e-8)
    assert "--centre LON,LAT" in cholla("loglik", tmp_path / "data.csv", *flags).stderr
    assert "only an anisotropic" in cluster.evaluate(fit, PLAIN, centre=[0, 0])["error"]["message"]
    assert "latitude from" in refusal(cluster.submit, fit, OBLONG, covariance="anisotropic", centre=[0, 91]).message


def held_out(sigma, values, folds):
    means = np.empty(len(values))
    for fold in set(folds):
        held = np.asarray(folds == fold)
        means[held] = sigma[held][:, ~held] @ np.linalg.solve(sigma[~held][:, ~held], values[~held])
    return means


def test_folds_and_other_files_keep_the_centre_of_the_fit(shell, tmp_path):
    table = grid(np.arange(0, 25, 2), np.arange(45, 60, 2))
    table["side"] = table.lon // 9
    fit = shell("fit", table, "--covariance", "anisotropic", "--fix", listed(OBLONG), "--no-intercept")
    sigma = Dense(table, OBLONG).sigma.astype(float)
    # An earlier version saved neither the centre nor the coordinates.
    old = {name: value for name, value in fit.items() if name != "centre"} | {"data": {"coordinates": [], "lon_lat": [], "dropped": 0}}
    for saved in old, fit:
        (tmp_path / "fit.json").write_text(json.dumps(saved))
        shell("validate", table, "--fit", tmp_path / "fit.json", "--group", "side", "--out", tmp_path / "rows.csv")
        assert pd.read_csv(tmp_path / "rows.csv")["mean"].to_numpy() == pytest.approx(held_out(sigma, table.value, table.side), abs=1e-5)

    west = (table.side == 0).to_numpy()
    part, values = sigma[west][:, west], table.value[west]
    expected = -(np.linalg.slogdet(2 * np.pi * part)[1] + values @ np.linalg.solve(part, values)) / 2
    assert shell("loglik", table[west], "--fit", tmp_path / "fit.json")["loglik"] == pytest.approx(expected, rel=1e-8)
    assert fit["centre"] == [12, 52]


@pytest.mark.parametrize("first_label, group", [(0, "day"), (10**18, "part")], ids=["whole replicates", "serial numbers"])
def test_folds_keep_the_labels(shell, tmp_path, first_label, group):
    table = stations(np.random.default_rng(3), part=np.arange(180) % 4)
    sigma, flags = Dense(table, PLAIN).sigma.astype(float), ["--with", listed(PLAIN), "--no-intercept", "--replicate", "day"]
    shell("validate", table.assign(day=first_label + table.day), *flags, "--group", group, "--out", tmp_path / "rows.csv")
    assert pd.read_csv(tmp_path / "rows.csv")["mean"].to_numpy() == pytest.approx(held_out(sigma, table.value, table[group]), abs=1e-5)


def test_a_serial_number_is_not_taken_for_another(cluster):
    table = stations(np.random.default_rng(4))
    fit = open_on(cluster, table.assign(day=10**18 + table.day))
    answer = cluster.evaluate(fit, PLAIN, replicate="day", predict={"x": [0], "y": [0], "day": [10**18 + 1]})
    assert "too many digits" in answer["error"]["message"]


@pytest.mark.parametrize("role", ["--replicate", "--noise", "--noise-sd", "--covariates"])
def test_a_column_may_be_named_time(shell, role):
    rng = np.random.default_rng(5)
    table = stations(rng, hour=12 * rng.integers(2, size=180))
    flags = ["--covariance", "spacetime", "--time", "day", "--with", listed(PLAIN | {"time_range": 3}), role]
    expected = shell("loglik", table, *flags, "hour")["loglik"]
    assert shell("loglik", table.rename(columns={"hour": "time"}), *flags, "time")["loglik"] == expected


def test_a_fit_keeps_its_columns_however_it_is_fetched(cluster, shell, tmp_path):
    rng = np.random.default_rng(6)
    table = stations(rng, sd=rng.random(180))
    by_shell = shell("fit", table, "--fix", listed(PLAIN), "--replicate", "day", "--noise-sd", "sd")["id"]
    by_http = open_on(cluster, table, optimize={"fixed": PLAIN, "replicate": "day", "noise": "sd"})
    # A file with a further column `z` is still read in the plane.
    for fit, rows in (by_http, table), (by_shell, table.assign(z=100 * rng.random(180))):
        fetched = cluster.request("GET", f"/v1/fits/{fit}?wait=80")
        (tmp_path / "fit.json").write_text(json.dumps(fetched))
        assert shell("loglik", rows, "--fit", tmp_path / "fit.json")["loglik"] == pytest.approx(fetched["loglik"], rel=2e-8)
