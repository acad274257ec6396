"""Python refuses a layer with a valid range after any step, though its file has no invalid cell. And `grid_mapping = "none"` is taken for a missing variable."""

import warnings

import cholla
import numpy as np
import rasterio
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Findings, node, r, survey, unless_refused
from verdict import verdict

warnings.simplefilter("ignore")
rng, findings = np.random.default_rng(0), Findings(is_sound=True)


def compare(what, layer, scale=1):
    right = cholla.Model(layer.drop_attrs(deep=False).astype(float) * scale).loglik(PARAMETERS)
    findings.loglik(what, unless_refused(lambda: cholla.Model(layer).loglik(PARAMETERS)), right)


with node() as folder:
    axes = {"time": [1, 2], "y": 5500e3 + 1e3 * np.arange(12), "x": 500e3 + 1e3 * np.arange(15)}
    stored = rng.integers(3000, 9000, (2, 12, 15)).astype("i2")
    stored[1, 0, 0] = -3000
    layers = {
        "ndvi": (tuple(axes), stored, {"scale_factor": 1e-4, "valid_range": np.array([-2000, 10000], "i2")}),
        "share": (tuple(axes), 100 * rng.random((2, 12, 15)), {"valid_range": np.array([0, 100], "i2")}),
        "kelvin": (tuple(axes), 280 + rng.random((2, 12, 15)), {"valid_range": [150.0, 350.0], "grid_mapping": "none"}),
    }
    xarray.Dataset(layers, axes).to_netcdf(folder / "t.nc")
    file = xarray.load_dataset(folder / "t.nc")
    first, second = file.ndvi.isel(time=0), file.ndvi.isel(time=1)
    compare("masked", first.where(first.x < 510e3))
    compare("renamed", first.where(first.x < 510e3, drop=True).rename("green").T)
    compare("coarsened", first.coarsen(x=3, y=3).mean())
    compare("its invalid cell masked", second.where(second > 0))
    compare("never packed", file.share.mean("time"))
    compare("in other units", file.kelvin.isel(time=0) - 273.15)
    findings.refusal("control, an invalid cell in a coarse one", unless_refused(lambda: cholla.Model(second.coarsen(x=3, y=3).mean())))
    findings.refusal("control, an invalid cell in a mean", unless_refused(lambda: cholla.Model(file.ndvi.mean("time"))))

    with rasterio.open(folder / "t.tif", "w", "GTiff", 15, 12, 2, UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), "int16", -3000) as image:
        image.write(stored)
        image.scales = [1e-4] * 2
    band = rioxarray.open_rasterio(folder / "t.tif", masked=True).sel(band=2)
    for what, layer in ("clipped", band.rio.clip_box(502e3, 5490e3, 510e3, 5498e3)), ("reprojected", band.rio.reproject("EPSG:32633")), ("sorted", band.sortby("y")):
        compare(f"packed, {what}", layer, 1e-4)

    file[["kelvin"]].isel(time=0, drop=True).sortby("y", ascending=False).to_netcdf(folder / "none.nc")
    survey(120).to_csv(folder / "data.csv", index=False)
    right = cholla.Model(folder / "data.csv").predict(PARAMETERS, folder / "none.nc").mean
    findings.means("no mapping, Python", unless_refused(lambda: cholla.Model(folder / "data.csv", crs=UTM).predict(PARAMETERS, folder / "none.nc").mean), right)
    findings.means("no mapping, R", r(folder, f'map <- predict(cholla(value ~ 1, "data.csv", crs = "{UTM}", fixed = p), "none.nc"); terra::values(map$mean)'), right)
verdict(findings.is_bug, findings.seen)
