"""Slopes through Python and the shell: their names, and what a saved fit keeps. `combinations` checks the numbers."""

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import cholla as shell
from cluster import printed
from dense_effects import Mixed
from test_effects import case

SLOPES = {"slopes": ["height", "cheap"], "knots": 0.4}
FIXED = {"range": 0.2, "smoothness": 0.9}


@pytest.fixture(scope="module")
def sensors():
    return case({"slopes", "scattered"}, {"covariates": ["height", "cheap"]}, None, sites=20)[:2]


def test_python_keeps_the_slopes_of_a_fit(connection, sensors, tmp_path):
    dense, new = sensors
    model = cholla.Model(dense.data, **SLOPES, cluster=connection)
    assert model.coefficient_names == ["intercept", "height", "cheap"]
    assert np.isfinite(np.array(model.covariance.bounds, float)).all()
    fit = model.fit(fixed=FIXED)
    fit.save(tmp_path / "fit")
    means, _ = Mixed(dense.data, fit.parameters._asdict(), dense.mean).krige(new)
    assert cholla.load(tmp_path / "fit", cluster=connection).predict(new).mean == pytest.approx(means, rel=1e-6)
    for change, words in ({"knots": 0.5}, "knots were 0.4 apart"), ({"slopes": ["cheap", "height"]}, "slope of"):
        with pytest.raises(cholla.InvalidInput, match=words):
            cholla.Model(dense.data, **SLOPES | change, cluster=connection).loglik(fit.parameters)
    with pytest.raises(cholla.InvalidInput, match="among the mean's coefficients"):
        cholla.Model(dense.data, "value ~ height", **SLOPES, cluster=connection)


def test_the_shell_keeps_the_slopes_of_a_fit(sensors, tmp_path):
    (dense, new), data, saved = sensors, tmp_path / "data.csv", tmp_path / "fit.json"
    dense.data.to_csv(data, index=False)
    new.to_csv(tmp_path / "new.csv", index=False)
    flags = ["--slopes=height,cheap", "--knots=0.4", "--fix=range=0.2,smoothness=0.9"]
    saved.write_text(shell("fit", data, *flags, "--json").stdout)
    means, _ = Mixed(dense.data, pd.read_json(saved, typ="series")["parameters"], dense.mean).krige(new)
    printed("predict", data, "--fit", saved, "--at", tmp_path / "new.csv", "--out", tmp_path / "map.csv")
    assert pd.read_csv(tmp_path / "map.csv")["mean"].to_numpy() == pytest.approx(means, rel=1e-6)
    refused = shell("loglik", data, "--fit", saved, "--knots=0.5")
    assert refused.returncode and "knots" in refused.stderr


def test_a_slope_may_be_called_value_if_another_column_is_modelled(sensors, tmp_path):
    dense, _ = sensors
    dense.data.rename(columns={"value": "no2", "cheap": "value"}).to_csv(tmp_path / "data.csv", index=False)
    point = ",".join(f"{name}={value}" for name, value in dense.parameters.items())
    flags = ["--value=no2", "--slopes=height,value", "--knots=0.4", f"--with={point}"]
    assert printed("loglik", tmp_path / "data.csv", *flags)["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)
