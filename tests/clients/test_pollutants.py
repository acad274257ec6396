"""Two pollutants through the shell and Python. `test_network` holds their model against dense algebra."""

import json

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import cholla as shell
from cluster import printed
from dense_network import Network
from scipy.spatial.distance import cdist

# The second pollutant's, in the first one's.
UNIT = 1e4


@pytest.fixture(scope="module")
def tables():
    """`pm` is measured at 60 sites, and `no2` at 300, of which 50 have both. They have a correlation of 0.9."""
    rng = np.random.default_rng(1)
    sites = pd.DataFrame(rng.uniform(0, 400, (610, 2)), columns=["x", "y"])
    shared, own = (np.linalg.cholesky(np.exp(-cdist(sites, sites) / 60)) @ rng.standard_normal((610, 2))).T
    sites["height"] = rng.random(610)
    sites["truth"] = 20 + sites.height + 0.9 * shared + 0.19**0.5 * own
    sites["pm"] = (sites.truth + rng.normal(0, 0.2, 610))[:60]
    sites["no2"] = UNIT * (9 - sites.height + shared + rng.normal(0, 0.2, 610))[10:]
    return sites[:310], sites[310:][["x", "y", "height", "truth"]]


@pytest.fixture(scope="module")
def fit(tables, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pollutants")
    for name, table in zip(["data.csv", "new.csv"], tables, strict=True):
        table.to_csv(folder / name, index=False)
    model = ["--value", "pm,no2", "--covariates", "height", "--fix", "smoothness=0.5"]
    found = printed("fit", folder / "data.csv", *model)
    (folder / "fit.json").write_text(json.dumps(found))
    return folder, found


def predicted(folder, *options):
    places = ["--at", folder / "new.csv", "--out", folder / "map.csv", *options]
    printed("predict", folder / "data.csv", "--fit", folder / "fit.json", *places)
    return pd.read_csv(folder / "map.csv")


def test_the_fit_is_the_dense_maximum(tables, fit):
    data, found = tables[0], fit[1]
    rows = pd.concat([data.assign(value=data.pm, kind=1), data.assign(value=data.no2, kind=2)]).dropna(subset="value")
    terms = [np.ones(len(rows)), rows.height, rows.kind - 1, (rows.kind - 1) * rows.height]
    assert found["coefficients"]["names"] == ["intercept", "height", "pollutant=no2", "height:pollutant=no2"]
    residuals = rows.value - found["coefficients"]["estimates"] @ np.array(terms)
    dense = Network(rows.assign(value=residuals, time=0), found["parameters"])
    assert found["converged"] and found["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)
    free = [list(found["parameters"]).index(name) for name in found["uncertainty"]["names"]]
    gradient, information = dense.score()
    assert gradient[free] @ np.linalg.solve(information[np.ix_(free, free)], gradient[free]) < 0.02


def test_the_other_pollutant_sharpens_a_map_whose_intervals_cover(tables, fit, connection):
    data, new = tables
    found = predicted(fit[0])
    errors = found["mean"] - new.truth.to_numpy()
    assert np.mean(errors**2 < 1.96**2 * found.variance) > 0.88
    alone = cholla.Model(data[:60], "pm", covariates=["height"], cluster=connection).fit(
        fixed={"smoothness": 0.5, "nugget": 0.04}
    )
    assert np.mean(errors**2) < 0.8 * np.mean((alone.predict(new).mean - new.truth) ** 2)


def test_python_agrees_with_the_shell_on_either_pollutant(tables, fit, connection):
    (data, new), (folder, found) = tables, fit
    own = cholla.Model(data, ["pm", "no2"], covariates=["height"], cluster=connection).fit(fixed=found["parameters"])
    assert own.loglik == pytest.approx(found["loglik"], rel=1e-8)
    for name in "pm", "no2":
        ours, theirs = own.predict(new.assign(pollutant=name)), predicted(folder, "--set", f"pollutant={name}")
        assert np.c_[ours.mean, ours.variance] == pytest.approx(theirs[["mean", "variance"]].to_numpy(), rel=1e-6)


@pytest.mark.parametrize("name", ["data.csv", "data.parquet"])
def test_python_takes_a_path(tables, fit, connection, name):
    (folder, found), data = fit, tables[0]
    data.to_parquet(folder / "data.parquet")
    model = cholla.Model(folder / name, ["pm", "no2"], covariates=["height"], cluster=connection)
    assert model.loglik(found["parameters"]) == pytest.approx(found["loglik"], rel=1e-8)


def test_a_mark_that_the_file_leaves_open_is_refused(connection, tmp_path):
    (tmp_path / "data.csv").write_text("x;y;a;b\n512.345;1;1,5;2\n513.125;2;2,5;3\n514.500;3;;1\n")
    with pytest.raises(cholla.InvalidInput, match="between thousands"):
        cholla.Model(tmp_path / "data.csv", ["a", "b"], cluster=connection)
    model = cholla.Model(tmp_path / "data.csv", ["a", "b"], reading={"decimal": "comma"}, cluster=connection)
    assert model.n == 5 and model.grid(2).x.max() == 514500


def test_the_shell_scores_the_first_pollutant(fit):
    for folds in [], ["--folds", "3"]:
        scores = printed("validate", fit[0] / "data.csv", "--fit", fit[0] / "fit.json", *folds)
        assert scores["sites"] == 60 and scores["rmse"] < 0.7


def test_what_is_not_two_pollutants_is_refused(fit):
    for options, remedy in [
        (["--value", "pm,no2,truth"], "or those of two pollutants"),
        (["--value", "pm,no2", "--covariates", "no2"], "`no2`"),
        (["--value", "pm,no2", "--noise", "height"], "no known `noise`"),
        (["--value", "truth", "--covariance", "bivariate"], "--value A,B"),
    ]:
        assert remedy in shell("fit", fit[0] / "data.csv", *options).stderr
