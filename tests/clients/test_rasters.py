"""A user opens a raster's file, and computes on it. The result is right, or is refused with advice that makes it so.

The rows are situations that once went wrong. journal/decisions/rasters-as-shown.md says which report each came from.
"""

from collections.abc import Callable
from dataclasses import dataclass

import cholla
import numpy as np
import pytest
import rioxarray
import shapely
import xarray
from raster_files import ELEVATION, NAMES, UTM, Image, NetCDF, apart, saved, split, stack, variables
from xarray import load_dataset

pytestmark = pytest.mark.filterwarnings("ignore")
POINT = {"variance": 1.0, "range": 15e3, "smoothness": 1.5, "nugget": 0.01}
FIELD = shapely.Polygon([(5e5, 55e5), (515e3, 55e5), (5e5, 5488e3)])
PLANE = ("y", "x")


def unchanged(raster):
    return raster


@dataclass
class Case:
    file: Image | NetCDF
    opener: Callable
    # What the user then does. It is also done to the truth, and to what `cholla.read` gives.
    step: Callable = unchanged
    formula: str = "red ~ 1"
    # Whether the numbers are right as the user has them: "vouched" if that may take `as_is`, "plainly" if not.
    is_right: str | None = None


def bands(**how):
    return lambda path: split(stack(path, **how))


def singly(**how):
    return lambda path: apart(stack(path, **how))


def by_gdal(**how):
    return lambda path: rioxarray.open_rasterio(path, **how).squeeze(drop=True)


def in_place(scale, offset=0, name="red", **about):
    def step(raster):
        raster[name].values[...] = raster[name].values * scale + offset
        raster[name].attrs.update({key: it for key, it in about.items() if key in raster[name].attrs})
        return raster

    return step


def added(cells):
    return lambda it: it.assign(more=(PLANE, cells))


def copied(cells):
    return lambda it: it.assign(more=it.red.copy(data=cells))


def with_index(it):
    return added(ELEVATION % 4)(it).assign(ndvi=(1.0 * it.nir - it.red) / (1.0 * it.nir + it.red))


def west(it):
    return it.where(it.x < 510e3)


def moved(it):
    return it.assign_coords(x=it.x + 77)


def padded(it):
    return it.rio.pad_box(498e3, 5486e3, 517e3, 5502e3)


def warped(it):
    return it.rio.write_crs(UTM).rio.reproject(3035)


def in_degrees(it):
    return it.rio.reproject(4326).rename(x="lon", y="lat")


def clipped(it):
    return it.rio.clip([FIELD])


def before_splitting(step):
    """The user's opener takes the step, so it is left only for the truth and for what the reader gives."""
    return lambda path: split(step(stack(path))).assign_attrs(
        is_done=1
    ), lambda it: it if "is_done" in it.attrs else step(it)


def from_two_files(opener, join):
    """The second is the true one. The first has other numbers, and is the one that the result names."""

    def opened(path):
        other = load_dataset(path, decode_cf=False)
        other.update({name: other[name].copy(data=other[name].values[::-1]) for name in NAMES})
        return join(opener(saved(other, path)), opener(path))

    return opened


def stacked(first, second):
    return xarray.concat([first, second], "day").isel(day=1)


def tiled(first, second):
    return xarray.combine_by_coords([first.assign_coords(x=first.x - 15e3), second]).sel(x=second.x)


def a_file_each(**how):
    def opened(path):
        for nth in 0, 1:
            stack(path)[[nth]].rio.to_raster(path.with_name(f"{nth}.tif"))
        return split(xarray.concat([stack(path.with_name(f"{nth}.tif"), **how) for nth in (0, 1)], "band"))

    return opened


def resaved(part, nth=0, **how):
    """Some of an image is saved as NetCDF, and its second band is opened from there."""
    return lambda path: rioxarray.open_rasterio(saved(part(path), path), **how)[nth].to_dataset(name="nir")


def under_clouds(is_saved):
    def opened(path):
        image = split(stack(path))
        sky = xarray.Dataset({"cloud": (("time", *PLANE), [ELEVATION * 0])}, {"time": [1], "y": image.y, "x": image.x})
        return image.where((load_dataset(saved(sky, path)) if is_saved else sky).cloud.sel(time=1) < 8)

    return opened


def beside_bands(path):
    return split(stack(SCALED.write(path.parent)[0])).assign(red=load_dataset(path).red)


def of_another_image(path):
    (folder := path.parent / "other").mkdir()
    return split(stack(SCALED.write(folder)[0])).assign(red=split(stack(path)).red)


def masked_by_hand(path):
    return (raster := load_dataset(path)).where(raster >= 0)


def monthly(it):
    return it.resample(time="MS").mean().isel(time=0)


def then(*steps):
    def step(raster):
        for it in steps:
            raster = it(raster)
        return raster

    return step


ZERO, BYTES, SIGNED, BARE = Image(0), Image(255, "uint8"), Image(-9999, "int16"), Image()
SCALED, WHOLE, FLOATS = Image(0, scales=(1e-4, 1e-4)), Image(0, has_holes=False), Image(-9999, "float32")
KELVIN = Image(0, scales=(0.003, 0.003), offsets=(300.7, 300.7))
UNLIKE = Image(-999, "int16", (0.1, 0.01), (0, 5))
FIRST_PLAIN, SECOND_PLAIN = Image(-999, "int16", (1, 0.01)), Image(65535, scales=(1e-4, 1))
PACKED = {"scale_factor": 0.1, "add_offset": 10.0, "_FillValue": np.int16(-9999)}
RANGE, LEAST = {"valid_range": [0.0, 300.0]}, {"valid_min": np.float32(0)}
RANGED, FLAWED = NetCDF("f8", RANGE), NetCDF("f8", RANGE, -7)
PACKED_RANGE = PACKED | {"valid_range": np.int16([0, 300])}
MONTHS = "months since 2000-01-01"
LONE = {
    "floats": NetCDF("f4", LEAST, -500),
    "a greatest": NetCDF("f4", {"valid_max": np.float32(300)}, 999),
    "packed": NetCDF("i2", PACKED | {"valid_min": np.int16(-100)}, -500),
    "packed, in true units": NetCDF("i2", PACKED | {"valid_min": 0.0}, -500),
}
ODD = {
    "never written": NetCDF("u2", {}, "unwritten"),
    "never written, beside a limit": NetCDF("u2", {"valid_min": np.uint16(0)}, "unwritten"),
    "never written, packed": NetCDF("i2", {"scale_factor": np.float32(0.1)}, "unwritten"),
    "never written, floats": NetCDF("f4", {}, "unwritten"),
    "a mark in double precision": NetCDF("f4", {"missing_value": 1e20}, 1e20),
    "out of range": NetCDF("f4", {"valid_range": np.float32([0, 500])}, -7),
    "unsigned": NetCDF("i2", {"_Unsigned": "true", "valid_max": np.int16(-9)}, -2),
}
DAILY = {
    "floats": NetCDF("f8", RANGE, -7, has_days=True),
    "packed": NetCDF("i2", PACKED_RANGE, -3000, has_days=True),
    "bytes": NetCDF("u1", {"valid_range": np.uint8([0, 249])}, 254, has_days=True),
}
OVER_DAYS = {
    "a mean": lambda it: it.mean("time"),
    "a monthly mean": monthly,
    "a monthly mean of the land": then(monthly, west),
    "a month in Celsius": lambda it: monthly(it) - 273.15,
    "a rolling mean": lambda it: it.rolling(time=7, min_periods=1).mean().isel(time=8),
    "an anomaly": lambda it: it.isel(time=0) - it.mean("time"),
    "some days in another unit": lambda it: it.isel(time=slice(1, 4)).mean("time") / 1000,
    "whole days averaged": lambda it: it.isel(time=slice(5, None)).mean("time"),
    "a whole day by a slice": lambda it: it.sel(time=slice("2020-01-01", "2020-01-01")).astype(float),
    "a whole day's logarithm": lambda it: np.log(it.isel(time=0).astype(float)),
    "a whole day cut and turned": lambda it: it.isel(time=0).where(it.x < 510e3, drop=True).transpose(),
    "a day thinned": lambda it: it.isel(time=2).thin(2),
    "a day's axes renamed": lambda it: it.isel(time=2).rename(x="easting", y="northing"),
    "a day coarsened": lambda it: it.isel(time=2).coarsen(x=3, y=3).mean(),
    "a day warped, in Celsius": lambda it: warped(it.isel(time=0)) - 273.15,
}
AFTER_NODATA = {
    "untouched": unchanged,
    "classes": lambda it: it // 50,
    "an index": lambda it: it.assign(red=(1.0 * it.nir - it.red) / (1.0 * it.nir + it.red)),
    "in Celsius": lambda it: it - 273.15,
    "coarsened": lambda it: it.coarsen(x=3, y=3).mean(),
    "thinned": lambda it: it.thin(2),
    "warped": warped,
    "masked": west,
    "as floats": lambda it: it.astype(float),
    "changed in place": in_place(2, 3),
    "other numbers": lambda it: it.assign(red=it.red.copy(data=ELEVATION % 3)),
}

IMAGES = {
    **{
        f"nodata {file.nodata:g} in {file.kind}, {what}": Case(
            file, variables, step, is_right="plainly" if what in ("untouched", "thinned") else None
        )
        for file in (ZERO, BYTES, SIGNED, FLOATS)
        for what, step in AFTER_NODATA.items()
    },
    **{
        f"masked=True, {what}": Case(
            ZERO, lambda it: variables(it, masked=True).astype(float), step, is_right="plainly"
        )
        for what, step in AFTER_NODATA.items()
    },
    "no nodata": Case(BARE, bands(), is_right="plainly"),
    "classes, and no empty cell": Case(
        WHOLE, variables, lambda it: it.assign(nir=it.nir // 50), "red ~ C(nir)", "vouched"
    ),
    "the end of single precision": Case(Image(-3.4e38, "float32", hole=np.finfo("f4").min), singly()),
    "a mask": Case(Image(hole=7, has_mask=True), singly()),
    "a mask, applied": Case(Image(hole=7, has_mask=True), singly(masked=True), is_right="plainly"),
    "masked by hand": Case(Image(65535), lambda it: (it := apart(stack(it))).where(it != 65535), is_right="vouched"),
    "masked, then filled": Case(ZERO, lambda it: apart(stack(it, masked=True).fillna(0).rio.write_nodata(0))),
    "clouds set to the nodata": Case(
        SCALED, bands(), lambda it: it.where(it.x < 510e3, it.attrs.get("_FillValue", np.nan))
    ),
    **{
        f"packed, {what}": Case(KELVIN, singly(masked=True), step)
        for what, step in {
            "untouched": unchanged,
            "masked": west,
            "cut": lambda it: it.rio.clip_box(502e3, 5490e3, 510e3, 5498e3),
            "warped": warped,
            "sorted": lambda it: it.sortby("y"),
            "a difference": lambda it: it.assign(red=it.red - it.nir),
            "a difference in place": lambda it: in_place(1, -it.nir.values)(it),
        }.items()
    },
    **{
        f"unpacked by hand, {what}": Case(
            KELVIN, lambda it: apart(stack(it, masked=True).astype(float) * 0.003 + 300.7), step, is_right="vouched"
        )
        for what, step in {
            "in Celsius": lambda it: it - 273.15,
            "rounded": lambda it: (10 * it + 1e-3).round(),
            "an indicator": lambda it: (it > 301.001) * 1.0,
        }.items()
    },
    "floats unpacked in place": Case(
        Image(0, "float64", (0.02, 0.02)), then(singly(masked=True), in_place(0.02)), is_right="vouched"
    ),
    "an unused layer has marks": Case(SCALED, variables, added(ELEVATION), "more ~ 1", "plainly"),
}

BANDS = {
    **{
        f"split, nodata {file.nodata} and scale {file.scales[0]}, {what}": Case(file, *ways, formula="red ~ nir")
        for file in (ZERO, SCALED, BYTES, SIGNED)
        for what, ways in {
            "untouched": (bands(),),
            "given a unit": (bands(), lambda it: it.assign(red=it.red.assign_attrs(units="1"))),
            "warped": (bands(), warped),
            "masked": (bands(), west),
            "one band masked": (bands(), lambda it: it.assign(red=west(it.red))),
            "one band capped": (bands(masked=True), lambda it: it.assign(nir=it.nir.clip(max=200))),
            "masked, and a layer added": (bands(), then(west, added(ELEVATION))),
            "masked from memory": (under_clouds(is_saved=False),),
            "masked by a NetCDF file": (under_clouds(is_saved=True),),
            "clipped first": before_splitting(clipped),
            "warped first": before_splitting(warped),
            "padded first": before_splitting(padded),
            "in degrees first": before_splitting(in_degrees),
            "from a file each": (a_file_each(),),
            "from a file each, masked": (a_file_each(masked=True),),
            "saved": (lambda it: load_dataset(saved(split(stack(it)), it)),),
            "saved and masked": (lambda it: load_dataset(saved(split(stack(it)), it)), west),
            "saved, and read": (lambda it: cholla.read(saved(split(stack(it)), it)),),
        }.items()
    },
    **{
        f"added beside nodata {file.nodata} and scale {file.scales[0]}, {what}": Case(file, bands(), *ways, "vouched")
        for file in (
            WHOLE,
            Image(255, "uint8", has_holes=False),
            Image(scales=(1e-4, 1e-4)),
            Image(-9999, "float32", has_holes=False),
        )
        for what, ways in {
            "an index": (with_index, "ndvi ~ more"),
            "without the bands": (lambda it: with_index(it)[["ndvi", "more"]], "ndvi ~ more"),
            "then masked": (then(with_index, west), "ndvi ~ more"),
            "255 m": (added(ELEVATION), "more ~ 1"),
            "its own -9999": (added(ELEVATION % 50 - 9999), "more ~ 1"),
            "a copy": (copied(ELEVATION % 3), "more ~ 1"),
            "a thinned copy": (then(copied(ELEVATION % 4), lambda it: it.thin(2)), "more ~ 1"),
            "a padded copy": (then(copied(ELEVATION % 4), padded), "more ~ 1"),
        }.items()
    },
    "added, and saved": Case(
        WHOLE,
        lambda it: cholla.read(saved(added(ELEVATION % 4)(split(stack(it))), it)),
        lambda it: it if "more" in it else added(ELEVATION % 4)(it),
        "more ~ 1",
        "vouched",
    ),
    "added from another image": Case(BARE, of_another_image, is_right="vouched"),
    "added from NetCDF": Case(NetCDF("f8"), beside_bands, is_right="vouched"),
    "split, unpacked by hand, and saved": Case(
        SCALED,
        lambda it: cholla.read(saved(split(stack(it, masked=True)).astype(float) * 1e-4, it)),
        is_right="vouched",
    ),
    **{
        f"scales {file.scales}, {what}": Case(file, *ways, formula="nir ~ 1")
        for file in (UNLIKE, FIRST_PLAIN, SECOND_PLAIN)
        for what, ways in {
            "split": (bands(),),
            "split, masked": (bands(masked=True),),
            "one band": (lambda it: stack(it).sel(band=2).to_dataset(name="nir"),),
            "its band forgotten": (singly(masked=True),),
            "relabelled": (lambda it: stack(it).assign_coords(band=[0, 1]).sel(band=1).to_dataset(name="nir"),),
            "all saved": (resaved(stack, 1),),
            "saved along time": (resaved(lambda it: stack(it).rename(band="time"), 1),),
            "saved in another order": (resaved(lambda it: stack(it).sel(band=[2, 1])),),
            "one saved": (resaved(lambda it: stack(it).sel(band=2)),),
            "one saved, then masked": (resaved(lambda it: stack(it).sel(band=2)), west),
            "one saved, and read": (lambda it: cholla.read(saved(stack(it).sel(band=2).rename("nir"), it)),),
        }.items()
    },
    **{
        f"a band of unlike ones unpacked by hand{what}": Case(FIRST_PLAIN, opener, unchanged, "nir ~ 1", "vouched")
        for unpacked in [lambda it: stack(it, masked=True).sel(band=2).astype(float) * 0.01]
        for what, opener in {
            "": lambda it, unpacked=unpacked: unpacked(it).to_dataset(name="nir"),
            ", and saved": resaved(unpacked, masked=True),
            ", saved and unpacked": resaved(unpacked, mask_and_scale=True),
        }.items()
    },
}

NETCDF = {
    "only a fill and a scale": Case(NetCDF("i2", PACKED, -9999), load_dataset, west, is_right="plainly"),
    **{
        f"a valid range of {kind}, {what}": Case(
            file, load_dataset, step, is_right="plainly" if step is unchanged else "vouched"
        )
        for kind, file in {"floats": RANGED, "packed cells": NetCDF("i2", PACKED_RANGE)}.items()
        for what, step in {
            "untouched": unchanged,
            "in another unit": lambda it: it * 3.6,
            "in place": in_place(3.6),
            "a copy": lambda it: it.assign(red=it.red.copy(data=it.red.values - 20)),
            "renamed, in place": then(lambda it: it[["nir"]].rename(nir="red"), in_place(3.6)),
            "moved, in place": then(moved, in_place(3.6)),
            "in place, with its range": in_place(1, -273.15, valid_range=[-273.15, 26.85]),
            "in place, and narrowed": then(in_place(1, 0.5, valid_range=[0.0, 30.0]), lambda it: it.where(it < 30)),
        }.items()
    },
    "in months, in place": Case(
        NetCDF("f8", RANGE, time_unit=MONTHS), lambda it: load_dataset(it, decode_times=False), in_place(3.6)
    ),
    "in a group, in place": Case(
        NetCDF("f8", RANGE, group="data"), lambda it: load_dataset(it, group="data"), in_place(3.6)
    ),
    "joined, in place": Case(RANGED, from_two_files(load_dataset, stacked), in_place(3.6), is_right="vouched"),
    **{
        f"invalid cells in {file.kind}, {what}": Case(file, opener, step)
        for file in (
            FLAWED,
            NetCDF("i2", PACKED_RANGE, -3000),
            *(
                NetCDF(kind, {"scale_factor": 0.02, "valid_range": np.array([1, 65535], kind)}, 0)
                for kind in ("u2", "i4")
            ),
        )
        for what, (opener, step) in {
            "cut": (load_dataset, lambda it: it.isel(x=slice(10))),
            "masked": (load_dataset, west),
            "moved into the range": (lambda it: load_dataset(it).drop_encoding(), lambda it: it / 100 + 1),
            "all moved out of it": (lambda it: load_dataset(it).drop_encoding(), lambda it: it - 1000),
        }.items()
    },
    **{
        f"a lone limit, {kind}, {what}": Case(file, *ways)
        for kind, file in LONE.items()
        for what, ways in {
            "untouched": (xarray.open_dataset,),
            "as stored": (lambda it: load_dataset(it, mask_and_scale=False),),
            "by GDAL": (by_gdal(),),
            "by GDAL, masked": (by_gdal(masked=True),),
            "by GDAL, renamed": (by_gdal(masked=True), lambda it: it[["nir"]].rename(nir="red")),
            "by GDAL, joined": (from_two_files(by_gdal(), stacked),),
            "joined": (from_two_files(load_dataset, stacked),),
            "warped": (load_dataset, warped),
            "moved": (load_dataset, moved),
            "moved and changed": (load_dataset, then(moved, in_place(1, -20))),
            "changed into its range": (load_dataset, in_place(0.1, 100)),
        }.items()
    },
    "a lone limit in a group": Case(NetCDF("f4", LEAST, -5, group="data"), by_gdal(masked=True)),
    "a lone limit in months": Case(NetCDF("f4", LEAST, -5, time_unit=MONTHS), by_gdal(masked=True, decode_times=False)),
    **{
        f"{kind}, {what}": Case(file, opener)
        for kind, file in ODD.items()
        for what, opener in {
            "alone": load_dataset,
            "stacked": from_two_files(load_dataset, stacked),
            "side by side": from_two_files(load_dataset, tiled),
        }.items()
    },
    **{
        f"days of {kind}, {what}": Case(file, load_dataset, step)
        for kind, file in DAILY.items()
        for what, step in OVER_DAYS.items()
    },
    **{
        f"days masked by hand, {what}": Case(DAILY["floats"], masked_by_hand, step, is_right="vouched")
        for what, step in OVER_DAYS.items()
    },
}
CASES = IMAGES | BANDS | NETCDF


@pytest.fixture
def answer(connection):
    def answer(data, formula="red ~ 1", **options):
        # Without an intercept, an offset shows too.
        model = cholla.Model(data, formula + " - 1", cluster=connection, **options)
        return model.n, pytest.approx(model.loglik(POINT), rel=1e-8) if options else model.loglik(POINT)

    return answer


@pytest.fixture
def right(answer):
    def right(truth, formula="red ~ 1"):
        axes = next(it for it in (["x", "y"], ["lon", "lat"], ["easting", "northing"]) if it[0] in truth.dims)
        return answer(truth.to_dataframe().reset_index(), formula, coordinates=axes, drop_missing=True)

    return right


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_a_raster_is_right_or_its_refusal_makes_it_so(case, answer, right, tmp_path):
    path, truth = case.file.write(tmp_path)
    expected, own = right(case.step(truth), case.formula), case.step(case.opener(path).load())
    try:
        assert answer(own, case.formula) == expected
    except cholla.InvalidInput as refusal:
        assert case.is_right != "plainly" and "`cholla.read`" in str(refusal), refusal
        if case.is_right:
            assert "cholla.as_is" in str(refusal) and answer(cholla.as_is(own), case.formula) == expected
    assert answer(case.step(cholla.read(path, group=getattr(case.file, "group", None))), case.formula) == expected


FILES = {repr(it.file): it.file for it in CASES.values() if not getattr(it.file, "group", None)}


@pytest.mark.parametrize("file", FILES.values(), ids=range(len(FILES)))
def test_a_path_is_right(file, answer, right, tmp_path):
    path, truth = file.write(tmp_path)
    if "time" in truth.dims:
        with pytest.raises(cholla.InvalidInput, match="select="):
            answer(path)
        path, truth = cholla.read(path, "red", select={"time": "2020-01-03"}), truth.isel(time=2)
        assert list(path) == ["red"]
    assert answer(path) == right(truth)


@pytest.mark.parametrize("how", [{}, {"mask_and_scale": True}])
def test_a_nodata_that_the_file_lacks_is_masked_by_hand(how, answer, right, tmp_path):
    path, truth = Image(hole=0).write(tmp_path)
    own = split(stack(path, **how).rio.write_nodata(0))
    with pytest.raises(cholla.InvalidInput, match=r"as_is\(dataset\)"):
        answer(own)
    assert answer(cholla.as_is(own.where(own != 0))) == right(truth)


def test_a_band_that_has_left_its_marks_behind_shows_its_range(connection, tmp_path, capsys):
    """Nothing tells it from an array that was made by hand, but that its nodata is a usual code."""
    band = split(stack(SIGNED.write(tmp_path)[0])).red
    with pytest.raises(cholla.InvalidInput, match="'-9999' is a usual code"):
        cholla.Model(band, cluster=connection)
    assert cholla.Model(band, missing="none", cluster=connection).n == 180
    assert "'red' runs from -9999 to 249; 0 of its 180 cells are empty" in capsys.readouterr().err


def test_marks_matter_only_where_a_layer_is_used(connection, tmp_path):
    path, truth = SCALED.write(tmp_path)
    flat, sloped = (cholla.Model(path, it, cluster=connection) for it in ("red ~ 1", "red ~ nir"))
    found = flat.predict(POINT, variables(path), draws=2)
    assert found.mean == pytest.approx(flat.predict(POINT, truth).mean, abs=1e-4)
    for use in lambda: sloped.predict(POINT, variables(path)), lambda: found.regions(variables(path).nir):
        with pytest.raises(cholla.InvalidInput, match="'nir' has a `_FillValue`"):
            use()


@pytest.mark.parametrize(
    ("crs", "corner", "side"),
    [(UTM, (790, 5820), 5), ("EPSG:27700", (300, 300), 5), (UTM, (1, 1), 1), ("+proj=laea +lat_0=50", (0, 0), 0.02)],
)
def test_axes_in_km_are_believed_only_of_a_file(crs, corner, side, connection, tmp_path):
    lines = {name: at + side * np.arange(5.0) for name, at in zip("xy", corner, strict=True)}
    cells = {"value": (PLANE, ELEVATION[:5, :5] % 7)}
    km = xarray.Dataset(cells, {name: (name, it, {"units": "km"}) for name, it in lines.items()}).rio.write_crs(crs)
    km.to_netcdf(path := tmp_path / "km.nc")
    stale = km.assign_coords(x=km.x * 1000, y=km.y * 1000)
    table = stale.to_dataframe(PLANE).reset_index()
    model, point = cholla.Model(table, crs=crs, cluster=connection), POINT | {"range": 1000 * side}
    for doubtful in km, stale, load_dataset(path), cholla.read(path).rio.write_crs(crs):
        with pytest.raises(cholla.InvalidInput, match="correct their `units`"):
            model.predict(point, doubtful)
    corrected = stale.assign_coords({name: stale[name].assign_attrs(units="m") for name in "xy"})
    for sound in path, cholla.read(path) * 2, corrected:
        assert model.predict(point, sound).mean == pytest.approx(model.predict(point, table).mean, abs=1e-4)


def test_a_mapping_called_none_is_no_missing_variable(connection, tmp_path):
    path, truth = NetCDF("f8", {"grid_mapping": "none"}).write(tmp_path)
    model = cholla.Model(truth, "red", crs=UTM, cluster=connection)
    assert model.predict(POINT, path).mean == pytest.approx(model.predict(POINT, truth).mean, abs=1e-4)


@pytest.mark.parametrize("is_projected", [False, True], ids=["from 355 to 2 degrees", "as the Met Office names them"])
def test_a_forecasts_axes_are_known_by_their_attributes(is_projected, cluster, connection, run, r_library, tmp_path):
    lines = {"y": 50 - np.arange(12) / 2, "x": np.arange(15) / 2 - 5}
    axes = {
        "Breite": ("Breite", lines["y"], {"units": "degrees_north"}),
        "Laenge": ("Laenge", lines["x"] % 360, {"units": "degrees_east"}),
    }
    if is_projected:
        axes = {f"{it}c": (f"{it}c", lines[it], {"standard_name": f"projection_{it}_coordinate"}) for it in PLANE}
    layers = {"value": (tuple(axes), ELEVATION % 7), "hourly": (("time", *axes), [ELEVATION] * 2)}
    xarray.Dataset(layers, axes).to_netcdf(path := tmp_path / "forecast.nc")
    table = xarray.Dataset({"value": (PLANE, ELEVATION % 7)}, lines).to_dataframe().reset_index()
    point, model = POINT | {"range": 3 if is_projected else 90}, cholla.Model(path, cluster=connection)
    right = pytest.approx(cholla.Model(table, geographic=not is_projected, cluster=connection).loglik(point), rel=2e-8)
    assert model.loglik(point) == right
    model.predict(point, path).save(tmp_path / "map.tif")
    assert list(cholla.read(tmp_path / "map.tif").x) == list(lines["x"])
    code = f'cat(sprintf("%.17g", cholla::cholla_likelihood(value ~ 1, "{path}")(c{tuple(point.values())})))'
    server = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    assert float(run("Rscript", "-e", code, R_LIBS=r_library, **server)) == right
