"""Predictions, as tables, points, rasters and files."""

import math
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from . import extras
from .errors import InvalidInput

if TYPE_CHECKING:
    from matplotlib.axes import Axes

# How far from a grid line, in cells, a site may be.
OFF_GRID = 1e-3
MOST_CELLS_A_SITE = 1000


@dataclass(frozen=True, eq=False)
class Prediction:
    """Kriging means and variances, with bounds on their absolute numerical errors.

    The variance is the field's, with the coefficients' uncertainty. Add the nugget for a new measurement.
    The `sites` and their `crs` are as they were given, and a site with a missing value is predicted as NaN.
    Any `draws` have a row for each site, and each column is one joint draw of the field.
    """

    sites: pd.DataFrame = field(repr=False)
    geographic: bool = field(repr=False)
    mean: NDArray[np.float64]
    variance: NDArray[np.float64]
    mean_error_bound: float
    variance_error_bound: float
    crs: str | None = field(default=None, repr=False)
    raster: tuple[Any, Any] | None = field(default=None, repr=False)
    draws: NDArray[np.float64] | None = field(default=None, repr=False)

    def to_frame(self) -> pd.DataFrame:
        frame = self.sites.assign(mean=self.mean, variance=self.variance)
        if self.draws is None:
            return frame
        names = [f"draw{nth + 1}" for nth in range(self.draws.shape[1])]
        return pd.concat([frame, pd.DataFrame(self.draws, frame.index, names)], axis=1)

    def exceedance(self, limit: float) -> NDArray[np.float64]:
        """The chance that the field is above a limit, at each site."""
        return exceedance(self.mean, self.variance, limit)

    def regions(self, labels: ArrayLike, weights: ArrayLike = 1, limit: float | None = None) -> pd.DataFrame:
        """The weighted mean of the field over the sites with each label, and the chance that it is above a `limit`.

        Standard errors come from the K draws, and so are good to one part in sqrt(2K).
        """
        if self.draws is None:
            raise InvalidInput("a region's standard error needs joint draws; predict with `draws=200`")
        names, shares = pd.Series(np.ravel(labels)), np.ravel(weights).astype(float)
        if len(names) != len(self.mean) or len(shares) not in (1, len(names)):
            raise InvalidInput(f"give a label and a weight for each of the {len(self.mean)} sites")
        shares = np.where(names.isna() | np.isnan(self.mean), 0, shares)
        if not (np.isfinite(shares) & (shares >= 0)).all():
            raise InvalidInput("every weight must be 0 or more")
        terms = np.column_stack([np.ones(len(names)), self.mean, self.draws - self.mean[:, None]])
        sums = pd.DataFrame(shares[:, None] * terms).groupby(names).sum()
        if sums.empty or (sums[0] == 0).any():
            empty = f"region {(sums[0] == 0).idxmax()!r}" if len(sums) else "every region"
            raise InvalidInput(f"{empty} is empty: it has no predicted site with a weight")
        means = sums.to_numpy()[:, 1:] / sums.to_numpy()[:, :1]
        mean, variance = means[:, 0], np.mean(means[:, 1:] ** 2, axis=1)
        found = pd.DataFrame({"mean": mean, "standard_error": np.sqrt(variance)}, sums.index)
        return found if limit is None else found.assign(exceedance=exceedance(mean, variance, limit))

    def to_geopandas(self) -> Any:
        """A GeoDataFrame of points, with `mean` and `variance`."""
        geopandas = extras.geographic("geopandas")
        points = geopandas.points_from_xy(*self.sites.to_numpy().T, crs=self.crs)
        return geopandas.GeoDataFrame(self.to_frame()[["mean", "variance"]], geometry=points)

    def to_xarray(self) -> Any:
        """A Dataset of `mean` and `variance`. The sites must be a raster's cells, or lie on a regular grid."""
        xarray, _ = extras.geographic("xarray"), extras.geographic("rioxarray")
        if self.sites.shape[1] == 3 and self.sites.iloc[:, 2].nunique() > 1:
            raise InvalidInput("a raster has one level; predict at a single value of the third coordinate")
        if self.raster:
            (xs, ys), names = self.raster, list(self.sites.columns[:2])
            row, column = np.divmod(np.arange(len(self.mean)), len(xs))
        else:
            (xs, column), (ys, row) = (_grid_lines(self.sites.iloc[:, axis].to_numpy(float)) for axis in (0, 1))
            ys, row, names = ys[::-1], len(ys) - 1 - row, ["lon", "lat"] if self.geographic else ["x", "y"]
            if len(xs) * len(ys) > MOST_CELLS_A_SITE * len(self.mean):
                raise _off_grid()
        layers = np.full((2, len(ys), len(xs)), np.nan)
        layers[:, row, column] = self.mean, self.variance
        bounds = {"mean": self.mean_error_bound, "variance": self.variance_error_bound}
        variables = {
            name: (names[::-1], layer, {"error_bound": bounds[name]})
            for name, layer in zip(bounds, layers, strict=True)
        }
        raster = xarray.Dataset(variables, dict(zip(names, (xs, ys), strict=True))).rio.set_spatial_dims(*names)
        return raster.rio.write_crs(self.crs).rio.write_coordinate_system() if self.crs else raster

    def save(self, path: str | PathLike[str]) -> None:
        """Writes a file of the kind that its ending names: .tif (GeoTIFF), .nc (NetCDF), .gpkg, .parquet or .csv."""
        match Path(path).suffix.lower():
            case ".tif" | ".tiff":
                raster = self.to_xarray()
                y, x = raster["mean"].dims
                bands = raster.rename({x: "x", y: "y"}).sortby("y", ascending=False).to_dataarray("band")
                bands.attrs["long_name"] = ("mean", "variance")
                bands.rio.write_nodata(np.nan).rio.to_raster(path, compress="deflate")
            case ".nc":
                self.to_xarray().to_netcdf(path)
            case ".gpkg":
                self.to_geopandas().to_file(path)
            case ".parquet":
                self.to_frame().to_parquet(path, index=False)
            case ".csv":
                self.to_frame().to_csv(path, index=False)
            case _:
                raise InvalidInput(f"{path} must end in .tif, .nc, .gpkg, .parquet or .csv")

    def plot(self, what: Literal["mean", "sd"] = "mean", ax: "Axes | None" = None, **style: Any) -> "Axes":
        """Maps the mean or its standard deviation: as an image for a grid, and otherwise as points."""
        from . import plots

        values = {"mean": self.mean, "sd": np.sqrt(self.variance)}[what]
        return plots.surface(self.sites, values, what, self.geographic, ax, style)


def exceedance(mean: NDArray[np.float64], variance: ArrayLike, limit: float) -> NDArray[np.float64]:
    """The chance that normal variables are above a limit."""
    scaled = (limit - mean) / np.maximum(np.sqrt(variance) * math.sqrt(2), 1e-150)
    return np.array([math.erfc(z) / 2 for z in scaled])


def _grid_lines(coordinates: NDArray[np.float64]) -> tuple[NDArray[np.float64], NDArray[np.intp]]:
    """Evenly spaced lines through all the coordinates, and the line of each. Some lines may be empty."""
    distinct = np.unique(coordinates)
    if len(distinct) < 2 or not np.isfinite(distinct).all():
        raise _off_grid()
    steps = np.round(np.diff(distinct) / np.diff(distinct).min()).sum()
    place = (coordinates - distinct[0]) / (distinct[-1] - distinct[0]) * steps
    if steps > MOST_CELLS_A_SITE * len(distinct) or np.abs(place - np.round(place)).max() > OFF_GRID:
        raise _off_grid()
    return np.linspace(distinct[0], distinct[-1], int(steps) + 1), np.round(place).astype(np.intp)


def _off_grid() -> InvalidInput:
    return InvalidInput("the sites are not on a regular grid; predict on `model.grid()`, or use `to_geopandas`")
