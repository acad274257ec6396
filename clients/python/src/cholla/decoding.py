"""Reads files of rasters and of points. Nothing else applies a nodata, a mask, a scale or a valid range."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from os import PathLike
from pathlib import Path
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from . import extras, longitudes, systems
from .errors import InvalidInput
from .layers import (
    NODATA,
    PACKING,
    UNDECIDED,
    UNWRITTEN,
    UNWRITTEN_FLOAT,
    axes_of,
    stated,
    with_usual_axes,
    without_marks,
)

POINTS = (".gpkg", ".shp", ".geojson", ".fgb")
NETCDF = (".nc", ".nc4", ".cdf")
ENDINGS = (*POINTS, *NETCDF, ".tif", ".tiff", ".asc", ".img", ".jp2", ".vrt")
# GDAL would take some of these for lists of cells.
TABLES = (".csv", ".tsv", ".txt", ".gz", ".parquet", ".xlsx")
GRID_HEADER = re.compile(r"^\s*(ncols|nrows|[xy]ll\w+|cellsize|d[xy]|nodata_value|\w+:)\s*(\S+)", re.MULTILINE)
# A layer has at most so many different flags beyond its valid range, such as for water and for cloud.
MOST_FLAGS = 16
GRID_GAPS = {"na", "n/a", "null", "none", "*"}
SAY_LIMITS = 'say which with `cholla.read(path, limits="stored")` or `limits="true"`'

Limits: TypeAlias = Literal["stored", "true"] | None


def read(
    path: str | PathLike[str],
    layers: str | Sequence[str] | None = None,
    *,
    select: Mapping[str, Any] | None = None,
    group: str | None = None,
    limits: Limits = None,
) -> Any:
    """A raster's file as an xarray Dataset that is safe to compute on, or a file of points as a GeoDataFrame.

    Every layer has doubles in its true unit, with NaN in its empty cells, and no nodata, scale or valid range.

    Args:
        layers: Read only these.
        select: Read only these labels, as `Dataset.sel` takes them: {"time": "2024-01"}.
        group: The group of a NetCDF file that has the layers.
        limits: The unit of a packed layer's valid range, where the type of that does not tell.
    """
    if limits not in (None, "stored", "true"):
        raise InvalidInput(f'`limits` is "stored" or "true", not {limits!r}')
    data = opened(path, [layers] if isinstance(layers, str) else layers, select, group, limits)
    for layer in getattr(data, "data_vars", {}).values():
        if layer.attrs.get(UNDECIDED, "").endswith(SAY_LIMITS):
            raise InvalidInput(layer.attrs[UNDECIDED])
    return data


def opened(
    path: str | PathLike[str],
    layers: Sequence[str] | None = None,
    select: Mapping[str, Any] | None = None,
    group: str | None = None,
    limits: Limits = None,
    table: str | None = None,
) -> Any:
    """As `read`, but a layer that can be read in two ways is only noted as such, since it may not be used."""
    ending = Path(path).suffix.lower()
    if ending in POINTS:
        if layers or select or group:
            raise InvalidInput("`layers`, `select` and `group` are for rasters; use `geopandas.read_file`")
        return _points(path, table)
    if ending in TABLES:
        raise InvalidInput(f"`cholla.read` is for rasters and points; give {path} to `Model` itself")
    extras.geographic("rioxarray")
    try:
        return _netcdf(path, layers, select, group, limits) if ending in NETCDF else _image(path, layers, select)
    except OSError as error:
        if not Path(path).exists():
            raise
        raise InvalidInput(f"{path} cannot be read as a raster: {error}") from None


def _points(path: str | PathLike[str], table: str | None) -> Any:
    """A file's only layer, or else the one that `table` names. GDAL would take the first."""
    names = layers_with_sites(path)
    named = named_layer(names, table)
    if len(names) > 1 and named is None:
        raise InvalidInput(f"{path} has the layers {names}; choose one with its path and reading={{'table': ...}}")
    layer = named or next(iter(names), None)
    return extras.geographic("geopandas").read_file(path, layer=layer, engine="pyogrio", mixed_offsets_as_utc=False)


def layers_with_sites(path: str | PathLike[str]) -> list[str]:
    """The layers that have a geometry. If none has, any may have its sites in columns."""
    layers = extras.geographic("geopandas").list_layers(path)
    return list(layers.dropna()["name"]) or list(layers["name"])


def named_layer(names: Sequence[str], table: str | None) -> str | None:
    """The name matches in any case, if only one layer does."""
    if table is None or table in names:
        return table
    alike = [name for name in names if name.lower() == str(table).lower()]
    return alike[0] if len(alike) == 1 else None


def _chosen(raster: Any, layers: Sequence[str] | None, select: Mapping[str, Any] | None) -> Any:
    names = [name for name, it in raster.items() if it.ndim > 1]
    for name in set(layers or ()) - set(names):
        raise InvalidInput(f"there is no layer {name!r}; the layers are {names}")
    try:
        return raster.drop_vars(set(names) - set(layers or names)).sel(select)
    except KeyError as error:
        raise InvalidInput(f"the raster has no cells at {select}: {error}") from None


def _image(path: str | PathLike[str], layers: Sequence[str] | None, select: Mapping[str, Any] | None) -> Any:
    rioxarray = extras.geographic("rioxarray")
    with extras.geographic("rasterio").open(path) as file:
        if file.driver == "netCDF":
            raise InvalidInput(f"{path} is NetCDF; give it a name that ends in .nc")
        if file.transform.is_identity or not file.transform.is_rectilinear or not file.transform.a:
            raise InvalidInput(f"{path} is rotated or has no coordinates; warp it so that its rows run west to east")
        is_text = file.driver in ("AAIGrid", "GRASSASCIIGrid") and Path(path).is_file()
        written = _ascii_cells(path, file.shape) if is_text else None
        titles, marks, scales, offsets = file.descriptions, file.nodatavals, file.scales, file.offsets
    # rioxarray would unpack the cells in single precision.
    with rioxarray.open_rasterio(path, masked=True, band_as_variable=True) as lazy:
        bands = lazy if written is None else lazy.copy(data=dict.fromkeys(lazy, written))
        names = [title or name for title, name in zip(titles, bands, strict=True)]
        if len(set(names) - set(bands.coords)) < len(names):
            names = list(bands)
        raster = _chosen(bands.rename(dict(zip(bands, names, strict=True))), layers, select).load()
    for name, band in list(raster.items()):
        nth, cells = names.index(name), band.values.astype(float)
        # Beside a mask, GDAL overlooks the nodata.
        cells[holds(band.values, stated({"nodata": marks[nth]}, "nodata"))] = np.nan
        raster[name] = band.dims, cells * scales[nth] + offsets[nth], without_marks(band.attrs)
        raster[name].encoding["grid_mapping"] = "spatial_ref"
    raster.attrs = without_marks(raster.attrs)
    return raster


def _ascii_cells(path: str | PathLike[str], shape: tuple[int, int]) -> NDArray[np.float64]:
    """The cells of an ASCII grid. GDAL would round them to single precision, and take any word for 0."""
    text = Path(path).read_text("latin-1").lower().replace(",", ".")
    header = dict(GRID_HEADER.findall(text))
    words = [header.get("nodata_value") or header.get("null:", "nan"), *GRID_HEADER.sub("", text).split()]
    try:
        numbers = np.array([np.nan if word in GRID_GAPS else float(word) for word in words])
        scale = float(header.get("multiplier:", 1))
        # GDAL rounds the cells to single precision, but not the mark.
        is_empty = holds(numbers, numbers[:1]) | np.isclose(numbers, numbers[0], rtol=2**-23, atol=0)
        return np.where(is_empty, np.nan, numbers)[1:].reshape(shape) * scale
    except ValueError as error:
        raise InvalidInput(f"{path} needs a number or its NODATA_value in each cell: {error}") from None


def _netcdf(
    path: str | PathLike[str],
    layers: Sequence[str] | None,
    select: Mapping[str, Any] | None,
    group: str | None,
    limits: Limits,
) -> Any:
    xarray, how = extras.geographic("xarray"), {"decode_timedelta": False}
    with xarray.open_dataset(path, group=group, engine="netcdf4", decode_cf=False) as file:
        # xarray decodes the axes and the times. It would miss some of the cells' marks, so it is not shown those.
        marks = {name: it.attrs for name, it in file.variables.items() if it.ndim > 1 and it.dtype.kind in "iuf"}
        for name, it in file.variables.items():
            packing = {key: np.float64(it.attrs[key]) for key in ("scale_factor", "add_offset") if key in it.attrs}
            it.attrs = without_marks(it.attrs) | {"units": ""} if name in marks else it.attrs | packing
        try:
            labelled = xarray.decode_cf(file, **how)
        except ValueError:
            # Times in months or years have no fixed length.
            labelled = xarray.decode_cf(file, decode_times=False, **how)
        raster = _chosen(labelled, layers, select).load()
    for name in [it for it in marks if it in raster.variables]:
        cells, doubt = _decoded(raster[name].values, marks[name], raster.attrs, limits)
        note = {UNDECIDED: f"the layer {name!r} {doubt}"} if doubt else {}
        layer = {name: (raster[name].dims, cells, without_marks(marks[name]) | note)}
        raster = raster.assign_coords(layer) if name in raster.coords else raster.assign(layer)
    raster.attrs = without_marks(raster.attrs)
    raster = with_usual_axes(raster)
    if (axes := axes_of(raster)) and axes[0].startswith("lon"):
        raster = longitudes.joined(raster, axes[0])
    # A system that cannot be read is refused when it is needed. Until then the user can name another.
    with suppress(InvalidInput):
        return _with_system(raster)
    return raster


def _with_system(raster: Any) -> Any:
    """States a file's system once, in the unit of its axes, and where rioxarray looks for it."""
    axes = axes_of(raster)
    system = axes and systems.of_raster(raster, *axes, is_file=True)[0]
    if not axes or not system:
        return raster
    beside = {name: it.attrs for name, it in raster.variables.items() if not set(axes) & set(it.dims)}
    raster = raster.drop_vars([name for name, about in beside.items() if set(systems.STATEMENTS) & set(about)])
    for layer in raster.variables.values():
        layer.attrs.pop("grid_mapping", None)
        if set(axes) <= set(layer.dims):
            layer.encoding["grid_mapping"] = "spatial_ref"
    for axis in axes if system.is_projected else ():
        metres = system.axis_info[0].unit_conversion_factor
        raster[axis].attrs["units"] = {1: "m", 1000: "km"}.get(metres, f"{metres} m")
    return raster.assign_coords(spatial_ref=((), 0, {"crs_wkt": system.to_wkt()}))


def _decoded(
    stored: NDArray[Any], about: Mapping[str, Any], whole: Mapping[str, Any], limits: Limits
) -> tuple[NDArray[np.float64], str | None]:
    """A variable's true numbers, and any doubt of them. `whole` has the attributes of its file."""
    kind, marks = stored.dtype, list(stated(about, *NODATA))
    if kind.kind == "f" or ("_FillValue" not in about and kind.str[1:] in UNWRITTEN):
        marks.append(np.float64(UNWRITTEN.get(kind.str[1:], UNWRITTEN_FLOAT)))
    is_empty = holds(stored, marks)
    # NetCDF-3 has only signed integers, and says if they stand for unsigned ones. So do its marks and limits.
    if kind.kind in "iu" and (sign := {"true": "u", "false": "i"}.get(str(about.get("_Unsigned")).lower())):
        stored = stored.astype(f"{sign}{kind.itemsize}")
        is_empty |= holds(stored, marks)
    (scale, offset), doubt = _packing(about), None
    cells = np.asarray(stored.astype(float) * scale + offset)
    if_stored, if_true = (_outside(stored, cells, about, kind, unit) & ~is_empty for unit in ("stored", "true"))
    if 2 * if_stored.sum() > (~is_empty).sum() and len(np.unique(stored[if_stored])) > MOST_FLAGS:
        # Those are no flags. If they are all within the limits as true ones, then the limits' type may mislead.
        as_floats = {key: stated(about, key) for key in about if key.startswith("valid_")}
        if not (beyond := _outside(stored, cells, {**about, **as_floats}, kind, "true") & ~is_empty).any():
            if_true = beyond
    is_invalid = if_true if limits == "true" else if_stored
    if (scale, offset) != (1, 0) and not limits and (if_stored != if_true).any():
        doubt = f"is packed, and its valid range may be in stored or in true units; {SAY_LIMITS}"
    cells[is_empty | is_invalid] = np.nan
    # CF gives these no meaning. But rioxarray keeps the marks of an image's bands there, true or stale.
    strays = {**whole, **{key: about[key] for key in ("scales", "offsets") if key in about}}
    may_be_packed = (scale, offset) == (1, 0) and any((stated(strays, key) != it).any() for key, it in PACKING.items())
    if may_be_packed or (holds(stored, stated(whole, *NODATA)) & ~np.isnan(cells)).any():
        doubt = doubt or (
            "may or may not have a nodata or a scale that its file states for several layers; open it with "
            "`cholla.read`, apply those yourself if they hold, and use `cholla.as_is(layer)`"
        )
    return cells, doubt


def _packing(about: Mapping[str, Any]) -> tuple[float, float]:
    return float([*stated(about, "scale_factor"), 1][0]), float([*stated(about, "add_offset"), 0][0])


def holds(stored: NDArray[Any], marks: Any) -> NDArray[np.bool_]:
    """Which cells have one of the marks, which may be written in another precision than theirs."""
    found = np.zeros(stored.shape, bool)
    for mark in marks:
        if stored.dtype.kind != "f":
            found |= stored == mark
        else:
            # The end of single precision is written with any number of digits.
            found |= abs(stored) > 1e38 if abs(mark) > 1e38 else stored == stored.dtype.type(mark)
    return found


def _outside(
    stored: NDArray[Any], cells: NDArray[np.float64], about: Mapping[str, Any], kind: np.dtype[Any], otherwise: str
) -> NDArray[np.bool_]:
    """Which cells are beyond the valid range.

    A limit of the file's `kind` is in stored units, as CF demands, and a float beside integers is in true ones.
    Any other is in the units that `otherwise` names.
    """
    ends = about["valid_range"] if np.size(about.get("valid_range", ())) == 2 else None
    found, (scale, offset) = np.zeros(stored.shape, bool), _packing(about)
    for side, end in zip((-1, 1), map(about.get, ("valid_min", "valid_max")) if ends is None else ends, strict=True):
        limit = np.asarray(end)
        if limit.dtype.kind not in "iuf" or limit.size != 1:
            continue
        is_float, is_true = limit.dtype.kind == "f", False
        if limit.dtype.str[1:] in (kind.str[1:], stored.dtype.str[1:]):
            limit = limit.astype(stored.dtype)
        else:
            is_true = (is_float and kind.kind != "f") or otherwise == "true"
        slack = 1e-6 * abs(limit.item()) if is_float else 0
        if is_true and kind.kind != "f" and (scale, offset) != (1, 0):
            # Packing has moved a cell by up to half a step.
            slack = max(slack, abs(scale) / 2)
        compared, bound = cells if is_true else stored, np.float64(limit.item() + side * slack)
        found |= compared > bound if side > 0 else compared < bound
    return found
