"""A fix that checked layers against their files scaled a saved band twice, dropped sound cells at a lone limit, fitted the empty cells of stacked days,
took memory as the square of an image's cells, and refused sound images. A right client fits each of these, in a few MiB (P83)."""

import tracemalloc

import cholla
import netCDF4
import numpy as np
import pandas as pd
import rasterio
import rioxarray
import xarray
from _bands import compare, stored, tiff
from _maps_common import UTM, Findings, node
from verdict import verdict

axes = {"y": ("y", 55e5 - 1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 5e5 + 1e3 * np.arange(15), {"axis": "X"})}
findings = Findings(is_sound=True)


def table(cells, name="v"):
    return xarray.Dataset({name: (("y", "x"), cells)}, axes)


def saved_band(folder):
    with rasterio.open(path := tiff(folder / "image.tif", stored, 65535), "r+") as image:
        image.scales = 0.01, 0.1
    band = (rioxarray.open_rasterio(path, masked=True).sel(band=2).astype(float) * 0.1).rename("v")
    for what, it in {"control, without attributes": band.drop_attrs(deep=False), "saved": band}.items():
        it.to_netcdf(saved := folder / f"{what}.nc")
        compare(findings, what, saved, "v ~ 1", xarray.load_dataset(saved))


def lone_limits(folder):
    rain = stored[0] / 5
    packed = {"dtype": "i2", "scale_factor": 0.1, "add_offset": 30.0, "_FillValue": -9999}
    file = xarray.Dataset({name: (("y", "x"), rain, {"valid_min": 0.0}) for name in ("v", "snow")}, axes)
    file.to_netcdf(two := folder / "two.nc", encoding=dict.fromkeys(file, packed))
    file[["v"]].to_netcdf(group := folder / "group.nc", group="data", encoding={"v": packed})
    monthly = file[["v"]].expand_dims(time=[1]).assign_coords(time=("time", [1], {"units": "months since 2000-01-01"}))
    monthly.to_netcdf(months := folder / "months.nc", encoding={"v": packed})
    opened = lambda path, **how: rioxarray.open_rasterio(path, masked=True, **how)
    compare(findings, "control", opened(two), "v ~ 1", table(rain))
    compare(findings, "a. renamed", opened(two).rename(v="rain"), "rain ~ 1", table(rain, "rain"))
    compare(findings, "b. in a group", opened(group), "v ~ 1", table(rain))
    compare(findings, "c. months", opened(months, decode_times=False), "v ~ 1", table(rain))


def stacked_days(folder):
    cases = {
        "a. never written": ("u2", {"valid_min": np.uint16(0)}, None),
        "b. a mark in double precision": ("f4", {"valid_min": np.float32(0), "missing_value": 1e20}, 1e20),
        "c. out of range": ("f4", {"valid_range": np.float32([0, 500])}, -7),
    }
    for what, (kind, about, hole) in cases.items():
        paths = [folder / f"{what}{day}.nc" for day in (0, 1)]
        for day, path in enumerate(paths):
            with netCDF4.Dataset(path, "w") as file:
                for name, (_, lines, _) in axes.items():
                    file.createDimension(name, len(lines))
                    file.createVariable(name, "f8", (name,))[:] = lines
                cells = file.createVariable("v", kind, ("y", "x"))
                cells.set_auto_mask(False)
                cells.setncatts(about)
                cells[day:] = stored[day, day:]
                if day and hole:
                    cells[0] = hole
        days, truth = [xarray.load_dataset(it) for it in paths], table(stored[1]).isel(y=slice(1, None))
        compare(findings, f"{what}, control, alone", days[1], "v ~ 1", truth)
        compare(findings, f"{what}, stacked", xarray.concat(days, pd.Index([0, 1], name="time")).sel(time=1), "v ~ 1", truth)
    east = days[1].assign_coords(x=days[1].x + 15e3)
    east.to_netcdf(folder / "east.nc")
    tiles = xarray.combine_by_coords([days[0], xarray.load_dataset(folder / "east.nc")])
    compare(findings, "d. tiles side by side", tiles, "v ~ 1", tiles.where(tiles >= 0))


def renamed_axes(folder):
    with rasterio.open(path := folder / "wide.tif", "w", "GTiff", 120, 120, 2, UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), "uint16", 0) as image:
        image.write(np.random.default_rng(0).integers(1, 250, (2, 120, 120)).astype("u2"))
    bands = rioxarray.open_rasterio(path).rio.reproject(4326).to_dataset("band").rename({1: "red", 2: "nir", "x": "lon", "y": "lat"})
    tracemalloc.start()
    cells, peak = cholla.Model(bands, "red ~ 1").n, tracemalloc.get_traced_memory()[1] >> 20
    tracemalloc.stop()
    findings.note(peak > 100 or cells != (bands.red != 0).sum(), f"lon and lat: {cells} cells in {peak} MiB")


def sound_images(folder):
    stored[:, 0, :5] = 0
    image = rioxarray.open_rasterio(path := tiff(folder / "zero.tif", stored[:1], 0)).rename("v")
    truth = image.where(image != 0).to_dataset()
    compare(findings, "control", image, "v ~ 1", truth)
    compare(findings, "a. a cloud mask, filled with the nodata", image.where(image.x < 510e3, image.rio.nodata), "v ~ 1", truth.where(truth.x < 510e3))
    compare(findings, "b. masked=True, then filled", rioxarray.open_rasterio(path, masked=True).rename("v").fillna(0).rio.write_nodata(0), "v ~ 1", truth)
    people = np.where(stored, stored, 65535)[:1]
    people[0, 5, 5] = 900
    image = rioxarray.open_rasterio(tiff(folder / "people.tif", people, 65535)).rename("v")
    image = image.where(image != image.rio.nodata)
    compare(findings, "c. masked as the refusal advises, with one large cell", image, "v ~ 1", image.to_dataset())
    with rasterio.open(path := tiff(folder / "unlike.tif", stored, 65535), "r+") as file:
        file.scales = 1e-4, 1
    bands = rioxarray.open_rasterio(path, masked=True).to_dataset("band").rename({1: "red", 2: "v"})
    compare(findings, "d. an unscaled band beside a scaled one", bands, "v ~ 1", bands)
    bands = rioxarray.open_rasterio(tiff(folder / "like.tif", stored, None, 1e-4), masked=True).to_dataset("band").rename({1: "red", 2: "v"})
    (bands.astype(float) * 1e-4).to_netcdf(saved := folder / "saved.nc")
    compare(findings, "e. bands scaled by hand and saved, by path", saved, "v ~ 1", xarray.load_dataset(saved))


with node() as folder:
    for case in saved_band, lone_limits, stacked_days, renamed_axes, sound_images:
        case(folder)
verdict(findings.is_bug, findings.seen)
