"""An image that was clipped to a polygon with `.rio.clip`, and then split with `to_dataset("band")`, has the nodata outside the polygon fitted, and loses its scale.
So has a band whose clouds were set to the nodata. A right client drops those cells, or refuses (P83)."""

import rioxarray
import shapely
from _bands import compare, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings, field = Findings(), shapely.Polygon([(5e5, 55e5), (515e3, 55e5), (5e5, 5488e3)])
with node() as folder:
    for nodata, scale in (-9999, 1), (0, 1e-4):
        path = tiff(folder / f"{nodata}.tif", stored, nodata, scale, "int16")
        clipped = lambda **how: rioxarray.open_rasterio(path, **how).rio.clip([field]).to_dataset("band").rename({1: "red", 2: "nir"})
        bands = opened(path)
        cases = {"control, masked=True": clipped(masked=True), "a. clipped": clipped(), "b. clouds": bands.assign(red=bands.red.where(bands.nir > 50, nodata))}
        for what, it in cases.items():
            compare(findings, f"nodata {nodata}, {what}", it, "red ~ 1", it.where(it != nodata) * scale)
verdict(findings.is_bug, findings.seen)
