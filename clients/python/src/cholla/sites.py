"""Where the rows are: which columns are the coordinates, and in what coordinate system."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

import pandas as pd

from . import extras
from .errors import InvalidInput
from .sources import Source
from .table import require

GEOGRAPHIC = ("lon", "lat")
EUCLIDEAN = ("x", "y", "z")
WGS84 = "EPSG:4326"


@dataclass(frozen=True)
class Axes:
    """The user's names for the coordinates, whether they are degrees, and their coordinate system if it is known."""

    names: tuple[str, ...]
    geographic: bool
    crs: str | None

    @classmethod
    def find(
        cls, source: Source, names: Sequence[str] | None, geographic: bool | None, crs: Any, others: Sequence[str]
    ) -> Self:
        """`others` are the columns that have another role, and so are no third coordinate."""
        if names is None and source.sites is not None:
            if crs is not None and source.crs is not None:
                raise InvalidInput("the data has a coordinate system already; drop `crs`, or reproject the data")
            names, crs = list(source.sites.columns), source.crs or crs
        elif names is None:
            found = [
                pair for pair in (GEOGRAPHIC, EUCLIDEAN[:2]) if set(pair) <= set(source.frame.columns) - {others[0]}
            ]
            if len(found) != 1:
                columns = list(source.frame.columns)
                raise InvalidInput(f"say which of {columns} hold the sites, as in coordinates=['east', 'north']")
            names = EUCLIDEAN if found[0] != GEOGRAPHIC and "z" in source.frame and "z" not in others else found[0]
        lowered = [str(name).lower() for name in names]
        if crs is not None:
            system = _system(crs)
            if geographic not in (None, system.is_geographic):
                raise InvalidInput(f"`geographic={geographic}` contradicts the coordinate system {system.name!r}")
            if system.is_geographic and system.axis_info[0].unit_name.lower() != "degree":
                raise InvalidInput(f"{system.name!r} is not in degrees; reproject the data to {WGS84}")
            geographic, crs = system.is_geographic, system.to_wkt()
        if geographic is None:
            geographic = lowered[0] in ("lon", "long", "longitude") and lowered[1:] in (["lat"], ["latitude"])
            if not geographic and {"lat", "latitude"} & set(lowered):
                raise InvalidInput("give longitude before latitude, and say geographic=True or False")
        if len(names) not in ((2,) if geographic else (2, 3)):
            raise InvalidInput("sites need a longitude and a latitude, or two or three Euclidean coordinates")
        if geographic and lowered[0] in ("lat", "latitude"):
            raise InvalidInput("give longitude before latitude")
        return cls(tuple(names), geographic, crs or (WGS84 if geographic else None))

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
        name = str(_system(self.crs).axis_info[0].unit_name)
        return "m" if name == "metre" else name

    def locate(self, source: Source) -> pd.DataFrame:
        """The sites of new data, in the model's coordinate system."""
        if source.sites is None or len(self.names) == 3:
            return require(source.frame, self.names)
        sites = source.sites.set_axis(list(self.names), axis=1)
        if source.crs is None or (self.crs and _system(self.crs).equals(source.crs, ignore_axis_order=True)):
            return sites
        if self.crs is None:
            if is_geographic(source.crs):
                raise InvalidInput(
                    "the new sites are in degrees; give the model its `crs`, so that they can be projected"
                )
            return sites
        projection = extras.geographic("pyproj").Transformer.from_crs(source.crs, self.crs, always_xy=True)
        projected = projection.transform(*sites.to_numpy(float).T)
        return pd.DataFrame(dict(zip(self.names, projected, strict=True)), sites.index)


def is_geographic(crs: str) -> bool:
    return bool(_system(crs).is_geographic)


def _system(crs: Any) -> Any:
    pyproj = extras.geographic("pyproj")
    try:
        return pyproj.CRS.from_user_input(crs)
    except pyproj.exceptions.CRSError:
        raise InvalidInput(f"{crs!r} is not a coordinate system; name one as in crs='EPSG:25832'") from None
