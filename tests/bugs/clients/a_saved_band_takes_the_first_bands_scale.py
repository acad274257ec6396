"""One band of an image with unlike scales is saved as NetCDF, and opened again by rioxarray. Python gives it the scale of the image's first band,
in silence, though it had none or was unpacked by hand. A right client fits the file's numbers, as it does by the file's path (P83)."""

import rasterio
import rioxarray
import xarray
from _bands import compare, stored, tiff
from _maps_common import UTM, Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    for what, scales in {"a. a band with no scale": (1e-4, 1), "b. unpacked by hand": (1e-4, 0.1), "control, no scales": (1, 1)}.items():
        with rasterio.open(path := tiff(folder / f"{what}.tif", stored, 65535), "r+") as image:
            image.scales = scales
        band = rioxarray.open_rasterio(path, masked=True).sel(band=2).astype(float) * scales[1]
        band.rename("v").rio.write_crs(UTM).rio.write_coordinate_system().to_netcdf(saved := folder / f"{what}.nc")
        truth = xarray.load_dataset(saved)
        compare(findings, f"{what}, by path", saved, "v ~ 1", truth)
        compare(findings, f"{what}, by rioxarray", rioxarray.open_rasterio(saved, masked=True), "v ~ 1", truth)
        compare(findings, f"{what}, by rioxarray, mask_and_scale", rioxarray.open_rasterio(saved, mask_and_scale=True), "v ~ 1", truth)
verdict(findings.is_bug, findings.seen)
