"""The Python client's folds, new sites and saved fits are of the model that was fitted."""

import pickle

import cholla
import numpy as np
import pandas as pd
import pytest
from dense_models import Dense
from test_schema import OBLONG, PLAIN, grid, held_out, stations


def test_folds_keep_the_centre(connection, tmp_path):
    table = grid(np.arange(0, 25, 2), np.arange(45, 60, 2))
    fit = cholla.Model(table, covariance="anisotropic", intercept=False, cluster=connection).fit(fixed=OBLONG)
    fit.save(tmp_path / "fit.zip")
    old = pickle.loads(pickle.dumps(fit.model))
    vars(old._spec).pop("centre", None)
    expected = held_out(Dense(table, OBLONG).sigma.astype(float), table.value, table.lon // 9)
    for model in fit.model, cholla.load(tmp_path / "fit.zip", cluster=connection).model, old:
        assert model.validate(OBLONG, groups=table.lon // 9).rows["mean"].to_numpy() == pytest.approx(expected, abs=1e-5)
        assert model.centre == (12, 52)


def test_a_global_grid_needs_a_centre(connection):
    table = grid(np.arange(-170, 180, 20), np.arange(-80, 90, 20))
    with pytest.raises(cholla.InvalidInput, match="no centre"):
        cholla.Model(table, covariance="anisotropic", cluster=connection)
    assert np.isfinite(cholla.Model(table, covariance="anisotropic", centre=(10, 50), cluster=connection).loglik(OBLONG))


def test_a_fold_may_be_a_whole_replicate(connection):
    table = stations(np.random.default_rng(1))
    rows = cholla.Model(table, replicate="day", intercept=False, cluster=connection).validate(PLAIN, groups=table.day).rows
    assert np.allclose(rows[["mean", "variance"]], [0, 1.01])


@pytest.mark.parametrize("mean", [{"covariates": ["soil"]}, {"value": "value ~ soil"}], ids=["columns", "formula"])
@pytest.mark.parametrize("kind", [pd.CategoricalDtype([7, 1, 2]), object], ids=["category", "object"])
def test_a_saved_factor_stays_a_factor(connection, survey, tmp_path, mean, kind):
    table = survey[:150].assign(soil=pd.Series([1, 2, 7] * 50).astype(kind))
    fit = cholla.Model(table, **mean, cluster=connection).fit(fixed=PLAIN)
    fit.save(tmp_path / "fit.zip")
    loaded = cholla.load(tmp_path / "fit.zip", cluster=connection)
    assert loaded.predict(table[:5]).mean == pytest.approx(fit.predict(table[:5]).mean, abs=1e-6)
    assert loaded.model.coefficient_names == fit.model.coefficient_names


@pytest.mark.filterwarnings("ignore:.*missing values")
@pytest.mark.parametrize("index", [pd.RangeIndex(90), pd.Index([f"s{row}" for row in range(90)], name="x")], ids=["numbers", "names"])
def test_a_saved_fit_knows_which_rows_were_dropped(connection, survey, tmp_path, index):
    table = survey[:90].assign(station=np.arange(90) // 3, value=survey.value.mask(survey.index == 4)).set_axis(index)
    cholla.Model(table, drop_missing=True, cluster=connection).fit(fixed=PLAIN).save(tmp_path / "fit.zip")
    rows = cholla.load(tmp_path / "fit.zip", cluster=connection).validate(3, groups=table.station).rows
    assert rows.index.equals(table.dropna().index) and rows.fold.groupby(table.station).nunique().max() == 1


def test_terms_are_not_centred_again_on_new_sites(connection, survey):
    model = cholla.Model(survey, "value ~ scale(height) + poly(slope, 2)", cluster=connection)
    assert model.predict(PLAIN, survey[:3]).mean == pytest.approx(model.predict(PLAIN, survey[:9]).mean[:3], abs=1e-6)
    with pytest.raises(cholla.InvalidInput, match="depends on the other rows"):
        cholla.Model(survey, "value ~ I(height - np.mean(height))", cluster=connection).predict(PLAIN, survey[:3])


def test_numbers_are_not_taken_for_dates(connection, survey):
    table = survey.assign(time=pd.date_range("2020-01-01", periods=len(survey)))
    model = cholla.Model(table, covariance="spacetime", cluster=connection)
    with pytest.raises(cholla.InvalidInput, match="need dates too"):
        model.predict(PLAIN | {"time_range": 3}, table[:3].assign(time=2020))
