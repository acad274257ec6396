"""The second band of an image, whose scale is 0.01, is saved by itself as NetCDF while packed, opened again by rioxarray, and masked.
If the first band has no scale, Python fits the stored numbers in silence. So it goes wrong with bands that are saved in another order.
A right client scales them, or refuses (P83)."""

import rasterio
import rioxarray
from _bands import compare, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    for what, first in {"control, the first is scaled too": 0.1, "the first has no scale": 1}.items():
        with rasterio.open(path := tiff(folder / f"{first}.tif", stored[[0, 1, 0]], -999, kind="int16"), "r+") as file:
            file.scales = first, 0.01, 2
        image = rioxarray.open_rasterio(path).rename("v").rio.write_coordinate_system()
        image.sel(band=2).to_netcdf(saved := folder / f"{first}.nc")
        truth = (image.sel(band=2, drop=True) * 0.01).drop_attrs(deep=False).to_dataset()
        layer = rioxarray.open_rasterio(saved)[0].rename("v")
        compare(findings, what, layer.where(layer != -999), "v ~ 1", truth)
    image.sel(band=[2, 1, 3]).to_netcdf(saved := folder / "turned.nc")
    compare(findings, "saved in another order", rioxarray.open_rasterio(saved).sel(band=2).rename("v"), "v ~ 1", truth)
verdict(findings.is_bug, findings.seen)
