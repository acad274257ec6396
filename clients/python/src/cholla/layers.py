"""Rasters in memory, which mean the numbers that they show.

xarray carries a layer's nodata, scale and valid range through arithmetic, so nothing tells whether they still hold.
They can therefore have a layer refused, and never change a number. Only `decoding` applies them, to a file.
"""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from . import extras
from .errors import InvalidInput

RASTER_AXES = [("lon", "lat"), ("longitude", "latitude"), ("x", "y"), ("easting", "northing")]
# An attribute, its value on each axis, and their usual names.
CF_AXES = [
    ("units", "degrees_east", "degrees_north", ("lon", "lat")),
    ("standard_name", "longitude", "latitude", ("lon", "lat")),
    ("standard_name", "projection_x_coordinate", "projection_y_coordinate", ("x", "y")),
]
NODATA = ("_FillValue", "missing_value", "nodata", "nodatavals")
LIMITS = ("valid_range", "valid_min", "valid_max")
# Each with the value that changes nothing. An image has the plural ones if its bands are packed unlike.
PACKING = {"scale_factor": 1, "add_offset": 0, "scales": 1, "offsets": 0}
# The reader's note on a layer whose file can be read in two ways. It is the text of the refusal.
UNDECIDED = "cholla_undecided"
MARKS = (*NODATA, *LIMITS, *PACKING, "_Unsigned", UNDECIDED)
# What NetCDF leaves in a cell that was never written, by its type.
UNWRITTEN = {"i2": -32767, "u2": 65535, "i4": -2147483647, "u4": 4294967295, "i8": 2 - 2**63, "u8": 2**64 - 2}
UNWRITTEN_FLOAT = 15 * 2.0**119


def as_is(raster: Any) -> Any:
    """Vouches that an xarray layer or dataset shows its true numbers, with NaN in every empty cell.

    Returns it in double precision, without any nodata, scale or valid range. None of those is applied.
    """
    if not extras.belongs_to(raster, "xarray"):
        raise InvalidInput("`as_is` takes an xarray layer or dataset; open a file with `cholla.read`")
    if hasattr(raster, "data_vars"):
        plain = raster.assign({name: as_is(layer) for name, layer in raster.items()})
    else:
        plain = raster.copy(data=raster.data.astype(float)) if raster.dtype.kind in "iuf" else raster.copy()
        plain.encoding = {key: it for key, it in raster.encoding.items() if key == "grid_mapping"}
    plain.attrs = without_marks(raster.attrs)
    return plain


def without_marks(about: Mapping[str, Any]) -> dict[str, Any]:
    return {key: it for key, it in about.items() if key not in MARKS}


def axes_of(raster: Any) -> tuple[str, str] | None:
    """The names of its x and y."""
    return next((pair for pair in RASTER_AXES if set(pair) <= set(raster.dims) & set(raster.coords)), None)


def with_usual_axes(raster: Any) -> Any:
    """Axes under other names are renamed, if CF's attributes say what they are."""
    if axes_of(raster) is None:
        for key, x, y, names in CF_AXES:
            told = {raster[it].attrs.get(key): it for it in raster.dims if it in raster.coords}
            if x in told and y in told and not set(names) & {*raster.coords, *getattr(raster, "data_vars", ())}:
                return raster.rename({told[x]: names[0], told[y]: names[1]})
    return raster


def marked_degrees(raster: Any) -> dict[str, Any]:
    """The variables beside its axes that CF's attributes call its longitudes and latitudes, as `lon` and `lat`."""
    found = {}
    for name, standard, unit in ("lon", "longitude", "degrees?_?e(ast)?"), ("lat", "latitude", "degrees?_?n(orth)?"):
        for own, it in raster.variables.items():
            has_unit = re.fullmatch(unit, str(it.attrs.get("units")).lower())
            if (has_unit or it.attrs.get("standard_name") == standard) and it.ndim and own not in raster.dims:
                found[name] = it
    return found if len(found) == 2 else {}


def stated(about: Mapping[str, Any], *keys: str) -> NDArray[np.float64]:
    """The numbers in these attributes, but for NaN."""
    cells = pd.Series([it for key in keys for it in np.ravel(about.get(key, ()))], dtype=object)
    return np.asarray(pd.to_numeric(cells, errors="coerce").dropna(), float)


def refusal(layer: Any, whole: Mapping[str, Any]) -> str | None:
    """Why a layer's numbers may not be the true ones. `whole` has the attributes of its dataset."""
    if layer.dtype.kind not in "iufb":
        return None
    if UNDECIDED in layer.attrs:
        return str(layer.attrs[UNDECIDED])
    subject = "the layer" if layer.name is None else f"the layer {layer.name!r}"
    if np.isclose(layer.values, UNWRITTEN_FLOAT, rtol=1e-6, atol=0).any():
        advice = "open a NetCDF file with `cholla.read`, or mask those cells with `.where(layer < 1e36)`"
        return f"{subject} holds 9.96921e36, NetCDF's mark of an empty cell; {advice}"
    if reason := _mark(layer.attrs) or _leftover(layer) or _unread_mask(layer):
        vouched = "layer"
    elif reason := _mark(whole):
        subject, vouched = f"the dataset of {subject}", "dataset"
    else:
        return None
    return (
        f"{subject} has {reason}, which may or may not still have to be applied; give the file's path, or open it with "
        f"`cholla.read` before you compute on it. If the numbers are right as they are, use `cholla.as_is({vouched})`"
    )


def _mark(about: Mapping[str, Any]) -> str | None:
    keys = [key for key in NODATA if stated(about, key).size] + [key for key in LIMITS if key in about]
    keys += [key for key, neutral in PACKING.items() if (stated(about, key) != neutral).any()]
    keys += ["_Unsigned"] * (str(about.get("_Unsigned")).lower() == "true")
    return f"a `{keys[0]}` of {about[keys[0]]}" if keys else None


def _leftover(layer: Any) -> str | None:
    """xarray leaves in the cells that were never written, and those whose mark has another precision than theirs."""
    about, cells = layer.encoding, layer.values
    kind = np.dtype(about.get("dtype", layer.dtype))
    if kind.kind == "f":
        with np.errstate(over="ignore"):
            marks, rtol, atol = [it for it in stated(about, *NODATA) if float(kind.type(it)) != it], 2e-7, 0.0
    else:
        has_default = kind.str[1:] in UNWRITTEN and not {"_FillValue", "rasterio_dtype"} & set(about)
        marks, rtol, atol = [UNWRITTEN[kind.str[1:]]] if has_default else [], 0.0, 0.5
    for mark in marks:
        stored = (cells.astype(float) - about.get("add_offset", 0)) / about.get("scale_factor", 1)
        if np.isclose(stored, float(mark), rtol=rtol, atol=atol).any():
            return f"cells that NetCDF marks as empty with {mark:g}"
    # That is xarray's own mark among integers whose unit is a time, such as days.
    return "a mark of -2**63" if cells.dtype == np.int64 and (cells == np.iinfo(np.int64).min).any() else None


def _unread_mask(layer: Any) -> str | None:
    """An image may mark its empty cells in a band of their own. rioxarray notes a `dtype` if it has applied that."""
    if "rasterio_dtype" in layer.encoding and "dtype" not in layer.encoding:
        with suppress(KeyError, OSError), extras.geographic("rasterio").open(layer.encoding["source"]) as file:
            if any(flag.name == "per_dataset" for flags in file.mask_flag_enums for flag in flags):
                return "a mask or an alpha band in its file"
    return None


def at_sites(layer: Any, sites: pd.DataFrame) -> Any:
    """A raster's cell at each site, whatever the order of its dimensions and of their coordinates."""
    if reason := refusal(layer, {}):
        raise InvalidInput(reason)
    pairs = [tuple(sites.columns[:2]), *RASTER_AXES]
    layer = layer.squeeze([it for it in layer.dims if layer.sizes[it] == 1 and it not in sum(pairs, ())])
    names = next((pair for pair in pairs if set(layer.dims) <= set(pair) & set(layer.coords)), None)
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
    """A bare array must have a row for each y. If the raster has not, a square one may be meant either way."""
    shape = len(raster[1]), len(raster[0])
    if np.shape(labels)[-2:] != shape:
        raise InvalidInput(f"an array for the raster's cells needs the shape {shape}, with a row for each y")
    if is_transposed and shape[0] == shape[1]:
        raise InvalidInput("an array of cells may have a row for each x or for each y; give it as a DataArray")
