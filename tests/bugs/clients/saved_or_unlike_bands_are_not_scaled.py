"""Bands of `to_dataset("band")` that were saved as NetCDF have their nodata fitted, and one band of an image with unlike scales is not scaled.
A right client drops and scales, or refuses what it cannot tell (P83)."""

import rasterio
import rioxarray
import xarray
from _bands import compare, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    for nodata, scale in (0, 1), (0, 1e-4), (65535, 1):
        stored[:, 0, :5] = nodata
        bands = opened(image := tiff(folder / f"{nodata}-{scale}.tif", stored, nodata, scale))
        bands.to_netcdf(path := image.with_suffix(".nc"))
        for what, it in ("by its path", path), ("opened", xarray.load_dataset(path)), ("masked", xarray.load_dataset(path).where(bands.x > 0)):
            compare(findings, f"a. nodata {nodata}, scale {scale}, {what}", it, "red ~ nir", bands.where(bands != nodata) * scale)
    with rasterio.open(image, "r+") as file:
        file.scales, file.offsets = [0.01, 0.02], [0, 5]
    truth = (bands.nir.astype(float).where(bands.nir != nodata) * 0.02 + 5).rename("value").to_dataset()
    compare(findings, "b. its band forgotten", rioxarray.open_rasterio(image).sel(band=2, drop=True), "value ~ 1", truth)
    compare(findings, "b. relabelled", rioxarray.open_rasterio(image).assign_coords(band=[0, 1]).sel(band=1), "value ~ 1", truth)
    compare(findings, "b. split", opened(image).rename(nir="value"), "value ~ 1", truth)
    findings.is_sound = True
    for how in {}, {"masked": True}:
        compare(findings, f"b. one band, {how}", rioxarray.open_rasterio(image, **how).sel(band=2), "value ~ 1", truth)
verdict(findings.is_bug, findings.seen)
