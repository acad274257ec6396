"""`scale=` and `validate(by=)` in Python, against `dense_scale`."""

import pickle
from pathlib import Path
from typing import Any

import cholla
import numpy as np
import pytest
from dense_scale import Scaled, scales
from test_scale import MEAN, case, patchy


def test_columns_match_the_dense_model(connection: Any) -> None:
    dense, new, _ = case({"scattered", "noise"}, MEAN, None)
    model = cholla.Model(dense.data, "value ~ height", noise="noise", scale=["height", "year"], cluster=connection)
    assert model.loglik(dense.parameters) == pytest.approx(dense.loglik(), rel=1e-8)
    assert model.covariance.bounds[-1][1] == pytest.approx(2 / dense.data.year.std())
    found, (means, errors) = model.predict(dense.parameters, new), dense.krige(new)
    assert found.mean == pytest.approx(means, rel=1e-6) and found.variance == pytest.approx(np.diag(errors), rel=0.011)
    assert found.to_frame()["scale"].to_numpy() == pytest.approx(scales(new, dense.parameters, dense.data))
    is_late = (dense.data.year > 2010).to_numpy()
    validation = model.validate(dense.parameters, 3, by=is_late)
    rows = validation.rows
    assert rows.variance.to_numpy() == pytest.approx(dense.leave_out(rows.fold.to_numpy())[1], rel=0.011)
    assert validation.by.mean_squared_z.tolist() == pytest.approx((rows.z**2).groupby(is_late).mean().tolist())


def test_a_formula_keeps_its_basis_and_its_centre(connection: Any, tmp_path: Path) -> None:
    dense, new, _ = case({"scattered"}, MEAN, None)
    options = {"scale": "poly(year, 2) + y + C(height > 0.5)", "cluster": connection}
    fit = cholla.Model(dense.data, "value ~ height", **options).fit(fixed={"smoothness": 0.9})
    table = fit.model._data.table()
    assert "scale_y" in fit.parameters._fields
    assert fit.loglik == pytest.approx(Scaled(table, fit.parameters._asdict(), MEAN).loglik(), rel=1e-8)
    expected = scales(table, fit.parameters._asdict(), table)[:5]
    fit.save(tmp_path / "fit.cholla")
    for copy in fit, cholla.load(tmp_path / "fit.cholla", cluster=connection), pickle.loads(pickle.dumps(fit)):
        assert copy.predict(dense.data[:5]).scale == pytest.approx(expected)
    later = cholla.Model(dense.data[:300], "value ~ height", **options)
    found = later.predict(fit.parameters, dense.data[300:])
    names = [name.removeprefix("scale_") for name in fit.parameters._fields[4:]]
    # The same rows, with the fit's own terms as plain columns.
    plain = cholla.Model(
        table[:300], covariates=["height"], scale=names, scale_centre=fit.model.scale_centre, cluster=connection
    ).predict(fit.parameters, table[300:])
    for column in "mean", "variance", "scale":
        assert getattr(found, column) == pytest.approx(getattr(plain, column), rel=1e-8)
    with pytest.raises(cholla.InvalidInput, match="made from the fit's own rows"):
        later.loglik(fit.parameters)
    with pytest.raises(cholla.InvalidInput, match="this model has no scale"):
        cholla.Model(dense.data, "value ~ height", cluster=connection).loglik(
            dict(list(fit.parameters._asdict().items())[:4])
        )


def test_other_rows_are_mapped_at_the_centre_of_the_fit(connection: Any) -> None:
    dense, new, _ = case({"scattered"}, MEAN, None)
    fit = cholla.Model(dense.data, scale="year", cluster=connection).fit(fixed={"smoothness": 0.9})
    later = cholla.Model(dense.data.query("year > 2010"), scale="year", cluster=connection)
    assert later.predict(fit.parameters, new).scale == pytest.approx(fit.predict(new).scale)
    with pytest.raises(cholla.InvalidInput, match="scale_centre"):
        later.loglik(fit.parameters)


def test_a_local_term(connection: Any) -> None:
    data = patchy(800)
    fit = cholla.Model(data, scale="local(0.05) + x", cluster=connection).fit(fixed={"smoothness": 0.5})
    assert (
        fit.parameters._fields[-2:] == ("scale_x", "scale_local(0.05)")
        and np.isnan(fit.aic)
        and "no AIC" in fit.summary()
    )
    assert np.corrcoef(np.log(fit.predict(data).scale), data.exponent)[0, 1] > 0.7
    with pytest.raises(cholla.InvalidInput, match="by itself"):
        cholla.Model(data, scale="x:local(1)", cluster=connection)
