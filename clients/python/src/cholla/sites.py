"""Where the rows are: which columns are the coordinates, and in what coordinate system."""

import math
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal, Self

import numpy as np
import pandas as pd

from . import extras
from .cells import Use, of_data
from .errors import InvalidInput
from .layers import RASTER_AXES, at_sites, with_usual_axes
from .sources import DEGREES, Source
from .systems import SAME_UNIT, WGS84

GEOGRAPHIC = ("lon", "lat")
EUCLIDEAN = ("x", "y", "z")
# A column repeats the points' Z if it is nowhere further from that than this share of its range.
SAME_HEIGHT = 0.01
# A cell's longitude and latitude may put it this far from where its axes do, for want of a datum or of digits.
SAME_CELL_METRES = 1000
# Names that say which way their axes point, in any case. `x, y` do so only in lower case: a surveyor's X points north.
EAST_AND_NORTH = [("lon", "lat"), ("longitude", "latitude"), ("east", "north"), ("easting", "northing")]
ROLES = ("east", "north", "up")


@dataclass(frozen=True)
class Axes:
    """The user's names for the coordinates, whether they are degrees, and their coordinate system if it is known.

    Attributes:
        origin: "geometry" if the sites are the data's points or cells, "instead" if they are columns that were chosen
            over those, and "table" if the data had only columns.
        metres: Their unit, if the data was a raster that stated that but no system.
        is_east_first: Whether the first two are known to be a geometry's x and y. None leaves that to their names.
    """

    names: tuple[str, ...]
    geographic: bool
    crs: str | None
    origin: Literal["geometry", "instead", "table"] = "table"
    metres: float | None = None
    is_east_first: bool | None = None

    @classmethod
    def find(
        cls, source: Source, names: Sequence[str] | Mapping[str, str] | None, geographic: bool | None, crs: Any, others: pd.DataFrame
    ) -> Self:
        """`others` are the columns that have another role, and so are no third coordinate. The value's is the first."""
        origin: Literal["geometry", "instead", "table"] = "table" if source.sites is None else "instead"
        is_east_first = None
        if isinstance(names, Mapping):
            if set(names) not in (set(ROLES[:2]), set(ROLES)):
                raise InvalidInput(f"the roles of coordinates are 'east', 'north' and perhaps 'up', not {list(names)}")
            names, is_east_first = [names[role] for role in ROLES if role in names], True
        if names is None and source.sites is not None:
            origin = "geometry"
            if crs is not None and source.crs is not None:
                raise InvalidInput("the data has a coordinate system already; drop `crs`, or reproject the data")
            names, crs = list(source.sites.columns), source.crs or crs
            names += ["z"] * _is_solid(source, names, geographic, crs, others)
        elif names is None:
            names, _ = source.reader.sites(source.frame, False, value=others.columns[:1], others=others.columns)
        elif source.sites is not None and _are_alike(columns_of(source, names[:2]), source.sites):
            if (str(names[1]).lower(), str(names[0]).lower()) in EAST_AND_NORTH:
                raise InvalidInput(f"the columns {list(names[:2])} hold the geometry's x and y, but are named otherwise; drop `coordinates`, or rename them")
            origin, is_east_first = "table", True
            if crs is None and source.crs is not None and geographic in (None, is_geographic(source.crs)):
                crs = source.crs
        metres = None if origin == "instead" else source.metres
        if crs is not None:
            # Many programs call any unit metres, so that says less than the user's `crs` does.
            if metres not in (None, 1):
                _refuse_other_unit(metres, _unit_of(crs))
            system = _system(crs)
            if geographic not in (None, system.is_geographic):
                raise InvalidInput(f"`geographic={geographic}` contradicts the coordinate system {system.name!r}")
            if system.is_geographic and system.axis_info[0].unit_name.lower() != "degree":
                raise InvalidInput(f"{system.name!r} is not in degrees; reproject the data to {WGS84}")
            geographic, crs = system.is_geographic, system.to_wkt()
        geographic = source.reader.are_degrees(names, geographic)
        if geographic and origin == "geometry" and _degrees_beside(source):
            _refuse_counts(source)
        return cls(tuple(names), geographic, crs or (WGS84 if geographic else None), origin, None if crs or geographic else metres, is_east_first)

    @property
    def has_roles(self) -> bool:
        """Whether the model can meet points and rasters. A system cannot say so, as programs order its axes as they like."""
        is_known = are_east_and_north(self.names) if self.is_east_first is None else self.is_east_first
        return is_known or self.geographic or self.origin == "geometry"

    @property
    def sent(self) -> tuple[str, ...]:
        """The cluster's names for them."""
        return GEOGRAPHIC if self.geographic else EUCLIDEAN[: len(self.names)]

    @property
    def unit(self) -> str:
        """Of distances, and so of the range."""
        if self.geographic:
            return "km"
        if self.crs is None:
            return f"units of {', '.join(map(str, self.names))}"
        axis = _system(self.crs).axis_info[0]
        usual = {1.0: "m", 1000.0: "km", 0.3048: "foot", 0.30480061: "US survey foot"}
        return usual.get(round(axis.unit_conversion_factor, 8), str(axis.unit_name))

    @property
    def projection(self) -> dict[str, Any]:
        """The unit of projected coordinates in `metres` and the name of their `system`, as far as those are known."""
        if self.geographic:
            return {}
        known = {"metres": self.metres} if self.crs is None else {"metres": _unit_of(self.crs), "system": _system(self.crs).name}
        return {name: it for name, it in known.items() if it is not None}

    def with_system(self, source: Source) -> Source:
        """New sites, with the coordinate system that a raster's axes `lon` and `lat` imply if it has no other."""
        if source.lost_system and self.crs:
            raise InvalidInput(
                f"the raster lacks the variable {source.lost_system!r} that has its coordinate system, or it cannot be read; open it with "
                '`decode_coords="all"`, or name the system with `.rio.write_crs`'
            )
        if source.sites is None or source.crs is not None or self.geographic:
            return source
        names = tuple(source.sites.columns)
        return source if names[0] not in DEGREES or set(names) == set(self.names[:2]) else replace(source, crs=WGS84)

    def locate(self, source: Source, data: pd.DataFrame) -> pd.DataFrame:
        """New sites, in the coordinate system of the `data`'s."""
        if source.sites is None:
            return columns_of(source, self.names)
        if degrees := self.placing_degrees(source):
            return columns_of(source, degrees).set_axis(list(self.names), axis=1)
        if self.geographic and self.origin != "instead":
            _refuse_counts(source)
        names = list(self.names)
        has_columns = all(name in source.frame and name not in source.added for name in names[:2])
        can_project = self.crs is not None and source.crs is not None
        if has_columns and (self.origin == "instead" or (self.origin == "table" and not can_project)):
            return columns_of(source, self.names)
        if not self.has_roles:
            raise without_roles(names)
        if self.origin == "instead" and not can_project:
            raise InvalidInput(f"the model's sites are the columns {list(self.names)}, so the new sites need them too")
        flat = self._projected(source.sites.set_axis(names[:2], axis=1), source.crs)
        if not can_project:
            _refuse_other_unit(source.metres or _unit_of(source.crs), math.inf if self.geographic else self.metres or _unit_of(self.crs))
            self._refuse_other_place(source)
        if self.origin != "geometry" and not self.is_east_first and _are_mirrored(data, flat):
            raise InvalidInput(
                f"the new sites are far from the data, but among it if {names[0]!r} points north and {names[1]!r} east; "
                "make the model with coordinates={'east': ..., 'north': ...}"
            )
        return flat if len(names) == 2 else pd.concat([flat, self._third(source, names[2])], axis=1)

    def placing_degrees(self, source: Source) -> Sequence[str] | None:
        """For a model in degrees, the columns that place cells whose axes have no system, and may merely count them."""
        return _degrees_beside(source) if self.geographic and self.origin != "instead" else None

    def _refuse_other_place(self, source: Source) -> None:
        """Axes without a system are taken to be in the model's, unless the cells' own longitudes and latitudes deny it."""
        if self.crs and source.sites is not None and (degrees := _degrees_beside(source)):
            gaps = abs(self._projected(columns_of(source, degrees), WGS84).to_numpy() - source.sites.to_numpy(float)).max(axis=1)
            if pd.Series(gaps).median() * (_unit_of(self.crs) or 1) > SAME_CELL_METRES:
                raise InvalidInput(
                    "the raster has no coordinate system, and by its longitudes and latitudes its axes are not in the model's; "
                    "give it its system with `.rio.write_crs`, or give its cells as points"
                )

    def _third(self, source: Source, name: str) -> pd.DataFrame:
        """Of new points. Their Z stands only for a coordinate that is called z."""
        is_column = self.origin != "geometry" and "z" in source.frame and "z" not in source.added
        if source.heights is None or name != "z" or is_column:
            return columns_of(source, [name])
        if self.crs and source.crs and not _system(self.crs).equals(source.crs, ignore_axis_order=True):
            systems = _system(self.crs), _system(source.crs)
            if any(len(it.axis_info) > 2 for it in systems) or len(_lengths(systems[0]) | _lengths(systems[1])) > 1:
                raise InvalidInput("the new points' Z may have another unit or origin; give them in the model's coordinate system")
        return source.heights.to_frame("z")

    def _projected(self, sites: pd.DataFrame, crs: str | None) -> pd.DataFrame:
        if crs is None or (self.crs and _system(self.crs).equals(crs, ignore_axis_order=True)):
            return sites
        if self.crs is None:
            if is_geographic(crs):
                raise InvalidInput(
                    "the new sites are in degrees; give the model its `crs`, so that they can be projected"
                )
            return sites
        projection = extras.geographic("pyproj").Transformer.from_crs(crs, self.crs, always_xy=True)
        projected = projection.transform(*sites.to_numpy(float).T)
        return pd.DataFrame(dict(zip(sites.columns, projected, strict=True)), sites.index)


def _refuse_counts(source: Source) -> None:
    """Axes `x` and `y` that have no system, and both run 0, 1, 2 or 1, 2, 3, are no degrees."""
    if not source.raster or source.crs is not None or source.sites is None or source.sites.columns[0] in DEGREES:
        return
    if all(axis.min() in (0, 1) and (np.diff(np.sort(axis)) == 1).all() for axis in source.raster):
        raise InvalidInput(
            "the raster's axes only count its cells, and the model is in degrees; give its cells as a table with "
            "their `lon` and `lat`, or use `.rio.write_crs` if the axes are degrees"
        )


def _are_mirrored(data: pd.DataFrame, new: pd.DataFrame) -> bool:
    """Whether the new sites are further from the data than that is wide, and would meet it if its axes were swapped."""
    (least, most), (start, end) = (it.iloc[:, :2].agg(["min", "max"]).to_numpy(float) for it in (data, new))
    gap, if_swapped = (np.maximum(least[::step] - end, start - most[::step]).max() for step in (1, -1))
    return bool(gap > (most - least).max() and if_swapped <= 0)


def _degrees_beside(source: Source) -> Sequence[str] | None:
    """The layers that have the longitudes and latitudes of a raster that has no system."""
    own = set(source.frame.columns) - source.added if source.raster and source.crs is None else set()
    return next((pair for pair in (DEGREES[:2], DEGREES[2:]) if set(pair) <= own), None)


def _unit_of(crs: Any) -> float | None:
    """In metres. A degree is like no length."""
    if crs is None:
        return None
    system = _system(crs)
    return math.inf if system.is_geographic else float(system.axis_info[0].unit_conversion_factor) if system.is_projected else None


def _refuse_other_unit(metres: float | None, own: float | None) -> None:
    """Axes keep their `units` when they are converted by hand, so either those or the system may be what is meant."""
    if metres and own and abs(metres / own - 1) > SAME_UNIT:
        raise InvalidInput(
            "a raster has no coordinate system, and its axes state another unit than the model or the new sites have; "
            "give it its system with `.rio.write_crs`, and correct the axes' `units` if they are wrong"
        )


def _is_solid(source: Source, names: list[str], geographic: bool | None, crs: Any, others: pd.DataFrame) -> bool:
    """Whether the points' Z is a third coordinate. It is none if it is the same everywhere, or if it is the value."""
    if source.heights is None or source.heights.nunique() < 2:
        return False
    alike = [name for name in others if _repeats(others[name], source.heights)]
    if others.columns[0] in alike:
        return False
    flat = f"say coordinates={names} to leave it out"
    if geographic or (crs is not None and is_geographic(crs)):
        raise InvalidInput(f"the points have a Z, but sites in degrees have none; {flat}, or project the points to use it")
    if crs is not None and len(_lengths(_system(crs))) > 1:
        raise InvalidInput(f"the points' Z has another unit than their x and y; {flat}, or convert it")
    for name in (it for it in others if it not in source.added and (it in alike or it == "z")):
        raise InvalidInput(f"the points have a Z, and the model uses the column {name!r}; {flat}, or name three coordinates")
    return True


def _repeats(column: "pd.Series[Any]", heights: "pd.Series[float]") -> bool:
    """Whether a column is the points' Z, but for rounding in either."""
    if not pd.api.types.is_numeric_dtype(column):
        return False
    both = np.array([it.to_numpy(float, na_value=np.nan) for it in (column, heights)])
    both = both[:, np.isfinite(both).all(axis=0)]
    if not both.size or abs(both[0] - both[1]).max() <= SAME_HEIGHT * np.ptp(both[1]):
        return True
    return any(np.ptp(it) > 0 and np.allclose(both.round(digits), it, rtol=1e-7, atol=0) for it in both for digits in range(4))


def _lengths(system: Any) -> set[float]:
    """The units of its axes, in metres. Heights beside degrees are in metres."""
    return {1.0} if system.is_geographic else {axis.unit_conversion_factor for axis in system.axis_info}


def columns_of(source: Source, names: Sequence[str]) -> pd.DataFrame:
    """Coordinates from the columns with these names, wherever those put the sites."""
    return pd.concat(of_data(source, as_coordinates(names), of_new_sites=True), axis=1)


def as_coordinates(names: Sequence[str]) -> list[tuple[str, set[Use]]]:
    if len(set(names)) < len(names):
        raise InvalidInput(f"a column is named twice among the coordinates {list(names)}")
    return [(name, {Use.COORDINATE}) for name in names]


def hint_north_first(names: Sequence[Any]) -> bool:
    """As `POINT_Y, POINT_X` do. That is a reason to refuse them, and never to swap them."""
    pairs, both = [*EAST_AND_NORTH, ("long", "lat"), ("lng", "lat"), ("x", "y"), ("e", "n")], f"{names[0]}\n{names[1]}".lower()
    return any(re.fullmatch(rf"(.*){north}(.*)\n\1{east}\2", both) for east, north in pairs)


def are_east_and_north(names: Sequence[Any]) -> bool:
    return tuple(names[:2]) == EUCLIDEAN[:2] or tuple(str(name).lower() for name in names[:2]) in EAST_AND_NORTH


def without_roles(names: Sequence[Any]) -> InvalidInput:
    return InvalidInput(
        f"points and rasters have the east first, and the coordinates {list(names)} are not known to; make the model "
        "with coordinates={'east': ..., 'north': ...}, or keep to tables for the new sites and the map"
    )


def cells_at(layer: Any, sites: pd.DataFrame, has_roles: bool) -> Any:
    """A raster's cell at each site. Axes that are named as the coordinates are go by name."""
    layer = layer if set(sites.columns[:2]) <= set(layer.dims) else with_usual_axes(layer)
    if not has_roles and any(it in pair and it not in sites.columns[:2] for it in layer.dims for pair in RASTER_AXES):
        raise without_roles(list(sites.columns))
    return at_sites(layer, sites)


def _are_alike(columns: pd.DataFrame, sites: pd.DataFrame) -> bool:
    """In every row that has both."""
    if columns.shape != sites.shape or not all(map(pd.api.types.is_numeric_dtype, columns.dtypes)):
        return False
    given, own = (it.to_numpy(float, na_value=np.nan) for it in (columns, sites))
    return bool((np.isclose(given, own, rtol=1e-12, atol=0) | np.isnan(given + own)).all())


def is_geographic(crs: str) -> bool:
    return bool(_system(crs).is_geographic)


def _system(crs: Any) -> Any:
    pyproj = extras.geographic("pyproj")
    try:
        return pyproj.CRS.from_user_input(crs)
    except pyproj.exceptions.CRSError:
        raise InvalidInput(f"{crs!r} is not a coordinate system; name one as in crs='EPSG:25832'") from None
