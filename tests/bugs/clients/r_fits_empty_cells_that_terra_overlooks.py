"""R fits a raster's empty cells if terra opened it: those under a GeoTIFF's mask, and a NetCDF layer's invalid ones. However a GeoTIFF was opened,
it reads signed bytes as unsigned, and fits their nodata. A right client has the same cells as Python (P83).
A first fix misread or refused the last five of these rasters, and took 10 s for 400 days."""

import shutil

import numpy as np
import rasterio
import xarray
from _bands import stored, tiff
from _maps_common import Findings, node, r
from verdict import verdict

findings, cells = Findings(is_sound=True), stored[:1] // 10 - 12
cells[0, 0, :5] = -128
right = np.where(cells[0] == -128, np.nan, cells[0])
axes = {"x": ("x", 5e5 + 1000.0 * np.arange(15), {"axis": "X"}), "y": ("y", 55e5 - 1000.0 * np.arange(12), {"axis": "Y"})}
layers = {
    "least": (cells[0].astype("f4"), {"valid_min": np.float32(-12)}),
    "packed": (cells[0].astype("i2"), {"valid_min": np.int16(-12), "scale_factor": 0.1, "add_offset": 3.0}),
    "bytes": (cells[0].astype("i1"), {"_FillValue": np.int8(-128)}),
    "marked": (cells[0].astype("f4"), {"_FillValue": np.float32(-99), "missing_value": np.float32(-128)}),
    "sound": (cells[0].astype("f4"), {"valid_max": np.float32(12)}),
}
cases = {
    '"signed.tif"': right,
    'cholla_read("scaled.tif") * 2': right,
    'terra::rast("scaled.tif")': right / 2,
    'terra::rast("sound.tif")': cells[0] + 128,
    '"masked.tif"': right,
    'terra::rast("masked.tif")': right,
    'terra::`window<-`(terra::rast("masked.tif"), value = terra::ext(502e3, 512e3, 5492e3, 55e5))': right[:8, 2:12],
    'c(terra::rast("signed.tif"), terra::rast("sound.tif") * 2, terra::rast("masked.tif"))': right,
    'terra::rast("least.nc")': right,
    'terra::rast("all.nc", "packed")': right / 10 + 3,
    'terra::rast("all.nc")[[c("bytes", "least")]]': right,
    'terra::rast("all.nc")$marked': right,
    'terra::rast("all.nc")$sound': cells[0],
    'terra::rast("history.nc")': stored[0] + 0.25,
    'terra::`window<-`(terra::shift(terra::rast("masked.tif"), 2e3), value = terra::ext(504e3, 514e3, 5492e3, 55e5))': right[:8, 2:12],
    'terra::rast("four.tif")': stored[0],
    'terra::rast(file.path(getwd(), "what?&.tif"))': right,
    'terra::rast("/vsizip/all.zip/sound.nc")': cells[0],
}


def as_advised(steps):
    is_sound = "four.tif" in steps or "vsizip" in steps
    remedy = f"cholla_as_is({steps})" if is_sound else steps.replace("terra::rast", "cholla_read")
    return f'advised(fitted_cells({steps}), "{"cholla_as_is" if is_sound else "cholla_read"}", fitted_cells({remedy}))'


with node() as folder:
    tiff(folder / "signed.tif", cells, -128, 1, "int8")
    tiff(folder / "scaled.tif", cells, -128, 0.5, "int8")
    tiff(folder / "sound.tif", cells + 128, None, 1, "uint8")
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(tiff(folder / "masked.tif", cells, None, 1, "float32"), "r+") as image:
        image.write_mask(cells[0] > -128)
    dataset = xarray.Dataset({name: (("y", "x"), *it) for name, it in layers.items()}, axes)
    dataset.to_netcdf(folder / "all.nc")
    dataset[["least"]].to_netcdf(folder / "least.nc")
    dataset[["sound"]].to_netcdf(folder / "sound.nc")
    shutil.make_archive(folder / "all", "zip", folder, "sound.nc")
    shutil.copy(folder / "masked.tif", folder / "what?&.tif")
    tiff(folder / "four.tif", stored[[0, 0, 0, 0]] % np.reshape([256, 256, 256, 2], (4, 1, 1)), None, 1, "uint8")
    history = {"history": "gdal_translate -co PIXELTYPE=SIGNEDBYTE a.tif b.tif"}
    xarray.Dataset({"v": (("y", "x"), stored[0] + 0.25)}, axes, history).to_netcdf(folder / "history.nc")
    xarray.Dataset({"v": (("day", "y", "x"), cells[[0] * 400].astype("f4"), layers["least"][1])}, axes).to_netcdf(folder / "days.nc")
    code = f"""fitted_cells <- function(data) {{
          name <- as.name(names(if (is.character(data)) terra::rast(data) else data)[1])
          values <- model.frame(cholla(reformulate("1", name), data, fixed = p, missing = if (name == "sound") "none"))[[1]]
          c(length(values), sum(values), sum(values * seq_along(values)))
        }}
        opened <- 0
        capture.output(trace("nc_open", quote(opened <<- opened + 1), print = FALSE, where = asNamespace("ncdf4")))
        days <- advised(fitted_cells(terra::rast("days.nc")), "cholla_read", fitted_cells(cholla_read("days.nc")))
        c(days[1], opened, {", ".join(map(as_advised, cases))})"""
    count, opened, *sums = r(folder, code)
    findings.note(count != 175 or not 1 <= opened <= 5, f"400 days: {count} cells, and the file was opened {opened} times")
    for (what, truth), found in zip(cases.items(), np.reshape(sums, (-1, 3)), strict=True):
        values = truth[np.isfinite(truth)]
        findings.means(what, found, [len(values), values.sum(), values @ np.arange(1, len(values) + 1)])
verdict(findings.is_bug, findings.seen)
