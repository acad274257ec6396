"""A band of `to_dataset("band")` that was masked with `.where` has its nodata of 0 fitted, and loses its scale, if any other layer is untouched.
A right client drops and scales, or refuses (P83)."""

import rioxarray
from _bands import compare, elevation, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    dem = rioxarray.open_rasterio(tiff(folder / "dem.tif", elevation[None], -9999, kind="int16")).squeeze("band", drop=True)
    for what, nodata, scale in ("control, nodata 255", 255, 1), ("nodata 0", 0, 1), ("a scale", 255, 1e-4):
        stored[:, 0, :5] = nodata
        bands = opened(tiff(folder / f"{what}.tif", stored, nodata, scale))
        is_low = (dem < 350).drop_attrs()
        truth = bands.where(is_low & (bands != nodata)) * scale
        compare(findings, f"{what}, control, whole masked", bands.where(is_low), "red ~ 1", truth)
        compare(findings, f"{what}, a. one band masked", bands.assign(red=bands.red.where(is_low)), "red ~ 1", truth)
        compare(findings, f"{what}, b. whole masked, then a DEM added", bands.where(is_low).assign(dem=dem), "red ~ 1", truth)
verdict(findings.is_bug, findings.seen)
