"""Reads whatever holds the user's data: tables, points and rasters, in memory or in files."""

import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from numbers import Integral, Real
from os import PathLike
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
from pandas.api.types import infer_dtype

from . import extras, files, systems
from .errors import InvalidInput
from .table import require

Table: TypeAlias = pd.DataFrame | Mapping[Any, Any] | str | PathLike[str] | Any
"""A pandas, Polars or Arrow table, a mapping of columns, a GeoDataFrame of points, an xarray raster, or a file's path."""

RASTER_AXES = [("lon", "lat"), ("longitude", "latitude"), ("x", "y"), ("easting", "northing")]
DEGREES = ("lon", "lat", "longitude", "latitude")
# What NetCDF leaves in a cell that was never written, by its type.
UNWRITTEN = {"i2": -32767, "u2": 65535, "i4": -2147483647, "u4": 4294967295, "i8": 2 - 2**63, "u8": 2**64 - 2, "f4": 9.96921e36, "f8": 9.96921e36}
MARKS = ("_FillValue", "missing_value", "nodata", "nodatavals")
PACKING = ("scale_factor", "add_offset")
# An image has these instead if its bands are packed unlike.
PACKINGS = ("scales", "offsets")
LIMITS = ("valid_range", "valid_min", "valid_max")
# No more of a file's cells than this are read only to check a layer.
MOST_CHECKED = 50_000_000
# A layer may have a smaller nodata, such as 0 or 255, as a value of its own.
PLAINLY_A_MARK = 9999
# A day with no more different numbers than this may be in line with another by chance.
FEWEST_IN_LINE = 10
# Among more days than this, those of a mean are not looked for.
MOST_DAYS = 1000


@dataclass(frozen=True, eq=False)
class Source:
    """A table, and what its container said of where its rows are.

    Attributes:
        sites: The coordinates of the points or of the cells' centres, if the container had any.
        crs: Their coordinate system, as text that pyproj reads.
        raster: A raster's two axes, with its rows running along the first.
        raw: The columns that hold a file's cells as text, whatever they mean.
        added: The columns that only repeat the `sites` or the `heights`.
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
    heights: "pd.Series[float] | None" = None
    lost_system: str | None = None
    metres: float | None = None
    is_transposed: bool = False
    refusals: Mapping[str, str] = field(default_factory=dict)

    def columns(self, names: Iterable[str]) -> pd.DataFrame:
        """These, for use."""
        columns = require(self.frame, names)
        for name in columns.columns.intersection(list(self.refusals)):
            raise InvalidInput(self.refusals[name])
        return columns


def is_table(data: object) -> bool:
    is_foreign = hasattr(data, "to_pandas") or extras.belongs_to(data, "geopandas")
    return is_foreign or isinstance(data, pd.DataFrame | Mapping | str | PathLike)


def read(data: Table) -> Source:
    if isinstance(data, str | PathLike):
        return replace(_open(data), is_file=True)
    if extras.belongs_to(data, "xarray"):
        return _cells(data)
    if extras.belongs_to(data, "geopandas"):
        return _points(data)
    to_pandas = getattr(data, "to_pandas", None)
    if extras.belongs_to(data, "pyarrow") and callable(to_pandas):
        return Source(to_pandas(integer_object_nulls=True))
    return Source(pd.DataFrame(to_pandas() if callable(to_pandas) else data))


def _open(path: str | PathLike[str]) -> Source:
    match ".parquet" if _starts_as_parquet(path) else Path(path).suffix.lower():
        case ".parquet" | ".pq" | ".geoparquet":
            frame = files.read_parquet(path)
            # True and false are the same two words in every kind of file.
            words = {name: it.map(str, na_action="ignore") for name, it in frame.items() if infer_dtype(it) == "boolean"}
            for name, column in words.items():
                frame[name] = column
            return replace(read(frame), raw=frozenset(map(str, words)))
        case ".gpkg" | ".shp" | ".geojson" | ".fgb":
            return read(extras.geographic("geopandas").read_file(path))
        case ".tif" | ".tiff":
            # rioxarray would unpack the cells in single precision.
            with extras.geographic("rioxarray").open_rasterio(path, masked=True, band_as_variable=True) as bands:
                for name, band in list(bands.items()):
                    scale, offset = band.attrs.pop("scale_factor", 1), band.attrs.pop("add_offset", 0)
                    if (scale, offset) != (1, 0):
                        bands[name] = band.copy(data=band.values.astype(float) * scale + offset)
                names = {band: bands[band].attrs.get("long_name", band) for band in bands.data_vars}
                return read(bands.load().rename(names if len(set(names.values())) == len(names) else {}))
        case ".nc" | ".nc4":
            xarray = extras.geographic("xarray")
            stored = xarray.load_dataset(path, decode_cf=False)
            # xarray unpacks cells in the precision of these.
            for it in stored.variables.values():
                it.attrs |= {name: np.float64(it.attrs[name]) for name in PACKING if name in it.attrs}
            mappings = {name: it.attrs.get("grid_mapping") for name, it in stored.items()}
            raster = xarray.decode_cf(stored, decode_coords="all").load()
            # That forgets the name of a variable that the file lacks.
            for name, layer in raster.items():
                layer.encoding["grid_mapping"] = mappings[name]
            return read(raster)
    cells = files.read_csv(path)
    return Source(cells, raw=frozenset(cells.columns))


def _starts_as_parquet(path: str | PathLike[str]) -> bool:
    if not Path(path).is_file():
        return False
    with open(path, "rb") as file:
        return file.read(4) == b"PAR1"


def _points(points: Any) -> Source:
    geometry = points.geometry
    if other := set(geometry[~geometry.is_empty].geom_type.dropna()) - {"Point"}:
        raise InvalidInput(f"the geometry must be points, not {other.pop()}; take `.centroid` if those will do")
    # A GeoPackage without a system has a placeholder, which may claim to be in degrees.
    crs = None if geometry.crs and re.fullmatch(r"undefined \w* ?srs", geometry.crs.name.lower()) else geometry.crs
    names = ("lon", "lat") if crs and crs.is_geographic else ("x", "y")
    sites = pd.DataFrame(dict(zip(names, (geometry.x, geometry.y), strict=True)))
    frame = pd.DataFrame(points).drop(columns=geometry.name) if points.ndim == 2 else sites[[]]
    source = _with_sites(frame, sites, crs, None)
    if not geometry.has_z.any():
        return source
    added = {"z": geometry.z} if "z" not in frame and geometry.z.nunique() > 1 else {}
    return replace(source, frame=source.frame.assign(**added), added=source.added.union(added), heights=geometry.z)


def _cells(raster: Any) -> Source:
    extras.geographic("rioxarray")
    if not hasattr(raster, "data_vars"):
        raster = raster.to_dataset(name=raster.name or "value")
    x, y = next((names for names in RASTER_AXES if set(names) <= set(raster.dims)), (None, None))
    if x is None or y is None or not {x, y} <= set(raster.coords):
        raise InvalidInput(f"a raster needs the coordinates x and y, or lon and lat; this has {list(raster.coords)}")
    crs, lost = systems.of_raster(raster, x, y)
    raster = raster.drop_vars([name for name in raster.data_vars if not {x, y} <= set(raster[name].dims)])
    if "draws" in raster and "draw" in raster["draws"].dims:
        # A map's draws are layers, with the names that they have in a table.
        draws = {f"draw{nth + 1}": raster["draws"].isel(draw=nth, drop=True) for nth in range(raster.sizes["draw"])}
        raster = raster.drop_vars("draws").assign(draws)
    layers = raster.squeeze([name for name, size in raster.sizes.items() if size == 1 and name not in (x, y)])
    layers = layers.drop_dims(
        [name for name in layers.dims if not any(name in it.dims for it in layers.values())] if layers else []
    )
    if further := set(layers.dims) - {x, y}:
        raise InvalidInput(f"the raster also varies along {further.pop()!r}; choose one layer, with `.sel` or `.isel`")
    # Each cell's longitude and latitude, beside axes in another system, are columns like any other.
    layers = layers.reset_coords([name for name in DEGREES if name in layers.coords and layers[name].ndim == 2])
    refusals = {}
    for name, layer in list(layers.items()):
        try:
            layers = layers.assign({name: decoded(layer.assign_attrs(_inherited(layer, raster)))})
        except InvalidInput as refusal:
            refusals[name] = str(refusal)
    cells = layers.reset_coords(drop=True).to_dataframe(dim_order=[y, x]).reset_index()
    source = _with_sites(cells.drop(columns=[x, y]), cells[[x, y]], crs, (raster[x].values, raster[y].values))
    source = replace(source, is_transposed=any(it.dims == (x, y) for it in layers.values()))
    return replace(source, lost_system=lost, metres=None if crs else systems.bare_unit(raster, x, y), refusals=refusals)


def _inherited(layer: Any, raster: Any) -> dict[str, Any]:
    """`to_dataset("band")` moves the bands' attributes to the whole. These are those that hold for a layer, which may have been added."""
    if set(layer.attrs) - {"grid_mapping"} or layer.dtype.kind not in "iuf":
        return {}
    about = {key: it for key, it in raster.attrs.items() if key in (*MARKS, *PACKING)}
    marks, is_packed, is_from_tiff = _marks(about), _packing(about) != (1, 0), "rasterio_dtype" in layer.encoding
    is_from_netcdf = "dtype" in layer.encoding or any("source" in it.encoding for it in layer.coords.values())
    if layer.attrs or (is_from_netcdf and not is_from_tiff):
        is_saved_unpacked = "dtype" in layer.encoding and layer.dtype.kind == "f"
        is_harmless = (is_saved_unpacked or not is_packed) and not np.isin(layer.values, marks).any()
        if is_harmless or not _may_be_band(layer, raster):
            return {}
    elif (not is_packed and not np.isin(layer.values, marks[abs(marks) < PLAINLY_A_MARK]).any()) or _is_band(layer, about, raster):
        return about | {key: it for key, it in raster.attrs.items() if key in PACKINGS}
    raise InvalidInput(
        f"the dataset has the scale or the nodata of its bands, which may or may not hold for the layer {layer.name!r}; open the image with "
        "`mask_and_scale=True`, or mask and scale the bands yourself and call `.drop_attrs(deep=False)` on the dataset"
    )


def _may_be_band(layer: Any, raster: Any) -> bool:
    """A NetCDF file's own attributes do not hold for its layers. But an image's bands may have been masked by one, or saved as one."""
    if "dtype" not in layer.encoding or not _is_of_image(raster.attrs):
        return _is_of_image(raster.attrs)
    with suppress(KeyError, OSError, ValueError), extras.geographic("xarray").open_dataset(layer.encoding["source"], decode_cf=False) as file:
        return _is_of_image(file.attrs)
    return False


def _is_of_image(about: Mapping[str, Any]) -> bool:
    """Whether rioxarray wrote these attributes."""
    return "AREA_OR_POINT" in about or {"_FillValue", *PACKING} <= set(about)


def _is_band(layer: Any, about: Mapping[str, Any], raster: Any) -> bool:
    """Whether the layer's own file has this scale and nodata, and every one of its numbers. A dataset that is all of one file may
    have been given its nodata since."""
    with suppress(KeyError, OSError, ValueError, AttributeError, RuntimeError, pd.errors.InvalidIndexError):
        with extras.geographic("rioxarray").open_rasterio(path := layer.encoding["source"]) as file:
            stored, is_aligned = _window(file, layer, may_skip=True)
            is_marked_alike = np.isin(np.nan_to_num(_marks(about)), np.nan_to_num(_marks(file.attrs))).all()
            is_whole = all(it.encoding.get("source") == path for it in raster.values())
            if _packing(file.attrs) == _packing(about) and (is_marked_alike or is_whole) and stored.size <= MOST_CHECKED:
                if not is_aligned:
                    if file.sizes["band"] * layer.size > MOST_CHECKED:
                        return False
                    stored, _ = _window(file.rio.reproject_match(layer), layer)
                is_empty = np.isnan(layer.values) | np.isin(layer.values, _marks(about))
                return bool((_anywhere(stored.variable == layer.variable, layer) | is_empty).all())
    return False


def decoded(layer: Any) -> Any:
    """A raster's layer with NaN in its empty cells and in its true units, even if it was opened as it is stored."""
    if layer.dtype.kind not in "iuf":
        return layer
    layer = _with_own_packing(layer)
    _refuse_change_in_place(layer)
    about = layer.attrs
    empty = _marks(about)
    with np.errstate(over="ignore"):
        is_empty = layer.isin(empty.astype(layer.dtype) if layer.dtype.kind == "f" else empty) | _is_invalid(layer)
        # The end of single precision is written with any number of digits.
        if (abs(empty) > 1e38).any():
            is_empty |= abs(layer) > 1e38
    # xarray leaves this for an empty cell among integers whose unit is a time, such as days.
    if layer.dtype == np.int64:
        is_empty |= layer == np.iinfo(np.int64).min
    scale, offset = _packing(about)
    if not is_empty.any() and (scale, offset) == (1, 0):
        return layer
    if (scale, offset) != (1, 0) and not _is_as_stored(layer):
        raise InvalidInput(
            f"the layer {layer.name!r} has a `scale_factor` or an `add_offset`, but is not as its file has it, so those may no longer hold; "
            "if it is still packed, mask its empty cells and take `.astype(float) * scale_factor + add_offset`; then call `.drop_attrs(deep=False)`"
        )
    return layer.astype(float).where(~is_empty) * scale + offset


def _with_own_packing(layer: Any) -> Any:
    """One band of an image still has the scales of all. Its own is that of the band of its file that has its very numbers.
    In a NetCDF file those attributes mean nothing."""
    if not (packings := _packings(layer.attrs)) or ("dtype" in layer.encoding and "rasterio_dtype" not in layer.encoding):
        return layer
    band = layer.coords["band"].values.item() if "band" in layer.coords and layer.coords["band"].size == 1 else None
    opener, is_full = extras.geographic("rioxarray").open_rasterio, np.isfinite(layer.values) & ~np.isin(layer.values, _marks(layer.attrs))
    with suppress(KeyError, OSError, ValueError, AttributeError, TypeError, pd.errors.InvalidIndexError), opener(layer.encoding["source"]) as file:
        if all(len(it) == file.shape[0] for it in _packings(file.attrs).values()):
            bands = [nth for nth, it in enumerate(_sheets(file, layer)) if np.array_equal(it[is_full], layer.values[is_full])]
            own = {name: set(it[bands]) for name, it in _packings(file.attrs).items()}
            if set(own) == set(packings) and all(len(it) == 1 for it in own.values()):
                return layer.assign_attrs({name: it.pop() for name, it in own.items()})
        elif file.dtype.kind == "f":
            # Bands that were saved by themselves have brought the scales of all along. Floats are taken to be unpacked.
            return layer
        else:
            # Such bands are numbered anew.
            band = None
    if isinstance(band, int) and all(1 <= band <= len(it) for it in packings.values()):
        if _packing({name: it[band - 1] for name, it in packings.items()}) == (1, 0):
            return layer
    raise InvalidInput(
        f"the layer {layer.name!r} is from an image with another scale for each band, and it is not known which is its own; "
        "open the image with `mask_and_scale=True`, or mask and scale the layer yourself and call `.drop_attrs(deep=False)`"
    )


def _sheets(stored: Any, layer: Any) -> Any:
    """The numbers that each band or day of a file has in a layer's cells. None at all if it lacks those cells, or they are too many."""
    stored, is_aligned = _window(stored, layer, may_skip=True)
    if not is_aligned or stored.size > min(max(MOST_CHECKED, layer.size), MOST_DAYS * layer.size):
        return np.empty((0, *layer.shape))
    return stored.transpose(..., *layer.dims).values.reshape(-1, *layer.shape)


def _is_equal(cells: Any, layer: Any) -> Any:
    """For each of a layer's cells, whether it is the same but for unpacking in single precision."""
    return np.isclose(cells, layer.values, rtol=1e-6, atol=1e-6 * abs(_packing(layer.encoding)[1]))


def _refuse_change_in_place(layer: Any) -> None:
    """Arithmetic in place keeps a layer's encoding and its valid range. But files that were joined all name the first, so other numbers
    than the file's prove nothing, unless they are the file's in another unit."""
    if "rasterio_dtype" in layer.encoding:
        return
    is_moved = False
    with suppress(KeyError, OSError, ValueError, TypeError, pd.errors.InvalidIndexError), _variable(layer) as stored:
        is_full = np.isfinite(layer.values) & ~np.isin(layer.values, _marks(layer.attrs))
        sheets = _sheets(_at_labels(stored, layer), layer)
        if any(_is_equal(it, layer)[is_full].all() for it in sheets):
            return
        for sheet in sheets:
            ours, theirs = layer.values[is_full].astype(float), sheet[is_full].astype(float)
            if np.isfinite(theirs).all() and len(np.unique(theirs)) > FEWEST_IN_LINE and np.ptp(ours) > 0:
                rank = np.argsort(theirs)
                steps, our_steps = np.diff(theirs[rank]), np.diff(ours[rank])
                slope = our_steps.sum() / steps.sum()
                if np.allclose(our_steps, slope * steps, rtol=1e-5, atol=1e-5 * np.median(abs(ours))):
                    # The user may have given the layer a range of its own since.
                    was_invalid, by_file, by_own = _invalid_as(stored, sheet), _invalid_as(stored, layer.values), _is_invalid(layer)
                    is_moved |= ((was_invalid != by_file) & (was_invalid != by_own))[is_full].any()
    if is_moved:
        raise InvalidInput(
            f"the layer {layer.name!r} has been computed on, so its valid range no longer tells which cells are invalid; "
            "mask any invalid cells with `.where` before other steps, and call `.drop_attrs(deep=False)`"
        )


def _invalid_as(stored: Any, cells: Any) -> Any:
    """Which of these numbers would be invalid in a file's variable."""
    layer = extras.geographic("xarray").DataArray(cells, attrs=stored.attrs)
    layer.encoding = stored.encoding
    return _is_invalid(layer)


@contextmanager
def _variable(layer: Any) -> Iterator[Any]:
    """The one that a layer with a valid range has in its NetCDF file, packed if the layer is. A KeyError or an OSError if there is none."""
    limits = {key: layer.attrs[key] for key in LIMITS if key in layer.attrs}
    if not limits:
        raise KeyError(LIMITS)
    # GDAL names a variable as `netcdf:path:name`.
    path = re.sub(r'(?i)^netcdf:"?(.*?)"?:[^:]*$', r"\1", str(layer.encoding["source"]))
    is_packed = bool({*PACKING, "_Unsigned"} & set(layer.attrs))
    with extras.geographic("xarray").open_dataset(path, engine="netcdf4", mask_and_scale=not is_packed) as file:
        alike = [name for name, it in file.items() if all(np.allclose(it.attrs.get(key, np.nan), limit) for key, limit in limits.items())]
        yield file[alike[0] if len(alike) == 1 else layer.name]


def _is_as_stored(layer: Any) -> bool:
    """xarray carries a layer's attributes through any step, and drops its encoding. Only arithmetic in place keeps that too, so the
    cells are compared with their file. If that cannot be read any more, the encoding is believed."""
    kind = layer.encoding.get("dtype", layer.encoding.get("rasterio_dtype"))
    is_full = np.isfinite(layer.values) & ~np.isin(layer.values, _marks(layer.attrs))
    cells = layer.values[is_full]
    if kind is None or (np.dtype(kind).kind != "f" and (cells % 1).any()):
        return False
    with suppress(KeyError, OSError, ValueError, AttributeError):
        path, is_tiff = layer.encoding["source"], "rasterio_dtype" in layer.encoding
        opener = extras.geographic("rioxarray").open_rasterio if is_tiff else extras.geographic("xarray").open_dataset
        with opener(path, mask_and_scale=False) as file:
            stored, is_aligned = _window(_at_labels(file[layer.name] if hasattr(file, "data_vars") else file, layer), layer)
            if stored.size > max(MOST_CHECKED, layer.size):
                return True
            if is_aligned:
                return bool(2 * _anywhere(stored.variable == layer.variable, layer)[is_full].sum() >= cells.size)
            if np.dtype(kind).kind == "f":
                return bool(2 * np.isin(cells, stored.values.astype(cells.dtype)).sum() >= cells.size)
    return True


def _at_labels(stored: Any, layer: Any) -> Any:
    """A file's variable at the time or band that a layer is labelled with, if it has that."""
    for name in [name for name in stored.indexes if name in layer.coords and not layer[name].ndim]:
        with suppress(KeyError, TypeError, ValueError):
            stored = stored.sel({name: layer[name].values})
    return stored


def _window(stored: Any, layer: Any, *, may_skip: bool = False) -> tuple[Any, bool]:
    """The part of a file's variable that a layer covers, and whether that has the layer's very cells."""
    theirs, ours = (next((pair for pair in RASTER_AXES if set(pair) <= set(it.dims)), ()) for it in (stored, layer))
    if theirs and ours and theirs != ours:
        stored = stored.reset_coords(drop=True).rename(dict(zip(theirs, ours, strict=True)))
    if not set(layer.dims) <= set(stored.indexes) & set(layer.coords):
        return stored, False
    places = {name: stored.indexes[name].get_indexer(layer[name].values) for name in layer.dims}
    # Lines that skip some of the file's may be the middles of coarser cells.
    is_aligned = all((it >= 0).all() and (may_skip or (np.diff(np.sort(it)) == 1).all()) for it in places.values())
    return stored.isel(places) if is_aligned else stored, is_aligned


def _anywhere(truths: Any, layer: Any) -> Any:
    """For each of a layer's cells, whether one is true in any band or at any time."""
    return truths.any([name for name in truths.dims if name not in layer.dims]).transpose(*layer.dims).values


def _marks(about: Mapping[str, Any]) -> Any:
    """What stands in an empty cell."""
    marks = (np.ravel(about[name]) for name in MARKS if name in about)
    return pd.to_numeric(pd.Series([mark for some in marks for mark in some], dtype=object), errors="coerce").to_numpy(float)


def _packing(about: Mapping[str, Any]) -> tuple[float, float]:
    return float(about.get("scale_factor", 1)), float(about.get("add_offset", 0))


def _packings(about: Mapping[str, Any]) -> dict[str, Any]:
    """The scale or the offset of each band, where those differ."""
    given = {name: np.ravel(about.get(key, ())) for name, key in zip(PACKING, PACKINGS, strict=True)}
    return {name: it for name, it in given.items() if it.dtype.kind in "iuf" and len(set(it)) > 1}


def _is_invalid(layer: Any) -> Any:
    """NetCDF's other empty cells, which xarray leaves in: those outside the valid range, and those never written."""
    if "rasterio_dtype" in layer.encoding:
        return _is_under_mask(layer) | _is_past_lone_limit(layer)
    # Only a layer that is still as its file has it knows its stored type.
    if "dtype" not in layer.encoding:
        _refuse_doubtful_range(layer)
        return np.isclose(layer.values, UNWRITTEN["f4"], rtol=1e-6, atol=0)
    about, kind, (scale, offset) = layer.encoding | layer.attrs, np.dtype(layer.encoding["dtype"]), _packing(layer.encoding)
    stored = (layer.values.astype(float) - offset) / scale
    stored = stored if kind.kind == "f" else np.round(stored)
    is_invalid = np.zeros(layer.shape, bool)
    # NetCDF-3 has only signed integers, and says if they stand for unsigned ones. So do its marks and limits.
    span = 2.0 ** (8 * kind.itemsize) * (kind.kind == "i" and str(about.get("_Unsigned")).lower() == "true")
    # xarray misses a mark of another precision than the cells.
    marks = [*_marks(layer.encoding)] if kind.kind == "f" else []
    marks += [float(UNWRITTEN[kind.str[1:]])] if "_FillValue" not in about and kind.str[1:] in UNWRITTEN else []
    for mark in marks:
        is_invalid |= np.isclose(stored, mark % span if span and "_Unsigned" in layer.encoding else mark, rtol=2e-7 * (kind.kind == "f"), atol=0)
    stored = stored % span if span else stored
    limits = about.get("valid_range", ())
    for limit, side in zip(limits if np.size(limits) == 2 else map(about.get, ("valid_min", "valid_max")), (-1, 1), strict=True):
        if isinstance(limit, Real):
            limit = int(limit) % int(span) if span and isinstance(limit, Integral) and limit < 0 else limit
            # Limits of another kind than the stored cells are in the true units.
            scale, offset = _packing(about) if kind.kind != "f" and not isinstance(limit, Integral) else (1, 0)
            # Packing has moved a cell by up to half a step.
            slack = max(1e-6 * abs(float(limit)), abs(scale) / 2 * ((scale, offset) != (1, 0)))
            is_invalid |= side * (stored * scale + offset - limit) > slack * (not isinstance(limit, Integral))
    return is_invalid


def _is_past_lone_limit(layer: Any) -> Any:
    """GDAL applies a NetCDF file's valid range only if it has both ends. It also forgets the limit's type, which tells its unit.
    So cells are dropped only from a layer that has its file's very numbers."""
    limits = {key: layer.attrs[key] for key in LIMITS if key in layer.attrs}
    if set(limits) not in ({"valid_min"}, {"valid_max"}):
        return False
    is_full = np.isfinite(layer.values) & ~np.isin(layer.values, _marks(layer.attrs))
    with suppress(KeyError, OSError, ValueError, TypeError, pd.errors.InvalidIndexError), _variable(layer) as stored:
        for sheet in _sheets(_at_labels(stored, layer), layer):
            if _is_equal(sheet, layer)[is_full].all():
                return _invalid_as(stored, sheet) & is_full
    [(key, limit)] = limits.items()
    if isinstance(limit, Real) and re.search(r"(?i)^netcdf:|\.nc4?$", str(layer.encoding.get("source"))):
        (scale, offset), (undone, shift), cells = _packing(layer.attrs), _packing(layer.encoding), layer.values[is_full].astype(float)
        side, units = 1 if key == "valid_max" else -1, np.array([cells * scale + offset, (cells - shift) / undone])
        if (side * (units - limit) > 1e-6 * (abs(float(limit)) + abs(offset) + abs(shift))).all(axis=0).any():
            raise InvalidInput(
                f"the layer {layer.name!r} has cells beyond its `{key}`, and its file does not show whether they are invalid; open it with "
                "`xarray.open_dataset`, or mask any invalid cells with `.where` and call `.drop_attrs(deep=False)`"
            )
    return False


def _is_under_mask(layer: Any) -> Any:
    """A GeoTIFF may mark its empty cells by a band of their own, which rioxarray reads only if it is asked to."""
    with suppress(KeyError, OSError, ValueError, AttributeError, pd.errors.InvalidIndexError):
        path, opener = layer.encoding["source"], extras.geographic("rioxarray").open_rasterio
        with extras.geographic("rasterio").open(path) as file:
            if not any(flag.name == "per_dataset" for flags in file.mask_flag_enums for flag in flags):
                return False
        with opener(path, masked=True) as masked, opener(path) as stored:
            (masked, is_aligned), (stored, _) = (_window(_at_labels(it, layer), layer) for it in (masked, stored))
            return is_aligned and _anywhere(masked.variable.isnull() & (stored.variable == layer.variable), layer)
    return False


def _refuse_doubtful_range(layer: Any) -> None:
    """After `.where` a layer's valid range still holds, and after `- 273.15` it does not. Both look the same, so the layer is used only
    if it has no invalid cell either way."""
    about = layer.attrs
    limits = np.ravel(about.get("valid_range", [about.get("valid_min", -np.inf), about.get("valid_max", np.inf)]))
    if limits.dtype.kind not in "iuf" or len(limits) != 2 or not set(LIMITS) & set(about):
        return
    is_full = ~np.isnan(layer.values) & ~np.isclose(layer.values[..., None], [*_marks(about), UNWRITTEN["f4"]], rtol=1e-6, atol=0).any(axis=-1)
    kind, cells = np.asarray(about.get("valid_range", about.get("valid_max", about.get("valid_min")))).dtype, layer.values[is_full]
    advice = "mask any invalid cells with `.where` before other steps, and call `.drop_attrs(deep=False)`"
    if (found := _invalid_in_file(layer)) is None:
        # Limits have the type of the stored cells, and a layer that xarray has unpacked forgets its scale when it is computed on.
        if kind.kind in "iu" and kind.itemsize <= 4 and _packing(about) == (1, 0) and (cells % 1 != 0).any():
            raise InvalidInput(f"the layer {layer.name!r} has been computed on, and has lost the scale of its valid range; {advice}")
    elif (found[0] & is_full).any():
        raise InvalidInput(f"the layer {layer.name!r} has been computed on, and may hold cells that are invalid in its file; {advice}")
    elif _packing(about) == (1, 0) and (kind.kind in "iu" or np.dtype(found[1]["dtype"]).kind == "f"):
        scale, offset = _packing(found[1])
        limits = np.sort(limits * scale + offset)
    low, high = limits + 1e-6 * abs(limits.astype(float)) * [-1, 1]
    outside = ((cells < low) | (cells > high)).sum()
    # Other files may have gone into it too. So only a layer that has wholly left the range is taken to be in other units.
    # With no file to go by, its cells must at least be no further apart than valid ones can be.
    if outside and (outside < len(cells) or (found is None and np.ptp(cells.astype(float)) > high - low)):
        raise InvalidInput(
            f"the layer {layer.name!r} has been computed on, and {outside:,} of its cells are outside its valid range of "
            f"{limits[0]:g} to {limits[1]:g}; {advice}"
        )


def _invalid_in_file(layer: Any) -> tuple[Any, Mapping[str, Any]] | None:
    """Which of a layer's cells may be made from invalid ones, and how those are stored. Its coordinates remember a NetCDF file, in
    which any variable with the same valid range may be its source. Nothing if there is no such file."""
    for path in sorted({it.encoding["source"] for it in layer.coords.values() if "source" in it.encoding}):
        with suppress(KeyError, OSError, ValueError, pd.errors.InvalidIndexError), extras.geographic("xarray").open_dataset(path) as file:
            alike = {name: it for name, it in file.items() if all(np.array_equal(it.attrs.get(key), layer.attrs.get(key)) for key in LIMITS)}
            sources = [alike[layer.name]] if layer.name in alike else list(alike.values())
            if len({_packing(it.encoding) for it in sources}) == 1:
                doubts = [_doubtful_cells(it, layer, MOST_CHECKED // len(sources)) for it in sources]
                if all(it is not None for it in doubts):
                    return np.any(doubts, axis=0), sources[0].encoding
    return None


def _doubtful_cells(stored: Any, layer: Any, most: int) -> Any:
    """Those that may be made from a variable's invalid cells. Nothing if it takes more than `most` cells to tell.

    A monthly mean is labelled with one day too. So every day counts, unless the layer's numbers show what it was made from.
    """
    labelled = _at_labels(stored, layer)
    day, is_aligned = _window(labelled, layer, may_skip=True)
    if is_aligned and day.ndim == layer.ndim and _is_in_step(layer.values, (day := day.transpose(*layer.dims)).values):
        return _is_invalid(day)
    days, is_aligned = _window(stored, layer)
    if days.size > most:
        # The labelled day can show that cells are in doubt, but not that they are free of it.
        day, is_aligned = _window(labelled, layer)
        if day.size > most:
            return None
        truths = day.copy(data=_is_invalid(day))
        is_doubtful = _anywhere(truths, layer) if is_aligned else np.full(layer.shape, truths.values.any())
        return is_doubtful if (is_doubtful & np.isfinite(layer.values)).any() else None
    truths = days.copy(data=_is_invalid(days))
    is_doubtful = _anywhere(truths, layer) if is_aligned else np.full(layer.shape, truths.values.any())
    blocks = {} if is_aligned else _blocks(days, layer)
    if not is_doubtful.any() or not (is_aligned or blocks):
        return is_doubtful
    valid, is_full = days.where(~truths.variable), np.isfinite(layer.values)
    if not is_aligned:
        sizes = {name: len(it) // layer.sizes[name] for name, it in blocks.items()}
        valid, truths = valid.isel(blocks).coarsen(sizes).mean(), truths.isel(blocks).coarsen(sizes).max()
    stacks = (it.transpose(..., *layer.dims).values.reshape(-1, *layer.shape) for it in (_at_labels(valid, layer), valid))
    is_sure = ~_anywhere(truths, layer)[is_full]
    return is_doubtful & (not any(_is_mean(layer.values[is_full].astype(float), it[:, is_full], is_sure) for it in stacks))


def _blocks(stored: Any, layer: Any) -> dict[str, Any]:
    """Along each axis, the file's lines of which a layer's coarser cells would be the means. Nothing if there are no such."""
    blocks = {}
    for name in layer.dims:
        if name not in stored.indexes or name not in layer.coords or min(stored.sizes[name], layer.sizes[name]) < 2:
            return {}
        lines = stored[name].values.astype(float)
        middles = (layer[name].values - lines[0]) / (lines[-1] - lines[0]) * (len(lines) - 1)
        size = round(abs(middles[1] - middles[0]))
        blocks[name] = np.round(middles[:, None] + np.arange(size) - (size - 1) / 2).astype(int).ravel()
        if not size or blocks[name].min() < 0 or blocks[name].max() >= len(lines):
            return {}
    return blocks


def _is_in_step(cells: Any, stored: Any) -> bool:
    """Whether the full cells are a rising or a falling function of the stored ones."""
    cells, stored = (it[np.isfinite(cells)].astype(float) for it in (cells, stored))
    order = np.argsort(stored)
    steps, is_tied = np.diff(cells[order]), np.diff(stored[order]) == 0
    return not (np.isnan(stored).any() or steps[is_tied].any() or ((steps < 0).any() and (steps > 0).any()))


def _is_mean(cells: Any, days: Any, is_sure: Any) -> bool:
    """Whether the cells are the mean of the valid ones of all days, or of some, in any unit. The sure cells show which days and which unit."""
    choices, sample = [days], np.flatnonzero(is_sure & np.isfinite(days).all(axis=0))
    if len(days) < min(len(sample) - 1, MOST_DAYS):
        sample = sample[:: max(len(sample) // (4 * len(days)), 1)]
        known = days[:, sample].T.astype(float)
        weights = abs(np.linalg.lstsq(known - known.mean(axis=0), cells[sample] - cells[sample].mean(), rcond=None)[0])
        choices.append(days[weights >= weights.max() / 2])
    for some in choices:
        if (counts := np.isfinite(some).sum(axis=0)).all():
            mean = np.nansum(some, axis=0, dtype=float) / counts
            scale, offset = np.polyfit(mean[is_sure], cells[is_sure], 1) if len(np.unique(mean[is_sure])) > 2 else (1, 0)
            if (abs(scale * mean + offset - cells) <= 1e-6 * (abs(scale * mean).max(initial=0) + abs(offset))).all():
                return True
    return False


def at_sites(layer: Any, sites: pd.DataFrame) -> Any:
    """A raster's cell at each site, whatever the order of its dimensions and of their coordinates."""
    pairs = [tuple(sites.columns[:2]), *RASTER_AXES]
    layer = decoded(layer).squeeze([it for it in layer.dims if layer.sizes[it] == 1 and it not in sum(pairs, ())])
    names = next((pair for pair in pairs if set(layer.dims) <= set(pair) and set(layer.dims) <= set(layer.coords)), None)
    if names is None:
        if layer.ndim == 1:
            return layer.values
        raise InvalidInput(f"a raster of labels or weights needs the coordinates {pairs[0]} alone, not {layer.dims}")
    places = []
    for name in layer.dims:
        lines, wanted = layer[name].values.astype(float), sites.iloc[:, names.index(name)].to_numpy(float)
        order = np.argsort(lines)
        near = np.diff(lines[order]).min() / 100 if len(lines) > 1 else 0
        places.append(order[np.searchsorted(lines[order], wanted - near).clip(max=len(lines) - 1)])
        if (abs(lines[places[-1]] - wanted) > near).any():
            raise InvalidInput(f"the raster of labels or weights has other cells along {name!r} than the prediction")
    return layer.values[tuple(places)]


def check_layout(labels: Any, raster: tuple[Any, Any], is_transposed: bool) -> None:
    """A bare array of labels or weights must have a row for each y. If the raster has not, a square one may be meant either way."""
    shape = len(raster[1]), len(raster[0])
    if np.shape(labels)[-2:] != shape:
        raise InvalidInput(f"an array for the raster's cells needs the shape {shape}, with a row for each y")
    if is_transposed and shape[0] == shape[1]:
        raise InvalidInput("an array for the raster's cells may have a row for each x or for each y; give it as a DataArray")


def _with_sites(frame: pd.DataFrame, sites: pd.DataFrame, crs: Any, raster: tuple[Any, Any] | None) -> Source:
    """The coordinates become columns too, for a trend in them, unless the table has columns of those names."""
    added = {name: sites[name] for name in sites.columns if name not in frame}
    return Source(frame.assign(**added), sites, crs.to_wkt() if crs else None, raster, added=frozenset(added))
