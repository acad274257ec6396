"""The Python package on a statistician's own data: gaps, factors, formulas, points, rasters, and saved fits."""

import json
import pickle
import sys

import cholla
import geopandas
import numpy as np
import pandas as pd
import pytest
import rasterio
import test_models as models
import xarray
from dense_models import Dense

POINT = cholla.Parameters(1.5, 20_000, 0.5, 0.2)
UTM = "EPSG:25832"
FORMULA = "log(zinc) ~ soil + poly(height, 2)"


@pytest.fixture(scope="module")
def own(survey):
    own = pd.DataFrame({"east": 4e5 + 1e5 * survey.x, "north": 56e5 + 1e5 * survey.y, "height": survey.height})
    own = own.assign(zinc=np.exp(survey.value), soil=np.resize(["clay", "loam", "sand"], 600), notes=None)
    own.loc[[3, 50], "zinc"] = own.loc[[50, 90], "soil"] = None
    return own


@pytest.fixture(scope="module")
def fit(own, connection):
    with pytest.warns(cholla.DataWarning, match="3 of 600 rows are dropped.*'zinc' in 2, 'soil' in 2") as warned:
        model = cholla.Model(
            own, FORMULA, coordinates=["east", "north"], crs=UTM, drop_missing=True, cluster=connection
        )
    assert warned[0].filename == __file__
    return model.fit(fixed={"smoothness": 0.5})


@pytest.fixture(scope="module")
def points(own):
    rows = own.dropna(subset=["zinc", "soil"])
    return geopandas.GeoDataFrame(
        rows[["zinc", "soil", "height"]], geometry=geopandas.points_from_xy(rows.east, rows.north), crs=UTM
    )


def test_a_formula_and_a_list_of_columns_are_the_model_that_one_would_write_out(own, fit, connection):
    rows = own.dropna(subset=["zinc", "soil"]).assign(value=lambda it: np.log(it.zinc), square=lambda it: it.height**2)
    design = np.column_stack([rows.soil == "loam", rows.soil == "sand", rows.height, rows.square])
    plain = cholla.Model.from_arrays(rows[["east", "north"]], rows.value, design, cluster=connection)
    listed = cholla.Model(
        rows, coordinates=["east", "north"], covariates=["soil", "height", "square"], cluster=connection
    )
    assert listed.coefficient_names == ["intercept", "soil=loam", "soil=sand", "height", "square"]
    assert listed.loglik(POINT) == plain.loglik(POINT) == pytest.approx(fit.model.loglik(POINT), rel=2e-8)
    assert all(words in fit.summary() for words in ["597 sites", "3 rows were dropped", "range in m)", "soil[T.sand]"])

    # One row, of one level, must get the data's own levels and polynomials.
    new = {"east": [45e4], "north": [565e4], "soil": ["sand"], "height": [0.5], "square": [0.25]}
    expected = plain.predict(POINT, [[45e4, 565e4]], [[0, 1, 0.5, 0.25]]).mean
    for model in fit.model, listed:
        assert model.predict(POINT, new).mean == pytest.approx(expected, abs=1e-5)
        with pytest.raises(cholla.InvalidInput, match="peat"):
            model.predict(POINT, new | {"soil": ["peat"]})


def test_every_container_gives_the_same_likelihood(own, points, fit, connection, tmp_path):
    own.astype({"soil": pd.CategoricalDtype(["clay", "loam", "peat", "sand"])}).to_parquet(tmp_path / "own.parquet")
    points.to_parquet(tmp_path / "points.parquet")
    points.to_file(tmp_path / "points.gpkg")
    with pytest.warns(cholla.DataWarning):
        models = [
            cholla.Model(
                tmp_path / "own.parquet", FORMULA, coordinates=["east", "north"], drop_missing=True, cluster=connection
            )
        ]
    models += [cholla.Model(data, FORMULA, cluster=connection) for data in (points, *tmp_path.glob("points.*"))]
    assert [model.loglik(POINT) for model in models] == [fit.model.loglik(POINT)] * 4
    assert [model.unit for model in models] == ["units of east, north", "m", "m", "m"]


def test_new_points_are_projected_into_the_models_system(points, connection):
    model = cholla.Model(points, "zinc ~ x", cluster=connection)
    degrees = points[:5].to_crs(4326)
    found = model.predict(POINT, degrees).to_geopandas()
    assert found.crs == degrees.crs and found.geom_equals(degrees).all()
    assert found["mean"].to_numpy() == pytest.approx(model.predict(POINT, points[:5]).mean, rel=1e-5)
    assert cholla.Model(points.to_crs(4326), "zinc", cluster=connection).unit == "km"


def test_a_map_is_written_where_it_belongs(fit, tmp_path):
    grid = fit.model.grid((11, 6), (4e5, 5e5, 56e5, 57e5)).assign(soil="clay", height=0.0)
    prediction = fit.predict(grid.drop([0, 5, 16, 27, 38, 49, 60]))
    for name in "map.tif", "map.nc":
        prediction.save(tmp_path / name)
    for path in tmp_path / "map.tif", f"netcdf:{tmp_path}/map.nc:mean":
        with rasterio.open(path) as raster:
            assert raster.crs == UTM and raster.res == (1e4, 2e4) and raster.shape == (6, 11)
            assert [cell[0] for cell in raster.sample(prediction.sites.to_numpy())] == list(prediction.mean)
            assert np.isnan(raster.read(1)).sum() == 7
    with rasterio.open(tmp_path / "map.tif") as raster:
        assert raster.descriptions == ("mean", "variance")
    with pytest.raises(cholla.InvalidInput, match="regular grid"):
        fit.predict(grid.assign(east=np.sqrt(grid.east) * 670)).save(tmp_path / "bent.tif")


def test_every_date_replicate_and_draw_is_saved(survey, connection, tmp_path):
    dates = pd.date_range("2005-01-01", periods=3)
    table = survey[:120].assign(date=np.resize(dates, 120), run=np.resize(["a", "b"], 120))
    options = {"covariance": "spacetime", "time": "date", "replicate": "run", "crs": UTM, "cluster": connection}
    model, point = cholla.Model(table, **options), POINT._asdict() | {"range": 0.3, "time_range": 2}
    new = model.grid((4, 3)).merge(table[["date", "run"]].drop_duplicates(), how="cross").sample(frac=1, random_state=1)
    prediction = model.predict(point, new, draws=2, seed=1)
    for ending in "nc", "tif", "gpkg", "parquet":
        prediction.save(tmp_path / f"map.{ending}")

    cube = xarray.load_dataset(tmp_path / "map.nc").sel({name: xarray.DataArray(new[name].to_numpy()) for name in new})
    assert (cube["mean"] == prediction.mean).all() and (cube["variance"] == prediction.variance).all()
    assert (cube["draws"].T == prediction.draws).all()
    with rasterio.open(tmp_path / "map.tif") as raster:
        assert raster.count == 6 * 4 and raster.crs == UTM
        for row, mean, cell in zip(new.itertuples(), prediction.mean, raster.sample(new[["x", "y"]].values), strict=True):
            assert cell[raster.descriptions.index(f"mean date={row.date:%F} run={row.run}")] == mean
    for saved in geopandas.read_file(tmp_path / "map.gpkg"), pd.read_parquet(tmp_path / "map.parquet"):
        assert (list(saved.date), list(saved.run)) == (list(new.date), list(new.run))
        assert list(saved.draw2) == list(prediction.draws[:, 1])

    with pytest.raises(cholla.InvalidInput, match="hide all layers"):
        prediction.plot()
    with pytest.raises(cholla.InvalidInput, match="2 of the sites share their x, y, run, date"):
        model.predict(point, pd.concat([new, new[:2]])).save(tmp_path / "repeats.nc")
    one = model.predict(point, new[(new.date == dates[1]) & (new.run == "b")])
    assert one.to_xarray()["mean"].dims == ("y", "x") and one.to_xarray().date == dates[1]
    one.save(tmp_path / "one.tif")


def test_rasters_go_in_and_come_back(connection, tmp_path):
    rng, point = np.random.default_rng(2), POINT._replace(range=100)
    axes = {"lon": np.linspace(5, 9, 20), "lat": np.linspace(50, 52, 15)}
    height = xarray.DataArray(rng.normal(size=(20, 15)), axes)
    heat = (height + rng.normal(size=(20, 15))).where(rng.random((20, 15)) > 0.3)
    cloudy = xarray.Dataset({"heat": heat, "height": height.where(height < 2)}).expand_dims(time=[0])
    cloudy.to_netcdf(tmp_path / "cloudy.nc")
    cells = cloudy.to_dataframe().reset_index().dropna()
    table = cholla.Model(cells, "heat ~ height", cluster=connection)
    with pytest.warns(cholla.DataWarning, match=f"{300 - len(cells)} of 300 rows are dropped"):
        models = [cholla.Model(data, "heat ~ height", cluster=connection) for data in (cloudy, tmp_path / "cloudy.nc")]
    assert [model.loglik(point) for model in models] == pytest.approx([table.loglik(point)] * 2, rel=2e-8)

    with pytest.warns(cholla.DataWarning, match="predicted as NaN"):
        prediction = table.predict(point, cloudy)
    filled = prediction.to_xarray()
    assert (filled["mean"].isnull() == (height >= 2)).all()
    at = {name: xarray.DataArray(cells[name].to_numpy()) for name in axes}
    assert filled["mean"].sel(at).to_numpy() == pytest.approx(table.predict(point, cells).mean, abs=1e-5)

    prediction.save(tmp_path / "filled.tif")
    with pytest.warns(cholla.DataWarning):
        again = cholla.Model(tmp_path / "filled.tif", "mean", cluster=connection)
        alone = cholla.Model(filled["mean"], cluster=connection)
    assert again.geographic and again.loglik(point) == pytest.approx(alone.loglik(point), rel=2e-8)
    with pytest.raises(cholla.InvalidInput, match="along 'time'"):
        cholla.Model(heat.expand_dims(time=[0, 1]), cluster=connection)


def test_mistakes_say_what_to_do(own, points, connection):
    where = {"coordinates": ["east", "north"], "cluster": connection}
    for words, data, value, options in [
        ("index 3.*drop_missing=True", own, "zinc", where),
        ("no row is complete", own, "zinc ~ notes", where | {"drop_missing": True}),
        ("columns.*height.*hieght", own, "east ~ hieght", where),
        ("cannot be evaluated", own, "zinc ~ (height", where),
        ("not a formula", own, "~ height", where),
        ("one numeric response", points, "soil ~ height", {}),
        ("infinite or undefined at index", points, "zinc ~ I(1 / (height > 0))", {}),
        ("coordinates=", own, "height", {}),
        ("must be points", points.set_geometry(points.buffer(1)), "zinc", {}),
        ("not a coordinate system", own, "height", where | {"crs": "UTM"}),
    ]:
        with pytest.raises(cholla.InvalidInput, match=words):
            cholla.Model(data, value, **options)


def test_a_saved_or_pickled_fit_predicts_in_a_session_of_its_own(fit, points, cluster, run, tmp_path):
    fit.save(tmp_path / "zinc.cholla")
    (tmp_path / "shared.pickle").write_bytes(pickle.dumps(fit))
    with cholla.Cluster.local(threads=1) as local:
        elsewhere = cholla.load(tmp_path / "zinc.cholla", cluster=local)
        assert elsewhere.summary() == fit.summary()
        (tmp_path / "local.pickle").write_bytes(pickle.dumps(elsewhere))
    assert not any(cluster.token.encode() in path.read_bytes() for path in tmp_path.iterdir())
    assert len(pickle.loads(pickle.dumps(fit)).history()) == fit.evaluations
    session = f"""if True:
        import cholla, json, os, pickle
        os.chdir({str(tmp_path)!r})
        fits = [cholla.load("zinc.cholla"), *(pickle.load(open(f"{{it}}.pickle", "rb")) for it in ("shared", "local"))]
        new = dict(east=[45e4], north=[565e4], soil=["sand"], height=[0.5])
        print(json.dumps([fit.predict(new).mean[0] for fit in fits]))
        for fit in fits:
            try:
                fit.delete()
            except cholla.NotFound as error:
                assert "does not know" in str(error)
            else:
                raise AssertionError("deleted another fit")
    """
    expected = fit.predict({"east": [45e4], "north": [565e4], "soil": ["sand"], "height": [0.5]}).mean[0]
    means = json.loads(run(sys.executable, "-c", session, PYTHONPATH="clients/python/src"))
    assert means == pytest.approx([expected] * 3, abs=1e-6)


def test_noise_replicates_and_times_reach_the_cluster(tmp_path):
    rng = np.random.default_rng(5)
    features = ("noise", "replicate", "anisotropic", "spacetime")
    table, parameters, _ = models.draw(rng, features, "region", 310)
    table, parameters = table.assign(time=rng.integers(9, size=310)), parameters | {"time_range": 3.0}
    table, new = models.observe(rng, table[:300], parameters), table[300:]
    dense = Dense(table, parameters, new)

    def dressed(rows):
        return rows.assign(time=pd.Timestamp("2005-01-01") + pd.to_timedelta(rows.time, "D"), day=rows.day.map("run {}".format))

    options = {"covariance": "anisotropic,spacetime", "noise": "noise", "replicate": "day"}
    model = cholla.Model(dressed(table), intercept=False, **options)
    assert model.loglik(parameters) == pytest.approx(float(dense.loglik), rel=1e-8)
    new = dressed(new).drop(columns="noise")
    assert model.predict(parameters, new).mean == pytest.approx(dense.means.astype(float), rel=1e-6)
    with pytest.raises(cholla.InvalidInput, match="no replicate"):
        model.predict(parameters, new.assign(day="other"))

    fit = model.fit(fixed={name: parameters[name] for name in ("smoothness", "nugget")})
    fit.save(tmp_path / "fit.zip")
    assert fit.loglik > dense.loglik
    assert cholla.load(tmp_path / "fit.zip").model.loglik(fit.parameters) == pytest.approx(fit.loglik, rel=2e-8)
