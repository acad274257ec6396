"""The checks of a layer's nodata and valid range against its file must not refuse sound layers, nor miss a change in place (P83)."""

import numpy as np
import rioxarray
import xarray
from _bands import compare, elevation, opened, stored, tiff
from _maps_common import UTM, Findings, node
from verdict import verdict

findings = Findings(is_sound=True)


def check(what, layer, truth):
    compare(findings, what, layer.rename("value"), "value ~ 1", truth.rename("value").to_dataset())


with node() as folder:
    stored[0, 0, :5] = stored[1, 3, :4] = 0
    images = [rioxarray.open_rasterio(tiff(folder / f"{nth}.tif", stored[[nth]], 0)) for nth in (0, 1)]
    image, signed = images[0], rioxarray.open_rasterio(tiff(folder / "signed.tif", np.where(stored, stored, -9999)[:1], -9999, kind="int16"))
    for what, it in {
        "stacked": xarray.concat(images, "band")[1],
        "reprojected": image.rio.reproject(3035),
        "thinned": image[:, ::2, ::2],
        "made by hand": xarray.DataArray(stored[0], image[0].coords, ("y", "x")).rio.write_nodata(0),
    }.items():
        check(f"nodata 0, {what}", it, it.where(it != 0))
    for what, it in {"masked": signed.where(signed.x < 510e3), "as floats": signed.astype(float), "in Celsius": signed.where(signed > 0) - 273.15}.items():
        check(f"nodata -9999, {what}", it, it.where(it != -9999))
    for nodata, kind in (255, "uint8"), (-999, "int16"):
        classes = rioxarray.open_rasterio(tiff(folder / f"{kind}.tif", np.where(stored, stored % 9, nodata)[:1], nodata, kind=kind))
        check(f"nodata {nodata}, far from the rest", classes.astype(float), classes.where(classes != nodata))

    axes = {"time": [1, 2], "y": ("y", -1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 1e3 * np.arange(15), {"axis": "X"})}
    rain = np.where(stored, stored / 5, -7 - elevation / 10)
    for what, limit in ("floats", 0.0), ("packed", np.int16(-100)), ("packed, in true units", 0.0):
        encoding = {"dtype": "i2", "scale_factor": 0.1, "add_offset": 10.0, "_FillValue": -9999} if "packed" in what else {}
        file = xarray.Dataset({"rain": (tuple(axes), rain, {"valid_min": limit}), "other": (tuple(axes), rain)}, axes)
        paths = [folder / f"{what}{nth}.nc" for nth in (0, 1)]
        for nth, path in enumerate(paths):
            file.isel(time=[nth]).to_netcdf(path, encoding={"rain": encoding})
        days = [xarray.load_dataset(path).rain for path in paths]
        day, moved = days[0], days[0].assign_coords(x=days[0].x + 77)
        for step, it in {"joined": xarray.concat(days, "time")[1], "moved": moved, "reprojected": day.rio.write_crs(UTM).rio.reproject(3035)}.items():
            check(f"{what}, {step}", it, it.where(it >= 0))
        truth = day.where(day >= 0)
        check(f"{what}, as stored", xarray.load_dataset(paths[0], mask_and_scale=False).rain, truth)
        for how in {}, {"masked": True}:
            check(f"{what}, by rioxarray {how}", rioxarray.open_rasterio(paths[0], **how).rain, truth)
        beside = opened(tiff(folder / "bands.tif", stored, 0, 1e-4))
        beside["other"] = xarray.load_dataset(paths[0]).other[0].assign_coords(x=beside.x, y=beside.y)
        compare(findings, f"{what}, beside bands", beside, "other ~ 1", beside)
        findings.is_sound = False
        check(f"{what}, changed into its range", day.copy(data=day.values + 100), truth + 100)
        findings.is_sound = True

    findings.is_sound = False
    bands = opened(tiff(folder / "bands.tif", stored, 0, 1e-4))
    warped = bands.assign(dem=bands.red.copy(data=(elevation % 4).astype("u2"))).rio.pad_box(498e3, 5486e3, 517e3, 5502e3)
    warped = warped.assign(dem=warped.dem.drop_attrs())
    compare(findings, "a padded copy with other numbers", warped, "dem ~ 1", warped)
verdict(findings.is_bug, findings.seen)
