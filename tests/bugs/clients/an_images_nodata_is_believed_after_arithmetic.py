"""xarray keeps a GeoTIFF layer's `_FillValue` through arithmetic, and Python believes it. With nodata 0, the true zeros of a class or an index are dropped.
With -9999, empty cells that a step has moved are fitted. A right client gives the masked image's answer, or refuses, as it does for a scale or a valid range (P83)."""

import rioxarray
from _bands import compare, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings, holed = Findings(), stored.copy()
holed[:, 0, :5] = -9999
with node() as folder:
    full, gaps = tiff(folder / "full.tif", stored, 0), tiff(folder / "gaps.tif", holed, -9999, 1, "float32")
    cases = {
        "a. classes, no cell is empty": (full, "red ~ C(zone)", lambda it: it.assign(zone=it.nir // 50)),
        "b. an index, no cell is empty": (full, "ndvi ~ 1", lambda it: it.assign(ndvi=(it.nir - it.red) / (it.nir + it.red))),
        "c. kelvin to Celsius": (gaps, "red ~ 1", lambda it: it - 273.15),
        "d. coarsened": (gaps, "red ~ 1", lambda it: it.coarsen(x=3, y=3).mean()),
    }
    for what, (path, formula, step) in cases.items():
        opened = lambda **how: rioxarray.open_rasterio(path, band_as_variable=True, **how).rename(band_1="red", band_2="nir").astype(float)
        compare(findings, f"{what}, control, masked=True", step(opened(masked=True)), formula, step(opened(masked=True)))
        compare(findings, what, step(opened()), formula, step(opened(masked=True)))
verdict(findings.is_bug, findings.seen)
