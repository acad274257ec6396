"""Longitudes for grids and pictures, which need no cluster. The rules are those of the program's `longitudes.rs`."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import InvalidInput

# Longitudes keep their numbers unless others make a map narrower by this many degrees.
WORTH_TURNING = 45


def nearest(lons: Any, middle: float) -> Any:
    """The numbers of these meridians that are within half a turn of `middle`."""
    return lons - 360 * np.round((lons - middle) / 360)


def contiguous(lons: NDArray[np.float64], lats: NDArray[np.float64]) -> NDArray[np.float64]:
    """The same sites' longitudes, along the shortest arc that has them all: from 176 to 184 across the date line."""
    own = lons[np.isfinite(lons) & (abs(lats) < 90)]
    around = np.unique(own % 360)
    gaps = np.diff(around, prepend=around[-1:] - 360)
    if not own.size or np.ptp(own) < (width := 360 - gaps.max()) + WORTH_TURNING:
        return lons
    east = nearest(around[gaps.argmax()], 0) + width
    east -= 360 * (east > 360)
    return np.asarray(nearest(lons, east - width / 2).clip(east - width, east))


def joined(raster: Any, axis: str) -> Any:
    """A raster whose longitudes do not jump, as those of a map of Europe from 335 to 45 do."""
    own = raster[axis].values.astype(float)
    if (abs(own) > 360).any() or np.array_equal(lons := contiguous(own, np.zeros_like(own)), own):
        return raster
    return raster.assign_coords({axis: (axis, lons, raster[axis].attrs)}).sortby(axis)


def eastwards(west: float, east: float) -> tuple[float, float]:
    """A box's edges. As in GeoJSON, one from 176 to -176 crosses the date line."""
    if west <= east:
        return west, east
    if not 180 < west - east < 360:
        raise InvalidInput("give the western edge first; across the date line, write the eastern one as over 180")
    return (west - 360, east) if east > 0 else (west, east + 360)
