"""`network` through Python and the shell, which must agree with dense algebra and so with each other."""

import json

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import cholla as shell
from cluster import printed
from dense_network import Network
from test_network import MEAN, case

# In rising order, which is not that of their first rows.
KINDS = np.array(["cheap", "old", "reference"])


@pytest.fixture(scope="module")
def panel():
    dense, new, _ = case({"kinds"}, MEAN, sites=14, times=12)
    return dense, dense.data.assign(kind=KINDS[dense.data.kind - 1]), new.drop(columns="kind")


def by_folds(dense, folds):
    """Each measurement's mean and variance, from the other folds."""
    return np.column_stack(dense.leave_out(np.asarray(folds)))


def test_python_gives_each_kind_its_nugget_also_in_folds_that_lack_one(connection, panel, tmp_path):
    dense, data, new = panel
    model = cholla.Model(data, "value ~ height", covariance="network", nugget_by="kind", cluster=connection)
    assert model.nugget_levels == list(KINDS) and list(model.covariance.names) == list(dense.parameters)
    assert model.loglik(list(dense.parameters.values())) == pytest.approx(dense.loglik(), rel=1e-8)
    fit = model.fit(fixed=dense.parameters)
    assert "'cheap', 'old', 'reference'" in str(fit.summary())
    fit.save(tmp_path / "fit")
    assert cholla.load(tmp_path / "fit", cluster=connection).predict(new).mean == pytest.approx(
        dense.krige(new)[0], rel=1e-8
    )
    rows = fit.validate(groups="kind").rows
    assert rows[["mean", "variance"]].to_numpy() == pytest.approx(by_folds(dense, data.kind), rel=1e-6)


def test_the_shell_keeps_the_levels_of_a_fit_for_data_that_lacks_one(panel, tmp_path):
    dense, data, _ = panel
    data.to_csv(tmp_path / "all.csv", index=False)
    fixed = ",".join(f"{name}={value}" for name, value in dense.parameters.items())
    asked = ["fit", tmp_path / "all.csv", "--covariance", "network", "--covariates", "height", "--nugget-by", "kind"]
    assert 'nugget3 for "reference"' in shell(*asked, "--fix", fixed).stdout
    fit = printed(*asked, "--fix", fixed)
    assert fit["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)
    (tmp_path / "fit.json").write_text(json.dumps(fit))
    data[data.kind != "cheap"].to_csv(tmp_path / "some.csv", index=False)
    found = printed("loglik", tmp_path / "some.csv", "--fit", tmp_path / "fit.json")
    some = Network(dense.data[dense.data.kind > 1], dense.parameters, MEAN)
    assert found["loglik"] == pytest.approx(some.loglik(), rel=1e-8)
    outputs = ["--out", tmp_path / "rows.csv", "--sheet", tmp_path / "sheet.png"]
    printed("validate", tmp_path / "all.csv", "--fit", tmp_path / "fit.json", "--group", "kind", *outputs)
    rows = pd.read_csv(tmp_path / "rows.csv")
    assert rows[["mean", "variance"]].to_numpy() == pytest.approx(by_folds(dense, data.kind), rel=1e-6)


def test_the_shell_simulates_a_panel(panel, tmp_path):
    (dense, data, _), count = panel, 3000
    data.to_csv(tmp_path / "all.csv", index=False)
    given = ",".join(f"{name}={value}" for name, value in dense.parameters.items())
    model = ["--covariance", "network", "--with", given]
    drawn = shell(
        "simulate", "--like", tmp_path / "all.csv", *model, "--nugget-by", "kind", "--draws", count, "--seed", 1
    )
    white = np.linalg.solve(np.linalg.cholesky(dense.sigma), np.loadtxt(drawn.stdout.splitlines()[1:], delimiter=","))
    assert abs(np.linalg.svd(white, compute_uv=False) - np.sqrt(count)).max() < np.sqrt(len(white)) + 6
    assert "--like" in shell("simulate", "--sites", 10, *model).stderr
