"""Predictions on a regular grid, as xarray datasets and GeoTIFF files. No row is ever written over another."""

import math
from os import PathLike
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from . import extras, longitudes
from .errors import InvalidInput

if TYPE_CHECKING:
    from .prediction import Prediction

# How far from a grid line, in cells, a site may be.
OFF_GRID = 1e-3
MOST_CELLS_A_SITE = 1000

Dimension = tuple[Any, NDArray[np.intp]]
"""The labels along one dimension, and each row's place among them; -1 if the row has no label."""


def to_xarray(prediction: "Prediction") -> Any:
    xarray, _ = extras.geographic("xarray"), extras.geographic("rioxarray")
    dimensions, constants = _layers(prediction)
    dimensions |= _plane(prediction)
    names, labels = list(dimensions), {name: labels for name, (labels, _) in dimensions.items()}
    shape = tuple(map(len, labels.values()))
    if math.prod(shape) > MOST_CELLS_A_SITE * len(prediction.mean):
        raise _off_grid()
    places = np.array([places for _, places in dimensions.values()])
    # A row without a label was predicted as NaN, so leaving it out loses nothing.
    rows = (places >= 0).all(axis=0)
    cells = np.ravel_multi_index(tuple(places[:, rows]), shape)
    if repeats := len(cells) - len(np.unique(cells)):
        raise InvalidInput(
            f"{repeats} of the sites share their {', '.join(names[::-1])} with another, and a raster holds one "
            "value in each cell; drop the repeats, or save as .csv, .parquet or .gpkg"
        )

    def cube(values: NDArray[np.float64]) -> NDArray[np.float64]:
        filled = np.full((*values.shape[1:], math.prod(shape)), np.nan)
        filled[..., cells] = values[rows].T
        return filled.reshape(*values.shape[1:], *shape)

    variables = {
        "mean": (names, cube(prediction.mean), {"error_bound": prediction.mean_error_bound}),
        "variance": (names, cube(prediction.variance), {"error_bound": prediction.variance_error_bound}),
    }
    variables |= {name: (names, cube(values), {}) for name, values in prediction._further().items()}
    if prediction.draws is not None:
        variables["draws"] = (["draw", *names], cube(prediction.draws), {})
        labels["draw"] = np.arange(1, prediction.draws.shape[1] + 1)
    # GDAL takes the rows of unmarked axes to run from south to north, whatever their coordinates say.
    labels |= {name: (name, labels[name], {"axis": axis}) for name, axis in zip(names[-2:], "YX", strict=True)}
    raster = xarray.Dataset(variables, labels | constants).rio.set_spatial_dims(names[-1], names[-2])
    return raster.rio.write_crs(prediction.crs).rio.write_coordinate_system() if prediction.crs else raster


def write_geotiff(raster: Any, path: str | PathLike[str]) -> None:
    """A band for each variable and layer, with a name such as `mean` or `mean day=3`."""
    y, x = raster["mean"].dims[-2:]
    raster = raster.rename({x: "x", y: "y"})
    raster = longitudes.joined(raster, "x") if raster.rio.crs and raster.rio.crs.is_geographic else raster
    # A GeoTIFF's cells are evenly spaced, so lines that the raster lacks are put back, empty.
    for axis in "x", "y":
        lines, places = _grid_lines(raster[axis].values)
        if len(set(places)) < len(places):
            raise _off_grid()
        raster = raster.assign_coords({axis: lines[places]}).reindex({axis: lines})
    raster = raster.sortby("y", ascending=False)
    names, bands = [], []
    for name, variable in raster.items():
        layers = {layer: variable.indexes[layer].astype(str) for layer in variable.dims[:-2]}
        for place in np.ndindex(variable.shape[:-2]):
            words = (f"{layer}={labels[nth]}" for (layer, labels), nth in zip(layers.items(), place, strict=True))
            names.append(" ".join([name, *words]))
            bands.append(variable.values[place])
    axes = {"band": np.arange(1, len(bands) + 1), "y": raster["y"].values, "x": raster["x"].values}
    image = extras.geographic("xarray").DataArray(np.stack(bands), axes, attrs={"long_name": tuple(names)})
    image = image.rio.write_crs(raster.rio.crs) if raster.rio.crs else image
    image.rio.write_nodata(np.nan).rio.to_raster(path, compress="deflate")


def _layers(prediction: "Prediction") -> tuple[dict[str, Dimension], dict[str, Any]]:
    """The times, replicates and heights: those that vary as dimensions, and the others as their one value."""
    dimensions, constants = {}, {}
    for name, column in prediction.places().iloc[:, 2:].items():
        if isinstance(column.dtype, pd.DatetimeTZDtype):
            column = column.dt.tz_convert(None)  # NetCDF has no time zones, and takes UTC.
        places, distinct = pd.factorize(column, sort=True)
        labels = np.asarray(distinct)
        labels = labels.astype(str) if labels.dtype == object else labels
        if len(labels) == 1:
            constants[str(name)] = labels[0]
        elif not prediction.raster:
            dimensions[str(name)] = labels, places
    return dimensions, constants


def _plane(prediction: "Prediction") -> dict[str, Dimension]:
    """The rows of the raster, and then its columns."""
    sites = prediction.sites
    if prediction.raster:
        (xs, ys), (x, y) = prediction.raster, sites.columns[:2]
        row, column = np.divmod(np.arange(len(sites)), len(xs))
        return {y: (ys, row), x: (xs, column)}
    (xs, column), (ys, row) = (_grid_lines(sites.iloc[:, axis].to_numpy(float)) for axis in (0, 1))
    x, y = ("lon", "lat") if prediction.geographic else ("x", "y")
    return {y: (ys[::-1], len(ys) - 1 - row), x: (xs, column)}


def _grid_lines(coordinates: NDArray[Any]) -> tuple[NDArray[np.float64], NDArray[np.intp]]:
    """Evenly spaced lines through all the coordinates, and the line of each. Some lines may be empty."""
    rounding = float(np.spacing(abs(coordinates).max())) if coordinates.dtype == np.float32 else 0
    coordinates = coordinates.astype(float)
    distinct = np.unique(coordinates)
    if len(distinct) < 2 or not np.isfinite(distinct).all():
        raise _off_grid()
    steps = np.round(np.diff(distinct) / np.diff(distinct).min()).sum()
    place = (coordinates - distinct[0]) / (distinct[-1] - distinct[0]) * steps
    slack = OFF_GRID + min(rounding / np.diff(distinct).min(), 0.1)
    if steps > MOST_CELLS_A_SITE * len(distinct) or np.abs(place - np.round(place)).max() > slack:
        raise _off_grid()
    return np.linspace(distinct[0], distinct[-1], int(steps) + 1), np.round(place).astype(np.intp)


def _off_grid() -> InvalidInput:
    return InvalidInput("the sites are not on a regular grid; predict on `model.grid()`, or use `to_geopandas`")
