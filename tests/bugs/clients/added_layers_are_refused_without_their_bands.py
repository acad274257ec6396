"""Layers that were added to `to_dataset("band")` are refused, with or without the bands, if those have a scale or a nodata that the layer holds. A right client fits them."""

from _bands import compare, elevation, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings(is_sound=True)
with node() as folder:
    for what, nodata, scale in ("nodata 0", 0, 1), ("a scale", None, 1e-4):
        bands = opened(tiff(folder / f"{nodata}.tif", stored, nodata, scale))
        bands["ndvi"] = (1.0 * bands.nir - bands.red) / (1.0 * bands.nir + bands.red)
        bands["slope"] = ("y", "x"), elevation % 4
        compare(findings, f"{what}, with the bands", bands, "ndvi ~ slope", bands)
        compare(findings, f"{what}, without them", bands[["ndvi", "slope"]], "ndvi ~ slope", bands)
verdict(findings.is_bug, findings.seen)
