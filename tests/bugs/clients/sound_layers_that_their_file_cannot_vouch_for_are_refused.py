"""Sound layers are refused, since they look like ones whose scale, nodata or limit still has to be applied, or no longer holds. A right client fits them."""

import numpy as np
import rasterio
import rioxarray
import xarray
from _bands import compare, elevation, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

axes = {"y": ("y", 55e5 - 1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 5e5 + 1e3 * np.arange(15), {"axis": "X"})}
findings = Findings(is_sound=True)
with node() as folder:
    with rasterio.open(path := tiff(folder / "unlike.tif", stored, 65535), "r+") as image:
        image.scales = 0.01, 0.1
    band = (rioxarray.open_rasterio(path, masked=True).sel(band=2).astype(float) * 0.1).to_dataset(name="v")
    compare(findings, "a. a band with a scale of its own, unpacked by hand", band, "v ~ 1", band)
    bands = opened(tiff(folder / "zero.tif", stored, 0)).assign(slope=(("y", "x"), elevation % 4))
    bands.to_netcdf(path := folder / "saved.nc")
    compare(findings, "b. a layer that was saved with bands", path, "slope ~ 1", bands)
    paths = [folder / f"{day}.nc" for day in (0, 1)]
    for cells, path in zip(stored - 10.0, paths, strict=True):
        xarray.Dataset({"v": (("y", "x"), cells, {"valid_min": 0.0})}, axes).to_netcdf(path)
    day = xarray.concat([rioxarray.open_rasterio(it)[0] for it in paths], "time")[1].to_dataset(name="v")
    compare(findings, "c. stacked days with cells past a lone limit, through rioxarray", day, "v ~ 1", day.where(day >= 0))
verdict(findings.is_bug, findings.seen)
