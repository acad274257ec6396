"""R moves the cells of a slightly uneven NetCDF file onto an even grid. Python fits a GeoTIFF's empty cells if it was opened by a plain `open_rasterio`."""

import cholla
import numpy as np
import pandas as pd
import rasterio
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Findings, accept_refusals, advised, measured, node, r
from verdict import verdict

accept_refusals("not evenly spaced")

findings, x, y, IN_KM = Findings(is_sound=False), 500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3, PARAMETERS | {"range": 300}
cells = measured(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"])).value.values.reshape(8, 10)
gaussian = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(64)[0]))[-10:]
with node() as folder:
    for what, lat in ("control, even", np.linspace(gaussian[0], gaussian[-1], 10)), ("a. T42 latitudes", gaussian):
        raster = xarray.Dataset({"value": (("lon", "lat"), cells)}, {"lat": lat, "lon": np.arange(8) * 2.8125})
        raster.to_netcdf(folder / "d.nc")
        right = cholla.Model(raster.to_dataframe().reset_index()).loglik(IN_KM)
        findings.loglik(f"{what}, R", r(folder, 'logLik(cholla(value ~ 1, "d.nc", fixed = replace(p, "range", 300)))'), right)
    place = rasterio.Affine(5e3, 0, x[0] - 2500, 0, -5e3, y[0] + 2500)
    for what, nodata, empty in ("control", -9999, -9999), ("b. nodata -3.4e38", -3.4e38, np.finfo("f4").min), ("b. a mask", None, 0):
        with rasterio.open(path := folder / f"{nodata}.tif", "w", "GTiff", 10, 8, 1, UTM, place, "float32", nodata) as file:
            file.write(np.vstack([cells[:7], np.full(10, empty)]).astype("f4"), 1)
            if nodata is None:
                file.write_mask(np.arange(80).reshape(8, 10) < 70)
        counts = cholla.Model(path).n, advised(lambda: cholla.Model(rioxarray.open_rasterio(path)), "cholla.read", lambda: cholla.Model(cholla.read(path))).n
        findings.note(counts != (70, 70), f"{what}: {counts[0]} cells by its path and {counts[1]} opened, right 70")
verdict(findings.is_bug, findings.seen)
