"""New sites in a NetCDF file are put in the wrong place, in silence, if its axes are in another unit than metres or km (a geostationary
satellite's radians, `1000 m`, feet), or if it names its system in a way that the client does not follow. That breaks P84.
A right client projects them, and refuses what it cannot read.
"""

import warnings

import cholla
import netCDF4
import numpy as np
import pandas as pd
import pyproj
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, advised, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("its axis 'x' is in", "its system has another unit", "'crs' cannot be read", "lacks the variable")

HEIGHT, FOOT, EUROPE = 35785831, 1200 / 3937, "EPSG:3035"
SATELLITE = f"+proj=geos +h={HEIGHT} +ellps=WGS84 +sweep="
IN_KM = "+proj=utm +zone=33 +units=km +datum=WGS84"
ROTATED = "+proj=ob_tran +o_proj=longlat +o_lon_p=0 +o_lat_p=39.25 +lon_0=18 +datum=WGS84"


def parameters(crs, metres=1):
    """CF's, whose false origin is in the axes' unit."""
    return {name: it / metres if name.startswith("false") else it for name, it in pyproj.CRS(crs).to_cf().items() if name != "crs_wkt"}


def wkt(crs):
    return pyproj.CRS(crs).to_cf()


# The system, the axes' unit and its size in the system's, the attributes of the variable `crs`, and the layer's `grid_mapping`.
SOUND = {
    "control": (EUROPE, "m", 1, parameters(EUROPE), "crs"),
    "geostationary": (SATELLITE + "y", "rad", HEIGHT, parameters(SATELLITE + "y"), "crs"),
    "geostationary with WKT": (SATELLITE + "y", "radian", HEIGHT, wkt(SATELLITE + "y"), "crs"),
    "packed, as by GOES": (SATELLITE + "x", "rad", HEIGHT, parameters(SATELLITE + "x"), "crs"),
    "radians that have been multiplied": (SATELLITE + "y", "rad", 1, parameters(SATELLITE + "y"), "crs"),
    "1000 m": (EUROPE, "1000 m", 1000, wkt(EUROPE), "crs"),
    "100 km": (EUROPE, "100 km", 1e5, parameters(EUROPE, 1e5), "crs"),
    "feet": (EUROPE, "US_survey_foot", FOOT, parameters(EUROPE, FOOT), "crs"),
    "proj4": (IN_KM, "km", 1, {"proj4": IN_KM}, "crs"),
    "the long form": (EUROPE, "m", 1, parameters(EUROPE), "crs: x y"),
    "no name": (EUROPE, "m", 1, parameters(EUROPE), None),
    "no name, spatial_ref": (EUROPE, "m", 1, {"spatial_ref": wkt(EUROPE)["crs_wkt"]}, None),
    "epsg_code": (EUROPE, "metres", 1, {"epsg_code": EUROPE}, "crs"),
    "a rotated pole": (ROTATED, "degrees", 1, parameters(ROTATED), "crs"),
    "degrees beside a former system": ("EPSG:4326", "degrees_east", 1, parameters(ROTATED), None),
    "degrees that are described in prose": ("EPSG:4326", "degrees_east", 1, {"comment": "WGS 84"}, "crs"),
}
UNREADABLE = {
    "an unknown unit": (EUROPE, "furlong", 201.168, wkt(EUROPE), "crs"),
    "radians without a satellite": (EUROPE, "rad", 6371e3, wkt(EUROPE), "crs"),
    "metres for a system in km": (IN_KM, "m", 1e-3, wkt(IN_KM), "crs"),
    "an unknown projection": (EUROPE, "m", 1, {"grid_mapping_name": "our_own"}, "crs"),
    "a system in prose": (EUROPE, "m", 1, {"comment": "Lambert's"}, "crs"),
    "a missing variable": (EUROPE, "m", 1, {}, "projection"),
}


def write(path, is_packed, crs, unit, size, described, mapping):
    """Returns the cells' centres in the model's system."""
    projection, step = pyproj.Transformer.from_crs(UTM, crs, always_xy=True), 0.05 if "degrees" in unit else 4 if crs == IN_KM else 4000
    east, north = projection.transform(525e3, 5525e3)
    with netCDF4.Dataset(path, "w") as file:
        for name, centre, steps in ("x", east, np.arange(-2, 2)), ("y", north, np.arange(1, -2, -1)):
            file.createDimension(name, len(steps))
            file.createVariable(name, "i2" if is_packed else "f8", (name,))[:] = steps if is_packed else (centre + step * steps) / size
            file[name].setncatts({"units": unit.replace("east", "north") if name == "y" else unit} | ({"scale_factor": step / size, "add_offset": centre / size} if is_packed else {}))
        file.createVariable("crs", "i4").setncatts(described)
        file.createVariable("layer", "f8", ("y", "x"))[:] = 1
        file["layer"].setncatts({"grid_mapping": mapping} if mapping else {})
    cells = np.meshgrid(east + step * np.arange(-2, 2), north + step * np.arange(1, -2, -1))
    return pd.DataFrame(np.transpose(projection.transform(*map(np.ravel, cells), direction="INVERSE")), columns=["x", "y"])


warnings.simplefilter("ignore")
data, findings, cases = survey(120), Findings(is_sound=True), SOUND | UNREADABLE
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    model = cholla.Model(data, crs=UTM)
    cells = [write(folder / f"{nth}.nc", "packed" in what, *case) for nth, (what, case) in enumerate(cases.items())]
    in_r = r(folder, f'''fit <- cholla(value ~ 1, "data.csv", crs = "{UTM}", fixed = p)
        sapply(paste0(seq({len(cases)}) - 1, ".nc"), function(path) {{
          tryCatch({{ map <- predict(fit, path); cholla_write(map, paste0("r", path)); map[][, 1] }}, cholla_invalid_input = function(error) rep(NaN, 12))
        }})''').reshape(-1, 12)
    for nth, what in enumerate(cases):
        path = folder / f"{nth}.nc"
        opened, read = (lambda how=how: model.predict(PARAMETERS, how(path)).mean for how in (xarray.load_dataset, cholla.read))
        found = {
            "Python": unless_refused(lambda: model.predict(PARAMETERS, path).mean),
            "xarray": advised(opened, "cholla.read", read) if what in SOUND else unless_refused(opened),
            "read": unless_refused(read),
            "R": None if np.isnan(in_r[nth]).all() else in_r[nth],
        }
        if what in SOUND and found["Python"] is not None and found["R"] is not None:
            model.predict(PARAMETERS, path).save(folder / "map.nc")
            found["its map"] = unless_refused(lambda: model.predict(PARAMETERS, folder / "map.nc").mean)
            found["R's map"] = unless_refused(lambda: model.predict(PARAMETERS, folder / f"r{nth}.nc").mean)
        for door, means in found.items():
            if what in SOUND:
                findings.means(f"{what}, {door}", means, Dense(data).predict(cells[nth])[0])
            else:
                findings.refusal(f"{what}, {door}", means)
verdict(findings.is_bug, findings.seen)
