"""The coordinate system of a raster's axes, as NetCDF's CF conventions and common programs state it."""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from . import extras
from .errors import InvalidInput

WGS84 = "EPSG:4326"
# The attributes that may state a system, the most trusted first. `grid_mapping_name` stands for CF's parameters, which are often incomplete.
STATEMENTS = (
    *("crs_wkt", "spatial_ref", "esri_pe_string", "epsg_code", "epsg"),
    *("proj4", "proj4text", "proj4string", "proj4_params", "grid_mapping_name"),
)
NO_SYSTEM = ("", "0", "none", "unknown")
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
# No projected coordinate is this many metres, even with a zone's number in front.
BEYOND_THE_EARTH = 1e8
# Two statements of a system may put a place this many degrees apart for want of a datum, or of the Earth's shape.
SAME_PLACE = 0.5


def of_raster(raster: Any, x: str, y: str, *, is_file: bool = False) -> tuple[Any, str | None]:
    """The system of a dataset's axes, if it says. Or else the name of a variable that would say, but is missing or cannot be read.

    Only a file's axes may be in another unit than their system. Axes that were converted in memory keep their `units`.
    """
    beside = {name: it.attrs for name, it in raster.variables.items() if not {x, y} <= set(it.dims)}
    for about in beside.values():
        if any(float(number) for number in str(about.get("GeoTransform", "")).split()[2:5:2]):
            raise InvalidInput("the raster is rotated; warp it so that its rows run from west to east")
    layers = [it.attrs | it.encoding for name, it in raster.variables.items() if name not in beside]
    stated = [str(about["grid_mapping"]) for about in layers if str(about.get("grid_mapping")).strip().lower() not in NO_SYSTEM]
    named = {name if name in beside else _mapping_of(name, x) for name in stated} - {""}
    units = str(raster[x].attrs.get("units", "")).lower()
    # Longitudes need no such variable, and a grid that was resampled to them may keep its former one.
    is_longitude = x.startswith("lon") or bool(re.match("degrees?_?e", units))
    mappings = {name for name in named & set(beside) if not is_longitude or set(STATEMENTS) & set(beside[name])}
    # Arithmetic makes a layer forget the name of that variable, and not every program writes it.
    telling = set(STATEMENTS[:2] if is_longitude else STATEMENTS)
    is_named = bool(mappings)
    mappings = mappings or {name for name, about in beside.items() if telling & set(about)}
    systems = [_system(name, beside[name], raster[x], raster[y], is_longitude, is_file) for name in sorted(mappings)]
    # Beside lengths, a system in degrees that no layer names for them is that of the cells' longitudes and latitudes.
    if systems := [it for it in systems if it is not None and (is_named or not it.is_geographic or not _size(units, METRES))]:
        if not all(systems[0].equals(it, ignore_axis_order=True) for it in systems):
            raise InvalidInput(f"the raster has several coordinate systems, in {sorted(mappings)}; keep the layers of one")
        return systems[0], None
    missing = named - set(beside)
    for about in [*layers, raster.attrs]:
        for key in filter(about.__contains__, ("crs", *STATEMENTS[:-1])):
            # Such an attribute may be a mere remark, which matters only where a system is needed.
            if not is_longitude and _read({"crs_wkt": about[key]}, 1) is None:
                if str(about[key]).strip().lower() not in NO_SYSTEM:
                    missing.add(key)
                continue
            system = _system(key, {"crs_wkt": about[key]}, raster[x], raster[y], is_longitude, is_file)
            if system is not None and not (is_longitude if system.is_projected else _size(units, METRES)):
                return system, None
    if units.startswith("degree") and x == "x":
        return extras.geographic("pyproj").CRS(WGS84), None
    return None, None if is_longitude else min(missing, default=None)


def bare_unit(raster: Any, x: str, y: str) -> float | None:
    """The metres in the unit that both axes state, of a raster that has no system."""
    size, other = (_size(str(raster[it].attrs.get("units", "")), METRES) for it in (x, y))
    # GDAL calls any unit metres.
    if size != other or (size == 1 and any("GeoTransform" in it.attrs for it in raster.variables.values())):
        return None
    # Axes that were converted by hand still have their attributes.
    return size if size and size * max(abs(float(raster[it].mean())) for it in (x, y)) <= BEYOND_THE_EARTH else None


def _mapping_of(stated: str, axis: str) -> str:
    """Of CF's long form, `crs: x y wgs84: lat lon`. Empty if that names none for the axis."""
    parts = re.split(r"(\S+)\s*:", stated)
    return next((name for name, axes in zip(parts[1::2], parts[2::2], strict=True) if axis in axes.split()), parts[0].strip())


def _system(name: str, about: Mapping[str, Any], x: Any, y: Any, is_longitude: bool, is_file: bool) -> Any:
    """What one variable's attributes state, in the unit of the axes."""
    # For a raster with no system, rioxarray and GDAL keep a variable that has only the cells' places and a title.
    if set(about) <= {"GeoTransform", "long_name"} and about.get("long_name", "CRS definition") == "CRS definition":
        return None
    system = _read(about, 1)
    if system is None:
        # Longitudes need no system, unless their pole is rotated.
        if is_longitude and not re.search("rotated|north_pole|ob_tran", str(dict(about)).lower()):
            return None
        raise InvalidInput(f"the coordinate system in the raster's {name!r} cannot be read; name it with `.rio.write_crs`")
    if not system.is_projected:
        if _size(str(x.attrs.get("units", "")), RADIANS):
            raise InvalidInput("the raster's longitudes and latitudes are in radians; convert them to degrees")
        return system
    own = system.axis_info[0].unit_conversion_factor
    size, other = (_metres(axis, system) for axis in (x, y))
    if size and other and size != other:
        raise InvalidInput("the raster's two axes have different units; give them the same")
    size = size or other
    if is_longitude and not size and abs(x.values).max() <= 360 and abs(y.values).max() <= 90:
        raise InvalidInput(f"the raster's axes look like degrees, but its {name!r} is projected; name its system with `.rio.write_crs`")
    middle = [float(axis.values.mean()) * (size or own) for axis in (x, y)]
    if max(map(abs, middle)) > BEYOND_THE_EARTH:
        raise InvalidInput("in the unit that its axes state, the raster is not on the Earth; correct their `units`")
    _refuse_contradiction(name, about, size or own, middle)
    if not size or abs(size / own - 1) < SAME_UNIT:
        return system
    if size == 1:
        # GDAL and terra call other units metres too. They are known by this attribute, which is in the system's own.
        if "geotransform" in map(str.lower, about):
            return system
        raise InvalidInput("the raster's axes say that they are in metres, and its system has another unit; correct one of them")
    if not is_file:
        raise InvalidInput(
            "the raster's axes state another unit than its system; give the file's path, or open it with `cholla.read`. "
            "Or give the axes in the system's unit, and correct their `units`"
        )
    return _in_unit(_read(about, size), size)


def _refuse_contradiction(name: str, about: Mapping[str, Any], metres: float, middle: list[float]) -> None:
    """A code or a PROJ string must put the raster's `middle` about where CF's parameters do, if those have an origin."""
    if set(STATEMENTS[:2]) & set(about) or not any(re.search("origin|meridian$|from_pole", it) and "prime" not in it for it in about):
        return
    parameters = {key: it for key, it in about.items() if key not in STATEMENTS[:-1]}
    systems = [it for it in (_read(about, metres), _read(parameters, metres)) if it is not None and it.is_projected]
    if len(systems) < 2 or len(parameters) == len(about):
        return
    transformer = extras.geographic("pyproj").Transformer
    one, other = (
        transformer.from_crs(it, WGS84, always_xy=True).transform(*(at / it.axis_info[0].unit_conversion_factor for at in middle))
        for it in systems
    )
    if not abs(one[0] - other[0]) + abs(one[1] - other[1]) < SAME_PLACE and one != other:
        raise InvalidInput(f"the raster's {name!r} states two different coordinate systems; name the right one with `.rio.write_crs`")


def _in_unit(system: Any, size: float) -> Any:
    """A projected system, with axes in a unit of so many metres."""
    if not system.is_projected or abs(size / system.axis_info[0].unit_conversion_factor - 1) < SAME_UNIT:
        return system
    described = system.to_json_dict()
    projected = described.get("components", [described])[0]
    projected = projected.get("source_crs", projected)
    for part in described, projected:
        part.pop("id", None)
    unit = {1.0: "metre", 1000.0: "kilometre"}.get(size, f"{size:g} m")
    for axis in projected["coordinate_system"]["axis"]:
        axis["unit"] = {"type": "LinearUnit", "name": unit, "conversion_factor": size}
    return type(system).from_json_dict(described)


def _read(about: Mapping[str, Any], metres: float) -> Any:
    """The first statement that can be read, if any. Among CF's parameters a false origin is in the axes' unit, of so many `metres`."""
    pyproj = extras.geographic("pyproj")
    for key in filter(about.__contains__, STATEMENTS):
        with suppress(pyproj.exceptions.CRSError, KeyError, TypeError, ValueError):
            if key != "grid_mapping_name":
                system = pyproj.CRS.from_user_input(re.sub(r"^(\d+)(\.0)?$", r"EPSG:\1", str(about[key])))
                # Beside a projection's parameters, a system in degrees is only the datum.
                if key in STATEMENTS[:2] or system.is_projected or about.get("grid_mapping_name") in (None, "latitude_longitude"):
                    return system
                continue
            origin = {it: metres * float(about[it]) for it in ("false_easting", "false_northing") if it in about}
            return pyproj.CRS.from_cf({it: about[it] for it in about if it not in STATEMENTS[:2]} | origin)
    return None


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
    parts = re.fullmatch(r"(\d+\.?\d*(?:e[+-]?\d+)?)?\*?(.*)", re.sub(r"[\s_]|-(?!\d)|(east|north)(ing)?$", "", units.lower()))
    assert parts
    return next((float(parts[1] or 1) * size for spelt, size in sizes.items() if re.fullmatch(spelt, parts[2])), None)
