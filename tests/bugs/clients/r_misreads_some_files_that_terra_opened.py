"""After `terra::rast(file)`, R misreads signed bytes that terra wrote to NetCDF, and packed cells whose valid range is in true units. It fits
the invalid cells of NetCDF in an archive, and an image's transparent ones. A right client has the cells that it has by the file's path (P83)."""

import shutil

import numpy as np
import xarray
from _bands import stored, tiff
from _maps_common import UTM, Findings, node, r
from verdict import verdict

findings, cells = Findings(), stored[0] // 5 - 25
axes = {"x": ("x", 5e5 + 1000.0 * np.arange(15), {"axis": "X"}), "y": ("y", 55e5 - 1000.0 * np.arange(12), {"axis": "Y"})}
layers = {
    "true_units.nc": ((cells * 10).astype("i2"), {"scale_factor": 0.1, "valid_range": np.float32([-100, 100])}),
    "least.nc": (cells.astype("f4"), {"valid_min": np.float32(-20)}),
}
opened = {"bytes.nc": "bytes.nc", "true_units.nc": "true_units.nc", "least.nc": "/vsizip/all.zip/least.nc", "alpha.tif": "alpha.tif"}
with node() as folder:
    for name, layer in layers.items():
        xarray.Dataset({"v": (("y", "x"), *layer)}, axes).to_netcdf(folder / name)
    shutil.make_archive(folder / "all", "zip", folder, "least.nc")
    tiff(folder / "alpha.tif", np.stack([stored[0]] * 3 + [255 * (cells > -20)]), None, 1, "uint8")
    code = f"""raster <- terra::rast(terra::ext(5e5, 515e3, 55e5, 5512e3), nrows = 12, ncols = 15, crs = "{UTM}", vals = -90:89)
        terra::writeCDF(raster, "bytes.nc", "v", prec = "byte", missval = -128)
        seen <- function(data) {{ values <- model.frame(cholla(reformulate("1", names(data)[1]), data, fixed = p))[[1]]; c(length(values), mean(values)) }}
        mapply(function(path, source) c(advised(seen(terra::rast(source)), "cholla_read", seen(cholla_read(path))), seen(cholla_read(path))), c{tuple(opened)}, c{tuple(opened.values())})"""
    truths = np.arange(-90, 90), cells, cells[cells >= -20], stored[0][cells > -20]
    for name, truth, (count, mean, right_count, right) in zip(opened.values(), truths, r(folder, code).reshape(-1, 4), strict=True):
        assert right_count == truth.size and abs(right - truth.mean()) < 1e-4, name
        findings.note(count != right_count or abs(mean - right) > 1e-4, f"{name}: {count:.0f} cells of mean {mean:.2f}, by path {right_count:.0f} of {right:.2f}")
verdict(findings.is_bug, findings.seen)
