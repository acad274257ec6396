"""Frames, arrays and rasters keep their meaning in Python, and new sites are read as the data was."""

import pickle
import tracemalloc

import cholla
import geopandas
import numpy as np
import pandas as pd
import pytest
import rasterio
import rioxarray
import xarray
from cholla.sklearn import ChollaRegressor

POINT = cholla.Parameters(1.5, 20_000, 0.5, 0.2)
UTM = "EPSG:25832"


@pytest.fixture(scope="module")
def table(survey):
    rows = survey[:120]
    return rows.assign(x=4e5 + 1e5 * rows.x, y=56e5 + 1e5 * rows.y, cover=np.resize([11, 21, 31], 120))


@pytest.fixture
def model(connection):
    return lambda *arguments, **options: cholla.Model(*arguments, **options, cluster=connection)


def means(model, *sites):
    return model.predict(POINT, *sites, precision="double").mean


def points(table, crs=UTM):
    return geopandas.GeoDataFrame(table, geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM).to_crs(crs)


@pytest.mark.parametrize("learnt", ["category", "str", "string[pyarrow]", "int8", "Int64", "float32", object])
def test_codes_of_any_type_match_the_levels(table, model, learnt):
    right = means(model(table, "value ~ C(cover)"), table[1:3])
    is_text = learnt in ("category", "str", "string[pyarrow]")
    found = model(table.astype({"cover": learnt}), "value ~ cover" if is_text else "value ~ C(cover)")
    for given in "category", "str", "uint8", "Int64", float, object:
        assert means(found, table[1:3].astype({"cover": given})) == pytest.approx(right, abs=1e-7)
    with pytest.raises(cholla.InvalidInput, match="41 is not among"):
        means(found, table[1:3].assign(cover=41))


def test_numbers_stay_numbers(table, model):
    slope = model(table, "value ~ cover")
    assert model(table.astype({"cover": object}), "value ~ cover").coefficient_names == slope.coefficient_names
    for given in "category", "str", object:
        assert means(slope, table[:2].astype({"cover": given})) == pytest.approx(means(slope, table[:2]))
    with pytest.raises(cholla.InvalidInput, match="row 6, column 'height'"):
        model(table.assign(height=table.height.astype(str).where(table.index != 5, "?")), "value ~ height")


@pytest.mark.parametrize("kind", ["int8", "UInt8", "int64", "float16", "int8[pyarrow]"])
def test_a_formula_is_worked_out_in_doubles(table, model, kind):
    narrow, formula = table.astype({"cover": kind}), "value ~ I(cover**13 / 1e19) + log(cover)"
    right = model(table.astype(float), formula)
    assert model(narrow, formula).loglik(POINT) == right.loglik(POINT)
    assert means(right, narrow[:3]) == pytest.approx(means(right, table.astype(float)[:3]))


@pytest.mark.parametrize(
    "term", ["I(height > height.median())", "I(height / height.max())", "np.minimum(height, height.quantile(0.99))"]
)
def test_a_term_that_depends_on_other_rows_is_refused_at_new_sites(table, model, term):
    table = table.assign(height=[-1, 1, *table.height[2:-2], -1, 1])
    with pytest.raises(cholla.InvalidInput, match="depends on the other rows"):
        means(model(table, f"value ~ {term}"), table[:4])


def test_terms_that_learn_from_the_data_are_not(table, model):
    terms = "center(slope) + bs(height, df=4) + C(cover // 20) + I(`a b` > 0) + poly(x, degree=2)"
    table = table.assign(**{"a b": np.sin(table.y)})
    found = model(table, f"value ~ {terms}")
    assert means(found, table[7:8]) == pytest.approx(means(found, table)[7:8], abs=1e-7)


def test_arrays_of_covariates_follow_the_formula(table, model):
    found, new = model(table, "value ~ slope + height"), table[:3]
    for covariates in new[["slope", "height"]].to_numpy(), new[["height", "slope"]]:
        assert means(found, new[["x", "y"]].to_numpy(), covariates) == pytest.approx(means(found, new))


def test_columns_that_are_the_geometry_have_its_system(table, model):
    found = model(points(table), "value ~ x", coordinates=["x", "y"])
    mercator = points(table[:3], "EPSG:3857").assign(x=lambda it: it.geometry.x, y=lambda it: it.geometry.y)
    assert means(found, mercator) == pytest.approx(means(found, table[:3]), abs=1e-6)


def test_other_columns_than_the_geometry_are_needed_at_new_sites(table, model):
    found = model(points(table).assign(east=table.x / 2, north=table.y / 2), coordinates=["east", "north"])
    with pytest.raises(cholla.InvalidInput, match="new sites need them too"):
        means(found, points(table[:3]))


def test_groups_by_name(table, model):
    gappy = table.assign(value=table.value.where(table.index != 4))
    with pytest.warns(cholla.DataWarning):
        found = model(gappy, drop_missing=True)
    assert found.validate(POINT, groups="cover").rows.equals(found.validate(POINT, groups=gappy.cover).rows)
    with pytest.raises(cholla.InvalidInput, match="lacks the column"):
        pickle.loads(pickle.dumps(found)).validate(POINT, groups="cover")


@pytest.fixture(scope="module")
def raster():
    axes = {"y": np.linspace(57e5, 56e5, 6), "x": np.linspace(4e5, 5e5, 6)}
    return xarray.DataArray(np.random.default_rng(3).integers(4, size=(6, 6), dtype="int16"), axes).rio.write_crs(UTM)


@pytest.mark.filterwarnings("ignore::cholla.DataWarning")
def test_a_packed_raster_is_unpacked_when_it_is_opened_or_is_refused(raster, model, tmp_path):
    raster.rio.write_nodata(3).rio.to_raster(tmp_path / "packed.tif")
    with rasterio.open(tmp_path / "packed.tif", "r+") as file:
        file.scales, file.offsets = [0.5], [10]
    right = model(raster.where(raster != 3) * 0.5 + 10, intercept=False).loglik(POINT)
    assert model(tmp_path / "packed.tif", intercept=False).loglik(POINT) == right
    for opened in cholla.read(tmp_path / "packed.tif"), rioxarray.open_rasterio(tmp_path / "packed.tif", mask_and_scale=True):
        assert model(opened, intercept=False).loglik(POINT) == right
    for options in {}, {"masked": True}, {"band_as_variable": True}:
        with pytest.raises(cholla.InvalidInput, match="cholla.read"):
            model(rioxarray.open_rasterio(tmp_path / "packed.tif", **options))


def test_masked_cells_are_gaps(table, model):
    found, heights = model(table, "value ~ height"), np.ma.masked_equal([0.5, -9999], -9999)
    for sites in (table[["x", "y"]].to_numpy()[:2], heights), ({"x": table.x[:2], "y": table.y[:2], "height": heights},):
        with pytest.warns(cholla.DataWarning):
            assert list(np.isnan(means(found, *sites))) == [False, True]


def test_regions_are_matched_with_the_cells(table, raster, model):
    prediction = model(table).predict(POINT, raster, draws=2, seed=1)
    right = prediction.regions(raster.where(raster != 3).values.ravel(), np.tile(raster.x, 6))
    with pytest.raises(cholla.InvalidInput, match="cholla.as_is"):
        prediction.regions(raster.rio.write_nodata(3))
    flagged = cholla.as_is(raster.rio.write_nodata(3).where(raster != 3))
    for labels in flagged.T, flagged.sortby("y"), flagged.expand_dims(band=[1]), np.ma.masked_equal(raster.values, 3):
        assert prediction.regions(labels, raster.x).to_numpy() == pytest.approx(right.to_numpy())
    with pytest.raises(cholla.InvalidInput, match="other cells"):
        prediction.regions(raster.assign_coords(x=raster.x + 5000))


def test_a_geotiff_has_even_cells_or_is_refused(table, raster, model, tmp_path):
    prediction = model(table).predict(POINT, raster.isel(x=[5, 0, 1, 4]))
    prediction.save(tmp_path / "map.tif")
    with rasterio.open(tmp_path / "map.tif") as image:
        assert [cell[0] for cell in image.sample(prediction.sites.to_numpy())] == list(prediction.mean)
    with pytest.raises(cholla.InvalidInput, match="regular grid"):
        model(table).predict(POINT, raster.assign_coords(x=raster.x**1.5 / 700)).save(tmp_path / "bent.tif")


def test_a_fit_of_a_file_is_saved_with_its_labels(table, model, tmp_path):
    table = table.assign(month=np.resize(["2021.1", "2021.10"], 120), run=np.resize(["01", "1", "2"], 120))
    table.to_csv(tmp_path / "data.csv", index=False)
    fit = model(tmp_path / "data.csv", "value ~ C(month) + C(cover)", replicate="run").fit(fixed=POINT._asdict())
    fit.save(tmp_path / "fit.zip")
    loaded = cholla.load(tmp_path / "fit.zip", cluster=fit.model.cluster)
    assert loaded.predict(tmp_path / "data.csv").mean == pytest.approx(fit.predict(table).mean)
    with pytest.raises(cholla.InvalidInput, match="2021.1 is not among"):
        fit.predict(table.astype({"month": float}))


def test_a_column_that_is_a_label_too_does_not_wrap_round(table, model):
    formula = "value ~ C(cover) + I(cover**13 / 1e19):height"
    found, right = model(table, formula), model(table.astype(float), formula)
    assert found.loglik(POINT) == right.loglik(POINT) and "C(cover)[T.21]" in found.coefficient_names


def test_whole_numbers_are_spelt_alike_in_files_and_frames(table, model, tmp_path):
    table.to_csv(path := tmp_path / "data.csv", index=False)
    right = means(model(table, "value ~ C(cover)"), table)
    for data in path, table, table.astype(float):
        for new in path, table, table.astype(float):
            assert means(model(data, "value ~ C(cover.astype(str))"), new) == pytest.approx(right, abs=1e-7)


@pytest.mark.parametrize("term, words", [("I(wet + (slope > 0))", "adds truth values"), ("age", "is a duration")])
def test_what_r_would_read_otherwise_is_refused(table, model, term, words):
    table = table.assign(wet=table.height > 0, age=pd.to_timedelta(table.cover, "D"))
    with pytest.raises(cholla.InvalidInput, match=words):
        model(table, f"value ~ {term}")
    model(table, "value ~ I(1 * wet + (slope > 0)) + C(age)")


def test_new_moments_are_in_the_zone_of_the_data(table, model):
    table = table.assign(when=pd.date_range("2021-03-04", periods=120, freq="5h", tz="Europe/Berlin"))
    found = model(table, "value ~ I(when.dt.hour)")
    for when in table.when.dt.tz_convert("Asia/Tokyo"), table.when.dt.tz_convert("UTC").astype(str):
        assert means(found, table.assign(when=when)) == pytest.approx(means(found, table))


def test_a_covariate_named_x_is_not_taken_from_the_new_geometry(table, model):
    with pytest.raises(cholla.InvalidInput, match="no column 'x'"):
        means(model(points(table, "EPSG:4326"), "value ~ x"), points(table[:3], "EPSG:3857").drop(columns=["x", "y"]))


@pytest.mark.filterwarnings("ignore::cholla.DataWarning")
@pytest.mark.parametrize("about", [{"valid_max": np.int16(2)}, {"valid_range": np.array([10, 11], "float32")}])
def test_a_valid_range_is_in_stored_or_in_true_units(raster, model, tmp_path, about):
    raster.assign_attrs(about, scale_factor=0.5, add_offset=10.0).to_dataset(name="value").to_netcdf(path := tmp_path / "a.nc")
    right = model(raster.where(raster != 3) * 0.5 + 10).loglik(POINT)
    for data in path, cholla.read(path):
        assert model(data).loglik(POINT) == right
    # Arithmetic keeps the attributes, and leaves the invalid cells in.
    opened = xarray.load_dataset(path)
    for data in opened, xarray.load_dataset(path, mask_and_scale=False), opened.value + 273:
        with pytest.raises(cholla.InvalidInput, match="cholla.read"):
            model(data)
    assert model((opened.value + 273).drop_attrs(deep=False)).n == raster.size
    assert model(cholla.as_is(opened.value.where(raster != 3) + 273)).n == model(path).n
    path.unlink()
    with pytest.raises(cholla.InvalidInput, match="cholla.read"):
        model(opened.value + 273)


@pytest.mark.parametrize("step", ["packed", "mean"])
def test_only_the_selected_days_of_a_long_file_are_read(model, tmp_path, step):
    days = 13_889
    axes = {"time": np.arange(days), "y": np.arange(60.0), "x": np.arange(60.0)}
    day = np.random.default_rng(0).integers(100, size=(60, 60), dtype="int8")
    about = {"scale_factor": 0.5} if step == "packed" else {"valid_max": np.int8(100)}
    xarray.Dataset({"value": (tuple(axes), np.broadcast_to(day, (days, 60, 60)), about)}, axes).to_netcdf(path := tmp_path / "a.nc")
    tracemalloc.start()
    try:
        layer = cholla.read(path, select={"time": slice(0, 1)}).mean("time")
        count, (_, most_bytes) = model(layer).n, tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert count == day.size and most_bytes < days * day.size


def test_cells_that_know_their_longitude_and_latitude_are_placed_by_them(table, model):
    degrees = pd.DataFrame({"lon": table.x / 1e5, "lat": table.y / 1e5, "value": table.value})
    cells = {name: (("y", "x"), degrees[name][:6].to_numpy().reshape(2, 3)) for name in ("lon", "lat")}
    curved = xarray.DataArray(np.arange(6).reshape(2, 3), {"x": [0, 1, 2], "y": [0, 1], **cells}, ("y", "x"), "zinc")
    assert means(model(degrees), curved) == pytest.approx(means(model(degrees), degrees[:6]))
    assert model(curved).n == 6


def test_arrays_with_names_put_longitude_first(survey, connection):
    sites = survey[["y", "x"]].set_axis(["lat", "lon"], axis=1)
    with pytest.raises(cholla.InvalidInput, match="longitude before"):
        cholla.Model.from_arrays(sites, survey.value, geographic=True, cluster=connection)
    with pytest.raises(cholla.InvalidInput, match="longitude before"):
        ChollaRegressor(geographic=True, cluster=connection).fit(sites, survey.value)


def test_a_trend_in_longitude_crosses_the_date_line_as_the_data_does(table, model):
    fiji = pd.DataFrame({"lon": 135 + table.x / 1e4, "lat": table.y / 1e5 - 75, "value": table.value})
    found, islands = model(fiji, "value ~ lon"), geopandas.GeoSeries.from_xy(fiji.lon, fiji.lat, crs="EPSG:4326")
    assert means(found, islands.to_crs("EPSG:32760")) == pytest.approx(means(found, fiji), abs=1e-6)


@pytest.mark.parametrize("term", ["code.astype(str).isin(['1', '3'])", "code & 1", "np.array([0, 1, 0, 1])[code]"])
def test_integers_stay_whole_where_a_formula_needs_that(table, model, term):
    coded = table.assign(code=np.arange(len(table)) % 4, odd=np.arange(len(table)) % 2)
    found = means(model(coded, f"value ~ I({term})"), coded.astype({"code": float}))
    assert found == pytest.approx(means(model(coded, "value ~ odd"), coded), abs=1e-6)


def test_a_fit_with_intervals_for_labels_can_be_saved(table, model, connection, tmp_path):
    banded = table.assign(band=pd.qcut(table.x, 3))
    fit = model(banded, "value ~ band").fit(fixed={"variance": 1, "range": 2e4, "smoothness": 0.5, "nugget": 0.2})
    fit.save(tmp_path / "fit")
    assert cholla.load(tmp_path / "fit", cluster=connection).predict(banded).mean == pytest.approx(fit.predict(banded).mean)


def test_a_raster_may_have_the_axes_that_r_writes(table, model):
    axes = {"x": table.x[:3].sort_values().to_numpy(), "y": table.y[:2].sort_values().to_numpy()}
    raster, found = xarray.DataArray(np.zeros((2, 3)), axes, ("y", "x"), "zinc"), model(table, crs="EPSG:25832")
    assert means(found, raster.rename(x="easting", y="northing")) == pytest.approx(means(found, raster))


@pytest.mark.parametrize(
    "term",
    [
        "code.astype(str).str[-1].isin(['0', '5']) * 1.0 + code",
        "(code // 10).astype(str).str[-1].astype(int) * np.log(code)",
        "code.map(lambda it: int(str(it)[-1])) + cover**15 / 31**15",
        "np.array([f'{it}'.endswith('0') for it in code]) * code.astype(float) ** 9 / 1e22",
        "np.array([0, 1, 5])[code % 3] + code",
        "(serial + 1) % 7 + np.reciprocal(cover)",
    ],
)
def test_each_step_of_a_formula_gets_the_numbers_that_it_needs(table, model, term):
    coded = table.assign(code=100 + np.arange(len(table)) * 3 // 2, serial=2**60 + np.arange(len(table)))
    coded["right"] = eval(term, {"np": np, **coded.astype({"cover": float})})
    found = model(coded, f"value ~ I({term})")
    assert found.loglik(POINT) == pytest.approx(model(coded, "value ~ right").loglik(POINT), rel=1e-7)
    assert means(found, coded[5:9]) == pytest.approx(means(model(coded, "value ~ right"), coded[5:9]), abs=1e-6)


def test_integers_that_are_spelt_never_wrap_round(table, model):
    with pytest.raises(cholla.InvalidInput, match=r"cover.astype\(float\)"):
        model(table, "value ~ I(cover.astype(str).str.len() * cover**15)")


def solid(table, crs=UTM):
    geometry = geopandas.points_from_xy(table.x, table.y, table.z, crs=crs)
    return geopandas.GeoDataFrame(table[["value"]], geometry=geometry)


def test_the_z_of_points_is_their_third_coordinate(table, model):
    deep = table[["x", "y", "value"]].assign(z=2e4 * table.height)
    for formula in "value ~ 1", "value ~ z":
        found, right = model(solid(deep), formula), model(deep, formula, coordinates=["x", "y", "z"], crs=UTM)
        assert found.loglik(POINT) == right.loglik(POINT)
        for new in deep[:5], deep[:5].assign(z=300.0):
            for sites in solid(new), solid(new).to_crs("EPSG:4326"), new:
                assert [*means(found, sites), *means(right, sites)] == pytest.approx([*means(right, new)] * 2, abs=1e-6)
    flat = model(deep.drop(columns="z")).loglik(POINT)
    assert model(solid(deep.assign(z=0))).loglik(POINT) == model(solid(deep.assign(z=deep.value))).loglik(POINT) == flat
    assert model(solid(deep), coordinates=["x", "y"]).loglik(POINT) == flat


def test_a_z_whose_meaning_is_in_doubt_is_refused(table, model):
    deep = table.assign(z=2e4 * table.height)
    degrees = solid(deep).to_crs("EPSG:4326")
    for data, formula in (degrees, "1"), (solid(deep, "EPSG:26915+6360"), "1"), (solid(deep).assign(depth=deep.z), "depth"):
        with pytest.raises(cholla.InvalidInput, match="Z.*to leave it out"):
            model(data, f"value ~ {formula}")
    assert model(degrees, coordinates=["lon", "lat"]).geographic
    with pytest.raises(cholla.InvalidInput, match="another unit"):
        means(model(solid(deep)), solid(deep, "EPSG:2263"))


@pytest.mark.parametrize("third", ["z", "depth"])
def test_a_geopackage_with_heights_is_read_back(table, model, tmp_path, third):
    deep = table.assign(**{third: 2e4 * table.height})
    found, path = model(deep, "value", coordinates=["x", "y", third], crs=UTM), tmp_path / "map.gpkg"
    first = found.predict(POINT, deep[:30])
    for prediction in first, found.predict(POINT, points(deep[:30], UTM)):
        prediction.save(path)
        assert means(found, path) == pytest.approx(first.mean)
        assert model(path, "mean").loglik(POINT) == pytest.approx(model(first.to_frame(), "mean", coordinates=["x", "y", third]).loglik(POINT))


@pytest.mark.parametrize("draws", [1, 3])
def test_a_netcdf_map_with_draws_is_read_back(table, model, tmp_path, draws):
    found = model(table, crs=UTM)
    (first := found.predict(POINT, found.grid(5), draws=draws)).save(path := tmp_path / "map.nc")
    assert np.sort(means(found, path)) == pytest.approx(np.sort(first.mean))
    for layer in "mean", f"draw{draws}":
        assert model(path, layer).loglik(POINT) == pytest.approx(model(first.to_frame(), layer).loglik(POINT))
