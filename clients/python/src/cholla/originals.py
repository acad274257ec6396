"""A layer in memory that still shows its file's true numbers has had no arithmetic, so its marks are not stale."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from pandas.errors import InvalidIndexError

from . import decoding, extras
from .errors import InvalidInput
from .layers import LIMITS, NODATA, PACKING, UNDECIDED, as_is, stated


def vouched_for(layer: Any) -> Any | None:
    """The layer without marks, if its file has each of its numbers in the same cell, and a gap for each nodata."""
    path = Path(str(layer.encoding.get("source", "")))
    if not path.is_file() or any((stated(layer.attrs, key) != neutral).any() for key, neutral in PACKING.items()):
        return None
    is_marked = decoding.holds(layer.values, stated(layer.attrs, *NODATA))
    shown = np.where(is_marked, np.nan, layer.values.astype(float))
    is_masked = np.isnan(shown) & ~is_marked
    # xarray may unpack in single precision.
    slack = (
        3e-7 * (abs(shown) + abs(layer.encoding.get("add_offset", 0)))
        if layer.encoding.get("scale_factor", 1) != 1
        else 0
    )
    with suppress(InvalidInput, InvalidIndexError, OSError, KeyError, ValueError, TypeError):
        for original in _same_cells(path, layer):
            true = original.transpose(*layer.dims).sel({name: layer[name].values for name in layer.dims}).values
            agrees = np.where(is_marked, np.isnan(true), is_masked | (abs(shown - true) <= slack))
            if UNDECIDED not in original.attrs and agrees.all():
                return as_is(layer.copy(data=shown))
    return None


def _same_cells(path: Path, layer: Any) -> list[Any]:
    """Those of each of the file's layers that this may be. None if the user has given it another valid range."""
    if path.suffix.lower() not in decoding.NETCDF:
        select = {name: layer[name].values for name in layer.dims}
        return [] if set(LIMITS) & set(layer.attrs) else list(decoding.opened(path, select=select).values())
    with extras.geographic("xarray").open_dataset(path, engine="netcdf4", decode_cf=False) as file:
        if layer.name not in file or not np.array_equal(
            stated(file[layer.name].attrs, *LIMITS), stated(layer.attrs, *LIMITS)
        ):
            return []
        select = {name: layer[name].values for name in file[layer.name].dims if name in layer.coords}
        if len(select) < file[layer.name].ndim:
            return []
    return [decoding.opened(path, [layer.name], select)[layer.name]]
