"""Predictions, as tables, points, rasters and files."""

import math
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from . import extras, files, layers, rasters, scales
from .errors import InvalidInput, marked
from .kriging import FURTHER
from .sites import are_east_and_north, cells_at, without_roles
from .table import by_row, check_digits

if TYPE_CHECKING:
    from matplotlib.axes import Axes


@dataclass(frozen=True, eq=False)
class Prediction:
    """Kriging means and variances, with bounds on their absolute numerical errors.

    The variance is the field's, with the coefficients' uncertainty. Add the nugget for a new measurement.
    The `sites` and their `crs` are as they were given, and a site with a missing value is predicted as NaN.
    Any `draws` have a row for each site, and each column is one joint draw of the field.
    The `marks` are the sites' times and replicates, as they were given, if the model has any.
    `lower` and `upper` are the ends of the `interval`, if one was asked for.
    If the model has a `scale`, that is what multiplies each site's standard deviations. A measurement there has the nugget times its square.
    `warnings` say what to know before trusting it, such as that its fit has not converged.

    Under `transform="log"` all these are in the value's own units. `log_mean` and `log_variance` are then those of
    `log(value + shift)`, and the nugget adds to the latter.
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
    marks: pd.DataFrame = field(default_factory=pd.DataFrame, repr=False)
    _is_indexed: bool = field(default=False, repr=False)
    _is_transposed: bool = field(default=False, repr=False)
    # The column of times, if the cluster has withheld the errors of means over several.
    _unsure_along: str | None = field(default=None, repr=False)
    lower: NDArray[np.float64] | None = field(default=None, repr=False)
    upper: NDArray[np.float64] | None = field(default=None, repr=False)
    log_mean: NDArray[np.float64] | None = field(default=None, repr=False)
    log_variance: NDArray[np.float64] | None = field(default=None, repr=False)
    scale: NDArray[np.float64] | None = field(default=None, repr=False)
    _shift: float = field(default=0.0, repr=False)
    _transformed_response: str | None = field(default=None, repr=False)
    _is_east_first: bool | None = field(default=None, repr=False)
    warnings: tuple[str, ...] = field(default=(), repr=False)

    def places(self) -> pd.DataFrame:
        """What tells the rows apart: the sites, with any times and replicates."""
        marks = self.marks.drop(columns=self.sites.columns, errors="ignore")
        return pd.concat([self.sites, marks.set_axis(self.sites.index)], axis=1) if marks.shape[1] else self.sites

    def to_frame(self) -> pd.DataFrame:
        frame = self.places().assign(mean=self.mean, variance=self.variance, **self._further())
        if self.draws is None:
            return frame
        names = [f"draw{nth + 1}" for nth in range(self.draws.shape[1])]
        return pd.concat([frame, pd.DataFrame(self.draws, frame.index, names)], axis=1)

    def _further(self) -> dict[str, NDArray[np.float64]]:
        return {name: column for name in FURTHER if (column := getattr(self, name)) is not None}

    def exceedance(self, limit: float, *, scale: scales.Scale | None = None) -> NDArray[np.float64]:
        """The chance that the field is above a limit, at each site.

        After a formula such as "log(value) ~ 1" the limit must be on that scale, and `scale="formula"` must say so.
        """
        scales.check(self._transformed_response, scale, "a limit in the value's units would give a wrong chance")
        if self.log_mean is None or self.log_variance is None:
            return exceedance(self.mean, self.variance, limit)
        with np.errstate(divide="ignore"):
            return exceedance(self.log_mean, self.log_variance, np.log(np.maximum(limit + self._shift, 0)))

    def regions(
        self, labels: ArrayLike, weights: ArrayLike = 1, limit: float | None = None, *, scale: scales.Scale | None = None
    ) -> pd.DataFrame:
        """The weighted mean of the field over the sites with each label, and the chance that it is above a `limit`.

        Labels and weights in a raster are matched with the sites by their coordinates, and in a series by its index.
        Standard errors come from the K draws, and so are good to one part in sqrt(2K). `scale` is as for `exceedance`.
        """
        scales.check(self._transformed_response, scale, scales.OF_REGIONS)
        if self.draws is None:
            raise InvalidInput("a region's standard error needs joint draws; predict with `draws=200`")
        names, shares = self._by_site(labels), self._by_site(weights).to_numpy(float, na_value=np.nan)
        if len(names) != len(self.mean) or len(shares) not in (1, len(names)):
            raise InvalidInput(f"give a label and a weight for each of the {len(self.mean)} sites")
        check_digits(names)
        shares = np.where(names.isna() | np.isnan(self.mean), 0, shares)
        if not (np.isfinite(shares) & (shares >= 0)).all():
            raise InvalidInput("every weight must be 0 or more")
        terms = np.column_stack([np.ones(len(names)), self.mean, self.draws - self.mean[:, None]])
        sums = pd.DataFrame(shares[:, None] * terms).groupby(names.rename(None), observed=True).sum()
        if sums.empty or (sums[0] == 0).any():
            empty = f"region {(sums[0] == 0).idxmax()!r}" if len(sums) else "every region"
            raise InvalidInput(f"{empty} is empty: it has no predicted site with a weight")
        means = sums.to_numpy()[:, 1:] / sums.to_numpy()[:, :1]
        mean, variance = means[:, 0], np.mean(means[:, 1:] ** 2, axis=1)
        found = pd.DataFrame({"mean": mean, "standard_error": np.sqrt(variance)}, sums.index)
        if limit is not None and self.log_mean is None:
            found["exceedance"] = exceedance(mean, variance, limit)
        elif limit is not None:
            # A mean of lognormal values has no distribution in closed form.
            found["exceedance"] = np.mean(mean + means[:, 1:].T > limit, axis=0)
        if self._unsure_along is not None:
            times = self.marks[self._unsure_along].set_axis(names.index).where(shares > 0)
            found.loc[times.groupby(names.rename(None), observed=True).nunique() > 1, found.columns[1:]] = np.nan
        return marked(found, self.warnings)

    def _by_site(self, given: ArrayLike) -> "pd.Series[Any]":
        if extras.belongs_to(given, "xarray"):
            given = cells_at(given, self.sites, self._has_roles)
        elif self.raster and np.ndim(given) > 1:
            layers.check_layout(given, self.raster, self._is_transposed)
        return by_row(given if np.size(given) == len(self.sites) else np.ravel(given), self.sites.index, self._is_indexed)

    @property
    def _has_roles(self) -> bool:
        if self._is_east_first is None:
            return self.geographic or are_east_and_north(list(self.sites.columns))
        return self._is_east_first

    def _require_roles(self) -> None:
        if not self._has_roles:
            raise without_roles(list(self.sites.columns))

    def to_geopandas(self) -> Any:
        """A GeoDataFrame of points, with the other columns of `to_frame`. A third coordinate is their Z, and unless it is
        called z, a column too."""
        self._require_roles()
        geopandas, sites = extras.geographic("geopandas"), self.sites
        points = geopandas.points_from_xy(*sites.to_numpy().T, crs=self.crs)
        spent = [name for nth, name in enumerate(sites.columns) if nth < 2 or name == "z"]
        return geopandas.GeoDataFrame(self.to_frame().drop(columns=spent), geometry=points)

    def to_xarray(self) -> Any:
        """A Dataset of `mean`, `variance` and any `draws`. The sites must be a raster's cells, or on a regular grid.

        A time, a replicate or a third coordinate that varies is a further dimension.
        """
        self._require_roles()
        return rasters.to_xarray(self)

    def save(self, path: str | PathLike[str]) -> None:
        """Writes a file of the kind that its ending names: .tif (GeoTIFF), .nc (NetCDF), .gpkg, .parquet or .csv.

        Every time, replicate, height and draw is kept: as a band of a GeoTIFF, or along a dimension of a NetCDF file.
        """
        match Path(path).suffix.lower():
            case ".tif" | ".tiff":
                rasters.write_geotiff(self.to_xarray(), path)
            case ".nc":
                self.to_xarray().to_netcdf(path)
            case ".gpkg":
                self.to_geopandas().to_file(path)
            case ".parquet":
                self.to_frame().to_parquet(path, index=False)
            case ".csv":
                files.write_csv(self.to_frame(), path)
            case _:
                raise InvalidInput(f"{path} must end in .tif, .nc, .gpkg, .parquet or .csv")

    def plot(self, what: Literal["mean", "sd"] = "mean", ax: "Axes | None" = None, **style: Any) -> "Axes":
        """Maps the mean or its standard deviation: as an image for a grid, and otherwise as points."""
        from . import plots

        if (self.places().iloc[:, 2:].nunique() > 1).any() and self.sites.iloc[:, :2].dropna().duplicated().any():
            raise InvalidInput("one map would hide all layers but the last; plot one of `to_xarray()`, with `.sel`")
        values = {"mean": self.mean, "sd": np.sqrt(self.variance)}[what]
        return plots.surface(self.sites, values, what, self.geographic, ax, style)


def exceedance(mean: NDArray[np.float64], variance: ArrayLike, limit: float) -> NDArray[np.float64]:
    """The chance that normal variables are above a limit."""
    scaled = (limit - mean) / np.maximum(np.sqrt(variance) * math.sqrt(2), 1e-150)
    return np.array([math.erfc(z) / 2 for z in scaled])
