"""The coordinate system of a raster's axes, as NetCDF's CF conventions and common programs state it."""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from . import extras
from .errors import InvalidInput

WGS84 = "EPSG:4326"
# The attributes that may state a system, the most trusted first. `grid_mapping_name` stands for CF's parameters.
STATEMENTS = (
    *("crs_wkt", "spatial_ref", "grid_mapping_name", "esri_pe_string"),
    *("proj4", "proj4text", "proj4string", "proj4_params", "epsg_code", "epsg"),
)
METRES = {
    "m|met(er|re)s?": 1,
    "km|kilomet(er|re)s?": 1000,
    "cm|centimet(er|re)s?": 0.01,
    "ft|(international)?f(oo|ee)t": 0.3048,
    "us(survey)?(ft|foot|feet)|(ft|foot|feet)us": 1200 / 3937,
    "mi|miles?": 1609.344,
}
RADIANS = {"rad|radians?": 1, "urad|microrad(ians?)?": 1e-6}
# The two kinds of foot differ by less, and files seldom tell them apart.
SAME_UNIT = 1e-5


def of_raster(raster: Any, x: str, y: str) -> tuple[Any, str | None]:
    """The system of a dataset's axes, if it says. Or else the name of a variable that would say, but is missing."""
    beside = {name: it.attrs for name, it in raster.variables.items() if not {x, y} <= set(it.dims)}
    for about in beside.values():
        if any(float(number) for number in str(about.get("GeoTransform", "")).split()[2:5:2]):
            raise InvalidInput("the raster is rotated; warp it so that its rows run from west to east")
    layers = [it.attrs | it.encoding for name, it in raster.variables.items() if name not in beside]
    stated = [str(about["grid_mapping"]) for about in layers if about.get("grid_mapping")]
    named = {name if name in beside else _mapping_of(name, x) for name in stated}
    units = str(raster[x].attrs.get("units", "")).lower()
    # Longitudes need no such variable, and a grid that was resampled to them may keep its former one.
    is_longitude = x.startswith("lon") or re.match("degrees?_?e", units)
    mappings = {name for name in named & set(beside) if not is_longitude or set(STATEMENTS) & set(beside[name])}
    # Arithmetic makes a layer forget the name of that variable, and not every program writes it.
    telling = set(STATEMENTS[:2] if is_longitude else STATEMENTS)
    mappings = mappings or {name for name, about in beside.items() if telling & set(about)}
    systems = [_system(name, beside[name], raster[x], raster[y]) for name in sorted(mappings)]
    if systems := [it for it in systems if it is not None]:
        if not all(systems[0].equals(it, ignore_axis_order=True) for it in systems):
            raise InvalidInput(f"the raster has several coordinate systems, in {sorted(mappings)}; keep the layers of one")
        return systems[0], None
    for about in [raster.attrs, *layers]:
        if "crs" in about:
            return _system("crs", {"crs_wkt": about["crs"]}, raster[x], raster[y]), None
    if units.startswith("degree") and x == "x":
        return extras.geographic("pyproj").CRS(WGS84), None
    return None, None if is_longitude else min(named - set(beside), default=None)


def _mapping_of(stated: str, axis: str) -> str:
    """Of CF's long form, `crs: x y wgs84: lat lon`."""
    parts = re.split(r"(\S+)\s*:", stated)
    return next((name for name, axes in zip(parts[1::2], parts[2::2], strict=True) if axis in axes.split()), stated.strip())


def _system(name: str, about: Mapping[str, Any], x: Any, y: Any) -> Any:
    """What one variable's attributes state, in the unit of the axes."""
    # For a raster with no system, rioxarray keeps a variable that has only the cells' places.
    if set(about) <= {"GeoTransform"}:
        return None
    system = _read(name, about, 1)
    if not system.is_projected:
        if _size(str(x.attrs.get("units", "")), RADIANS):
            raise InvalidInput("the raster's longitudes and latitudes are in radians; convert them to degrees")
        return system
    own = system.axis_info[0].unit_conversion_factor
    size, other = (_metres(axis, system) for axis in (x, y))
    if size and other and size != other:
        raise InvalidInput("the raster's two axes have different units; give them the same")
    if not (size := size or other) or abs(size / own - 1) < SAME_UNIT:
        return system
    if size == 1:
        # GDAL and terra call other units metres too. They are known by this attribute, which is in the system's own.
        if "geotransform" in map(str.lower, about):
            return system
        raise InvalidInput("the raster's axes say that they are in metres, and its system has another unit; correct one of them")
    described = _read(name, about, size).to_json_dict()
    projected = described.get("components", [described])[0]
    projected = projected.get("source_crs", projected)
    for part in described, projected:
        part.pop("id", None)
    unit = "kilometre" if size == 1000 else str((y.attrs | x.attrs)["units"])
    for axis in projected["coordinate_system"]["axis"]:
        axis["unit"] = {"type": "LinearUnit", "name": unit, "conversion_factor": size}
    return type(system).from_json_dict(described)


def _read(name: str, about: Mapping[str, Any], metres: float) -> Any:
    """Among CF's parameters a false origin is in the axes' unit, of so many `metres`."""
    pyproj = extras.geographic("pyproj")
    for key in filter(about.__contains__, STATEMENTS):
        with suppress(pyproj.exceptions.CRSError, KeyError, TypeError, ValueError):
            if key != "grid_mapping_name":
                return pyproj.CRS.from_user_input(re.sub(r"^(\d+)$", r"EPSG:\1", str(about[key])))
            origin = {it: metres * float(about[it]) for it in ("false_easting", "false_northing") if it in about}
            return pyproj.CRS.from_cf({it: about[it] for it in about if it not in STATEMENTS[:2]} | origin)
    raise InvalidInput(f"the coordinate system in the raster's {name!r} cannot be read; name it with `.rio.write_crs`")


def _metres(axis: Any, system: Any) -> float | None:
    """The unit of a projected axis, if it has one."""
    units = str(axis.attrs.get("units", "")).strip()
    if units.lower() in ("", "1", "none", "unknown"):
        return None
    if size := _size(units, METRES):
        return size
    # A geostationary satellite's angles become lengths by its height.
    if (angle := _size(units, RADIANS)) and (height := system.to_cf().get("perspective_point_height")):
        # An axis that has been multiplied by that still has its attributes.
        return angle * float(height) if angle * abs(axis.values).max() < 1 else None
    raise InvalidInput(f"the raster is projected, but its axis {axis.name!r} is in {units!r}; give it in metres, with `units` of `m`")


def _size(units: str, sizes: Mapping[str, float]) -> float | None:
    """Of a unit such as `km` or `1000 m`."""
    parts = re.fullmatch(r"(\d+\.?\d*(?:e[+-]?\d+)?)?\*?(.*)", re.sub(r"[\s_]|-(?!\d)", "", units.lower()))
    assert parts
    return next((float(parts[1] or 1) * size for spelt, size in sizes.items() if re.fullmatch(spelt, parts[2])), None)
