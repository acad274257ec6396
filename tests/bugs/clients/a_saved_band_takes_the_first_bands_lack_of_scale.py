"""The second band of an image, whose scale is 0.01, is saved by itself as NetCDF while packed, and opened again by rioxarray.
If the first band has no scale, Python fits the stored numbers in silence. A right client scales them, or refuses (P83)."""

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
        layer = rioxarray.open_rasterio(path).rename("v").rio.write_coordinate_system().sel(band=2)
        layer.to_netcdf(saved := folder / f"{first}.nc")
        truth = (layer.drop_vars("band") * 0.01).drop_attrs(deep=False).to_dataset()
        compare(findings, what, rioxarray.open_rasterio(saved)[0].rename("v"), "v ~ 1", truth)
verdict(findings.is_bug, findings.seen)
