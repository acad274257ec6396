"""Bands that were stacked from a file each, as Landsat's and Sentinel's are: only the first keeps its scale and its nodata. So an NDVI mixes two units.
A right client scales all and drops their empty cells, or refuses (P83)."""

import rioxarray
import xarray
from _bands import compare, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings, NDVI = Findings(), "I((nir - red) / (nir + red)) ~ 1"
stored[:, 0, :5] = stored[1, 5, :3] = 0


def named(image):
    return image.assign_coords(band=["red", "nir"]).to_dataset("band")


with node() as folder:
    for what, scale, is_masked, formula in ("a. a scale", 1e-4, True, NDVI), ("b. nodata", 1, False, "nir ~ 1"):
        whole = named(rioxarray.open_rasterio(tiff(folder / f"{what}.tif", stored, 0, scale), masked=is_masked))
        truth = whole.where(whole != 0) * scale
        compare(findings, f"{what}, control, one file", whole, formula, truth)
        files = [rioxarray.open_rasterio(tiff(folder / f"{what}{nth}.tif", stored[[nth]], 0, scale), masked=is_masked) for nth in (0, 1)]
        compare(findings, f"{what}, a file each", named(xarray.concat(files, "band")), formula, truth)
        if is_masked:
            capped = whole.assign(nir=whole.nir.clip(max=200))
            compare(findings, "c. a scale, one band capped", capped, formula, capped * scale)
verdict(findings.is_bug, findings.seen)
