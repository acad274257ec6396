"""Reads whatever holds the user's data: tables, points and rasters, in memory or in files."""

from collections.abc import Mapping
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, TypeAlias

import pandas as pd

from . import extras
from .errors import InvalidInput

Table: TypeAlias = pd.DataFrame | Mapping[Any, Any] | str | PathLike[str] | Any
"""A pandas, Polars or Arrow table, a mapping of columns, a GeoDataFrame of points, an xarray raster, or a file's path."""

# pandas 2 drops digits unless it is told not to. 3.1 keeps them, and warns if it is told.
_PANDAS = tuple(map(int, pd.__version__.split(".")[:2]))
EVERY_DIGIT: dict[str, Any] = {"float_precision": "round_trip"} if _PANDAS < (3, 1) else {}
RASTER_AXES = [("lon", "lat"), ("longitude", "latitude"), ("x", "y")]


@dataclass(frozen=True, eq=False)
class Source:
    """A table, and what its container said of where its rows are.

    Attributes:
        sites: The coordinates of the points or of the cells' centres, if the container had any.
        crs: Their coordinate system, as text that pyproj reads.
        raster: A raster's two axes, with its rows running along the first.
    """

    frame: pd.DataFrame
    sites: pd.DataFrame | None = None
    crs: str | None = None
    raster: tuple[Any, Any] | None = None


def is_table(data: object) -> bool:
    is_foreign = hasattr(data, "to_pandas") or extras.belongs_to(data, "geopandas")
    return is_foreign or isinstance(data, pd.DataFrame | Mapping | str | PathLike)


def read(data: Table) -> Source:
    if isinstance(data, str | PathLike):
        data = _open(data)
    if extras.belongs_to(data, "xarray"):
        return _cells(data)
    if extras.belongs_to(data, "geopandas"):
        return _points(data)
    to_pandas = getattr(data, "to_pandas", None)
    return Source(pd.DataFrame(to_pandas() if callable(to_pandas) else data))


def _open(path: str | PathLike[str]) -> Any:
    match Path(path).suffix.lower():
        case ".parquet" | ".pq" | ".geoparquet":
            frame = pd.read_parquet(path)
            has_geometry = (
                len(frame) and any(isinstance(cell, bytes) for cell in frame.iloc[0]) and _is_geoparquet(path)
            )
            return extras.geographic("geopandas").read_parquet(path) if has_geometry else frame
        case ".gpkg" | ".shp" | ".geojson" | ".fgb":
            return extras.geographic("geopandas").read_file(path)
        case ".tif" | ".tiff":
            with extras.geographic("rioxarray").open_rasterio(
                path, mask_and_scale=True, band_as_variable=True
            ) as bands:
                names = {band: bands[band].attrs.get("long_name", band) for band in bands.data_vars}
                return bands.load().rename(names if len(set(names.values())) == len(names) else {})
        case ".nc" | ".nc4":
            return extras.geographic("xarray").load_dataset(path, decode_coords="all")
    try:
        return pd.read_csv(path, **EVERY_DIGIT)
    except UnicodeDecodeError:
        kinds = ".parquet, .gpkg, .shp, .geojson, .tif or .nc"
        raise InvalidInput(f"{path} is not CSV in UTF-8; other files are known by their endings: {kinds}") from None


def _is_geoparquet(path: str | PathLike[str]) -> bool:
    return b"geo" in (extras.geographic("pyarrow.dataset").dataset(path).schema.metadata or {})


def _points(points: Any) -> Source:
    geometry = points.geometry
    if other := set(geometry[~geometry.is_empty].geom_type.dropna()) - {"Point"}:
        raise InvalidInput(f"the geometry must be points, not {other.pop()}; take `.centroid` if those will do")
    names = ("lon", "lat") if geometry.crs and geometry.crs.is_geographic else ("x", "y")
    sites = pd.DataFrame(dict(zip(names, (geometry.x, geometry.y), strict=True)))
    frame = pd.DataFrame(points).drop(columns=geometry.name) if points.ndim == 2 else sites[[]]
    return _with_sites(frame, sites, geometry.crs, None)


def _cells(raster: Any) -> Source:
    extras.geographic("rioxarray")
    if not hasattr(raster, "data_vars"):
        raster = raster.to_dataset(name=raster.name or "value")
    x, y = next((names for names in RASTER_AXES if set(names) <= set(raster.dims)), (None, None))
    if x is None or not {x, y} <= set(raster.coords):
        raise InvalidInput(f"a raster needs the coordinates x and y, or lon and lat; this has {list(raster.coords)}")
    crs = raster.rio.set_spatial_dims(x, y).rio.crs
    raster = raster.drop_vars([name for name in raster.data_vars if not {x, y} <= set(raster[name].dims)])
    layers = raster.squeeze(
        [name for name, size in raster.sizes.items() if size == 1 and name not in (x, y)], drop=True
    )
    layers = layers.drop_dims(
        [name for name in layers.dims if not any(name in it.dims for it in layers.values())] if layers else []
    )
    if further := set(layers.dims) - {x, y}:
        raise InvalidInput(f"the raster also varies along {further.pop()!r}; choose one layer, with `.sel` or `.isel`")
    cells = layers.reset_coords(drop=True).to_dataframe(dim_order=[y, x]).reset_index()
    return _with_sites(cells.drop(columns=[x, y]), cells[[x, y]], crs, (raster[x].values, raster[y].values))


def _with_sites(frame: pd.DataFrame, sites: pd.DataFrame, crs: Any, raster: tuple[Any, Any] | None) -> Source:
    """The coordinates become columns too, for a trend in them, unless the table has columns of those names."""
    frame = frame.assign(**{name: sites[name] for name in sites.columns if name not in frame})
    return Source(frame, sites, crs.to_wkt() if crs else None, raster)
