"""NetCDF cells are misplaced in silence: CF's incomplete parameters beat an exact code beside them, a system in an attribute
of the file or the layer is overlooked, and so are axes in km without a system. Some sound files are refused."""

import cholla
import numpy as np
import pandas as pd
import pyproj
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("its axes state another unit", "'crs' cannot be read", "two different coordinate systems")

table, findings = survey(120), Findings(is_sound=True)
laea, name = pyproj.CRS(3035), {"grid_mapping_name": "lambert_azimuthal_equal_area"}
potsdam = {k: v for k, v in pyproj.CRS(31467).to_cf().items() if k == "grid_mapping_name" or not k.endswith(("name", "wkt"))}
parameters = {k: v for k, v in laea.to_cf().items() if k != "crs_wkt"}
cases = {}
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    model = cholla.Model(table, crs=UTM)
    for what, crs, mapping, about, unit in [
        ("control, a code", laea, {"epsg_code": "EPSG:3035"}, {}, "m"),
        ("a. a name and a code", laea, name | {"epsg_code": "EPSG:3035"}, {}, "m"),
        ("a. parameters without a datum, and a code", 31467, potsdam | {"epsg_code": "EPSG:31467"}, {}, "m"),
        ("b. the file's crs", laea, None, {"crs": "EPSG:3035"}, "m"),
        ("b. the file's proj4", laea, None, {"proj4": "+proj=laea +lat_0=52 +lon_0=10 +x_0=4321000 +y_0=3210000 +ellps=GRS80"}, "m"),
        ("c. km and no system", UTM, None, {}, "km"),
        ("control, km and a system", UTM, {"epsg_code": UTM}, {}, "km"),
        ("d. a unit with a direction", laea, laea.to_cf(), {}, "meters_east"),
        ("d. a title alone", UTM, {"long_name": "CRS definition"}, {}, "m"),
        ("d. degrees and an unknown name", 4326, {"grid_mapping_name": "latlon"}, {}, "degrees_east"),
        ("d. a code that is only the datum", laea, parameters | {"epsg_code": "EPSG:4258"}, {}, "m"),
        ("e. a pole that is rotated to nowhere", 4326, {"grid_mapping_name": "rotated_pole"}, {}, "degrees_east"),
        ("e. two systems", laea, parameters | {"epsg_code": UTM}, {}, "m"),
    ]:
        x, y = (np.linspace(*it, 5) for it in pyproj.Transformer.from_crs(UTM, crs, always_xy=True).transform([51e4, 54e4], [551e4, 554e4]))
        east, north = pyproj.Transformer.from_crs(crs, UTM, always_xy=True).transform(*map(np.ravel, np.meshgrid(x, y[::-1])))
        right, size = Dense(table).predict(pd.DataFrame({"x": east, "y": north}))[0], 1000 if unit == "km" else 1
        layers = {"t": (("y", "x"), np.ones((5, 5)), {"grid_mapping": "crs"} if mapping else {})} | ({"crs": ((), 0, mapping)} if mapping else {})
        axes = {"x": ("x", x / size, {"units": unit}), "y": ("y", y[::-1] / size, {"units": unit.replace("east", "north")})}
        xarray.Dataset(layers, axes, about).to_netcdf(folder / f"{len(cases)}.nc")
        cases[what] = right
    in_r = r(folder, f'''fit <- cholla(value ~ 1, "d.csv", crs = "{UTM}", fixed = p)
        sapply(paste0(seq({len(cases)}) - 1, ".nc"), function(path) {{
          tryCatch({{ map <- predict(fit, path); map[][, 1] }}, cholla_invalid_input = function(error) rep(NaN, 25))
        }})''').reshape(-1, 25)
    for nth, (what, right) in enumerate(cases.items()):
        in_python = unless_refused(lambda: model.predict(PARAMETERS, folder / f"{nth}.nc").mean)
        for door, found in ("Python", in_python), ("R", None if np.isnan(in_r[nth]).all() else in_r[nth]):
            if what.startswith(("c.", "e.")):
                findings.refusal(f"{what}, {door}", found)
            else:
                findings.means(f"{what}, {door}", found, right)
verdict(findings.is_bug, findings.seen)
