"""Bands of an image with unlike scales are saved as NetCDF while packed, and opened again by rioxarray. If some were left out, or their dimension
was renamed, Python fits the stored numbers in silence. A right client scales them, or refuses (P83)."""

import rasterio
import rioxarray
from _bands import compare, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings, SCALES = Findings(), (0.1, 0.01, 2)
with node() as folder:
    with rasterio.open(path := tiff(folder / "image.tif", stored[[0, 1, 0]], -999, kind="int16"), "r+") as file:
        file.scales = SCALES
    image = rioxarray.open_rasterio(path).rename("v").rio.write_coordinate_system()
    truth = (image.sel(band=2, drop=True) * SCALES[1]).drop_attrs(deep=False).to_dataset()
    for what, part in {"control, all": image, "a. along time": image.rename(band="time"), "b. two of three": image.sel(band=[1, 2])}.items():
        part.to_netcdf(saved := folder / f"{what}.nc")
        compare(findings, what, rioxarray.open_rasterio(saved)[1], "v ~ 1", truth)
verdict(findings.is_bug, findings.seen)
