"""A layer that is added to `to_dataset("band")` still loses the cells that equal the bands' nodata: 255 m of elevation beside an 8-bit image,
or every 0 if it was made with `.copy(data=...)`. A right client keeps them, or refuses (P83)."""

from _bands import compare, elevation, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    for what, nodata in ("control, no nodata", None), ("a. nodata 255", 255):
        bands = opened(tiff(folder / f"{nodata}.tif", stored, nodata, kind="uint8"))
        bands["elevation"] = ("y", "x"), elevation
        compare(findings, what, bands, "red ~ elevation", bands)
    bands = opened(tiff(folder / "0.tif", stored, 0))
    bands["forest"] = bands.red.copy(data=elevation % 3)
    compare(findings, "b. nodata 0, copy(data=)", bands, "red ~ forest", bands)
verdict(findings.is_bug, findings.seen)
