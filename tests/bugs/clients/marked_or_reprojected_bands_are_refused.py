"""Bands that nobody has computed on are refused, if the image was given its nodata of 0 with `.rio.write_nodata`, or was reprojected or padded, before
`to_dataset("band")`. For the first, the refusal's advice leads to the same refusal (P83)."""

import rioxarray
from _bands import compare, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings(is_sound=True)
stored[:, 0, :5] = 0
split = lambda image: image.to_dataset("band").rename({1: "red", 2: "nir"})
with node() as folder:
    marked, bare = tiff(folder / "marked.tif", stored, 0), tiff(folder / "bare.tif", stored, None)
    cases = {
        "control": (marked, {}, lambda it: it),
        "a. write_nodata(0)": (bare, {}, lambda it: it.rio.write_nodata(0)),
        "a. the same, opened as advised": (bare, {"mask_and_scale": True}, lambda it: it.rio.write_nodata(0)),
        "b. reprojected": (marked, {}, lambda it: it.rio.reproject("EPSG:3035")),
        "c. padded": (marked, {}, lambda it: it.rio.pad_box(498e3, 5486e3, 517e3, 5502e3)),
    }
    for what, (path, how, step) in cases.items():
        bands = split(step(rioxarray.open_rasterio(path, **how)))
        compare(findings, what, bands, "red ~ nir", bands.astype(float).where(bands != 0))
verdict(findings.is_bug, findings.seen)
