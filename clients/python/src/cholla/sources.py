"""Reads whatever holds the user's data: tables, points and rasters, in memory or in files."""

import json
import re
import sys
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field, replace
from os import PathLike
from os.path import expanduser
from pathlib import Path
from typing import Any, TypeAlias

import pandas as pd
from pandas.api.types import infer_dtype

from . import decoding, extras, files, originals, systems, walk
from .errors import InvalidInput
from .layers import axes_of, marked_degrees, refusal, with_usual_axes
from .reader import File, Reader, as_text
from .table import require

Table: TypeAlias = pd.DataFrame | Mapping[Any, Any] | str | PathLike[str] | Any
"""A pandas, Polars or Arrow table, a mapping of columns, a GeoDataFrame of points, an xarray raster, or a file's path."""

PARQUET = (".parquet", ".pq", ".geoparquet")
DEGREES = ("lon", "lat", "longitude", "latitude")


@dataclass(frozen=True, eq=False)
class Source:
    """A table, and what its container said of where its rows are.

    Attributes:
        sites: The coordinates of the points or of the cells' centres, if the container had any.
        crs: Their coordinate system, as text that pyproj reads.
        raster: A raster's two axes, with its rows running along the first.
        raw: The columns that hold a file's cells as text, whatever they mean.
        file: The file, if the cluster is to read it. The frame then has only its header.
        declared: What it says of its columns' meaning, such as "moments" or "ordered".
        undecoded: What to say of a name that is not in that header, if the header is in another encoding.
        added: The columns that only repeat the `sites` or the `heights`.
        geometry: The name of the column that held the points.
        heights: The points' Z, if any has one.
        lost_system: The variable that a raster names for its coordinate system, if it has come without that.
        metres: The unit of a raster's axes, if it states that but no system.
        is_transposed: Whether a raster's own arrays have a row for each x.
        refusals: Why some of a raster's layers cannot be read. That matters only if they are used.
    """

    frame: pd.DataFrame
    sites: pd.DataFrame | None = None
    crs: str | None = None
    raster: tuple[Any, Any] | None = None
    raw: frozenset[str] = frozenset()
    added: frozenset[str] = frozenset()
    is_file: bool = False
    geometry: Hashable = None
    heights: "pd.Series[float] | None" = None
    lost_system: str | None = None
    metres: float | None = None
    is_transposed: bool = False
    refusals: Mapping[str, str] = field(default_factory=dict)
    file: File | None = None
    undecoded: str | None = None
    declared: Mapping[str, str | None] = field(default_factory=dict)
    reader: Reader = field(default_factory=Reader)

    def columns(self, names: Iterable[str]) -> pd.DataFrame:
        """These, for use."""
        columns = require(self.frame, names, self.undecoded)
        for name in columns.columns.intersection(list(self.refusals)):
            raise InvalidInput(self.refusals[name])
        return columns

    @property
    def is_counted(self) -> bool:
        """Whether its index merely counts the rows of a file."""
        return self.is_file and self.frame.index.equals(pd.RangeIndex(len(self.frame)))

    def print_ranges(self, names: Iterable[str]) -> None:
        """Of the layers that are used. A nodata that has lost its mark shows in nothing else."""
        layers = (self.frame[name] for name in dict.fromkeys(names) if self.raster and name in self.frame and name not in self.added)
        for it in (layer for layer in layers if layer.dtype.kind in "iuf"):
            empty = f"{it.isna().sum():,} of its {len(it):,} cells are empty"
            print(f"the layer {it.name!r} runs from {it.min():g} to {it.max():g}; {empty}", file=sys.stderr)


def is_table(data: object) -> bool:
    is_foreign = hasattr(data, "to_pandas") or _is_spatial(data)
    return is_foreign or isinstance(data, pd.DataFrame | Mapping | str | PathLike)


def _is_spatial(data: Any) -> bool:
    """Whether an object may know its coordinate system, which it would lose as a plain table."""
    if extras.belongs_to(data, "pyarrow") and hasattr(data, "schema"):
        kinds = (f"{it.type} {(it.metadata or {}).get(b'ARROW:extension:name')}" for it in data.schema)
        described = json.loads((data.schema.metadata or {}).get(b"geo", "{}")).get("columns", ())
        return any("geoarrow" in it for it in kinds) or any(name in data.schema.names for name in described)
    return any(hasattr(type(data), it) for it in ("crs", "__geo_interface__", "coord_system", "GetSpatialRef"))


def read(data: Table, reader: Reader = Reader(), expected: Iterable[Any] = ()) -> Source:
    """The names that are `expected` help to find a file's header."""
    if isinstance(data, str | PathLike):
        return replace(_open(data, reader, expected), is_file=True, reader=reader)
    return replace(_held(data), reader=reader)


def check_layer(data: Table, table: str | None) -> None:
    """Refuses measurements in a GeoPackage that lacks the named layer. New sites may have inherited that name."""
    if table is not None and isinstance(data, str | PathLike) and Path(data).suffix.lower() == ".gpkg":
        if decoding.named_layer(names := decoding.layers_with_sites(data), table) is None:
            raise InvalidInput(f"{data} has no layer {table!r} with sites, only {names}; name one that it has")


def _held(data: Any) -> Source:
    if extras.belongs_to(data, "xarray"):
        return _cells(data)
    if extras.belongs_to(data, "geopandas"):
        return _points(data if hasattr(data, "geometry") else extras.geographic("geopandas").GeoSeries(data))
    if _is_spatial(data):
        raise InvalidInput(
            f"a spatial {type(data).__name__} would lose its coordinate system; "
            "give the path of its file, a GeoDataFrame or an xarray raster"
        )
    to_pandas = getattr(data, "to_pandas", None)
    if extras.belongs_to(data, "pyarrow") and callable(to_pandas):
        return Source(to_pandas(integer_object_nulls=True))
    try:
        return Source(pd.DataFrame(to_pandas() if callable(to_pandas) else data))
    except (TypeError, ValueError) as error:
        raise InvalidInput(f"a {type(data).__name__} is no table ({error}); give a frame, or a path, and `.collect()` a lazy one") from None


def _open(path: str | PathLike[str], reader: Reader, expected: Iterable[Any]) -> Source:
    ending = ".parquet" if files.starts_as_parquet(path) else Path(path).suffix.lower()
    several = [] if ending in decoding.ENDINGS else walk.named_by(path)
    given = {as_text(name): name for name in expected if name is not None}
    names = list(given)
    paths = several or [expanduser(path)]
    match ending:
        case _ if ending in PARQUET and files.has_geometry(paths[0]):
            pieces = [_respelt(files.read_points(it), reader, names) for it in paths]
            frame = files.joined_points(several, pieces) if several else pieces[0]
            # True and false are the same two words in every kind of file.
            words = {name: it.map(str, na_action="ignore") for name, it in frame.items() if infer_dtype(it) == "boolean"}
            for name, column in words.items():
                frame[name] = column
            return replace(_held(frame), raw=frozenset(map(str, words)))
        case _ if ending in decoding.ENDINGS:
            data = decoding.opened(path, table=reader.options.get("table"))
            return _held(_respelt(data, reader, names) if ending in decoding.POINTS else data)
    file = File(files.contents_of(paths), names, list(map(as_text, several)))
    found = reader.header(file)
    # pandas may name columns by numbers.
    header = [given.get(name, name) for name in found["header"]]
    declared = dict(zip(header, found.get("declared", ()), strict=False))
    return Source(pd.DataFrame(columns=header), file=file, undecoded=found["undecoded"], declared=declared)


def _respelt(frame: pd.DataFrame, reader: Reader, expected: list[str]) -> pd.DataFrame:
    """With the `expected` names for those in another case. Beside points, an `X` is not the `x` of their geometry."""
    own = ("x", "y", "z", "lon", "lat") if _is_spatial(frame) else ()
    return frame.rename(columns=reader.spellings(frame.columns, [name for name in expected if name not in own]))


def _points(points: Any) -> Source:
    geometry = points.geometry
    if other := set(geometry[~geometry.is_empty].geom_type.dropna()) - {"Point"}:
        raise InvalidInput(f"the geometry must be points, not {other.pop()}; take `.centroid` if those will do")
    # A GeoPackage without a system has a placeholder, which may claim to be in degrees.
    crs = None if geometry.crs and re.fullmatch(r"undefined \w* ?srs", geometry.crs.name.lower()) else geometry.crs
    names = ("lon", "lat") if crs and crs.is_geographic else ("x", "y")
    sites = pd.DataFrame(dict(zip(names, (geometry.x, geometry.y), strict=True)))
    frame = pd.DataFrame(points).drop(columns=geometry.name) if points.ndim == 2 else sites[[]]
    source = replace(_with_sites(frame, sites, crs, None), geometry=geometry.name)
    if not geometry.has_z.any():
        return source
    added = {"z": geometry.z} if "z" not in frame and geometry.z.nunique() > 1 else {}
    return replace(source, frame=source.frame.assign(**added), added=source.added.union(added), heights=geometry.z)


def _cells(raster: Any) -> Source:
    extras.geographic("rioxarray")
    if not hasattr(raster, "data_vars"):
        raster = raster.to_dataset(name=raster.name or "value")
    raster = with_usual_axes(raster)
    if (axes := axes_of(raster)) is None:
        raise InvalidInput(f"a raster needs the coordinates x and y, or lon and lat; this has {list(raster.coords)}. Rename them, or give a table, from `.to_dataframe().reset_index()`")
    x, y = axes
    crs, lost = systems.of_raster(raster, x, y)
    raster = raster.drop_vars([name for name in raster.data_vars if not {x, y} <= set(raster[name].dims)])
    if "draws" in raster and "draw" in raster["draws"].dims:
        # A map's draws are layers, with the names that they have in a table.
        draws = {f"draw{nth + 1}": raster["draws"].isel(draw=nth, drop=True) for nth in range(raster.sizes["draw"])}
        raster = raster.drop_vars("draws").assign(draws)
    layers = raster.squeeze([name for name, size in raster.sizes.items() if size == 1 and name not in (x, y)])
    refusals = {}
    for name, layer in list(layers.items()):
        if further := [it for it in layer.dims if it not in (x, y)]:
            layers = layers.assign({name: layer.isel(dict.fromkeys(further, 0), drop=True)})
            refusals[name] = f"the layer {name!r} also varies along {further[0]!r}; choose one, with `.sel` or `cholla.read(path, select=...)`"
    layers = layers.drop_dims(
        [name for name in layers.dims if not any(name in it.dims for it in layers.values())] if layers else []
    )
    if further_axes := set(layers.dims) - {x, y}:
        raise InvalidInput(f"the raster also varies along {further_axes.pop()!r}; choose one layer, with `.sel` or `.isel`")
    # Each cell's longitude and latitude, beside axes in another system, are columns like any other.
    layers = layers.reset_coords([name for name in DEGREES if name in layers.coords and name not in (x, y) and layers[name].ndim])
    marked = {} if x in DEGREES else marked_degrees(layers)
    layers = layers.assign({name: it for name, it in marked.items() if name not in layers.variables})
    for name, layer in list(layers.items()):
        if name not in refusals and (reason := refusal(layer, raster.attrs)):
            if (plain := originals.vouched_for(layer)) is None or refusal(plain, raster.attrs):
                refusals[name] = reason
            else:
                layers = layers.assign({name: plain})
    cells = layers.reset_coords(drop=True).to_dataframe(dim_order=[y, x]).reset_index()
    source = _with_sites(cells.drop(columns=[x, y]), cells[[x, y]], crs, (raster[x].values, raster[y].values))
    source = replace(source, is_transposed=any(it.dims == (x, y) for it in layers.values()))
    return replace(source, lost_system=lost, metres=None if crs else systems.bare_unit(raster, x, y), refusals=refusals)


def _with_sites(frame: pd.DataFrame, sites: pd.DataFrame, crs: Any, raster: tuple[Any, Any] | None) -> Source:
    """The coordinates become columns too, for a trend in them, unless the table has columns of those names."""
    added = {name: sites[name] for name in sites.columns if name not in frame}
    return Source(frame.assign(**added), sites, crs.to_wkt() if crs else None, raster, added=frozenset(added))
