"""A dataset on a cluster, with the mean that is to be fitted to it."""

import warnings
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from os import PathLike
from typing import TYPE_CHECKING, Any, Self
from urllib.parse import quote

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from . import errors
from .cluster import Cluster, default_cluster
from .covariance import Covariance, Parameters, Point
from .fit import Fit
from .records import Estimates, Evaluation, Method, Precision, Prediction
from .series import Series, progress_bar
from .table import EUCLIDEAN, GEOGRAPHIC, Columns, Table, as_frame, numeric

if TYPE_CHECKING:
    from matplotlib.axes import Axes

EVALUATIONS_IN_FLIGHT = 32
PREDICTIONS_IN_FLIGHT = 8
SITES_A_PREDICTION = 4096


class Model:
    """Values at sites, as a linear mean plus a Gaussian field plus noise. Making one uploads the data.

    Args:
        data: A frame, a mapping of columns, or the path of a CSV file.
        value: The column to model.
        coordinates: The columns that hold the sites; by default `lon, lat` or `x, y[, z]`.
        geographic: Whether they are longitude and latitude in degrees; by default, if they are so named.
        covariance: The field's, by a name that `cholla covariances` lists.
        covariates: Numeric columns of the mean, which may include coordinates.
        intercept: Without it and without covariates, the mean is zero.
        reml: Use the restricted likelihood.
        precision: Both keep the log-likelihood to 1e-8, but "double" suits finite differences better.
        method: What to try first; by default "multiscale" for a large dataset. Both keep the log-likelihood to 1e-8.
            Prediction and `precision="double"` always use "cholesky", the whole factor, which is much slower there.
        cluster: By default the one in $CHOLLA_SERVER, or else one started on this machine.
    """

    def __init__(
        self,
        data: Table,
        value: str = "value",
        *,
        coordinates: Sequence[str] | None = None,
        geographic: bool | None = None,
        covariance: str = "matern",
        covariates: Sequence[str] = (),
        intercept: bool = True,
        reml: bool = False,
        precision: Precision = "mixed",
        method: Method | None = None,
        cluster: Cluster | None = None,
    ) -> None:
        frame = as_frame(data)
        self._values = numeric(frame, value)
        self._columns = Columns.find(frame.drop(columns=value), coordinates, covariates, geographic)
        csv = self._columns.select(frame).assign(value=self._values).to_csv(index=False).encode()
        self._value, self._sites = value, frame[list(self._columns.coordinates)].copy()
        self.n, self.geographic, self.reml, self.precision = len(frame), self._columns.geographic, reml, precision
        self.method = method
        self.coefficient_names = ["intercept"] * intercept + list(self._columns.covariates)
        mean = {"intercept": intercept, "covariates": self._columns.sent_covariates, "reml": reml}
        self._mean = {"mean": mean} if self.coefficient_names else {}
        self.cluster = cluster or default_cluster()
        self.covariance = Covariance(self.cluster.request("GET", f"/v1/covariances/{quote(covariance, safe='')}"))
        self.dataset: str = self.cluster.request("POST", "/v1/datasets", csv)["id"]

    @classmethod
    def from_arrays(
        cls,
        sites: ArrayLike,
        values: ArrayLike,
        covariates: ArrayLike | None = None,
        *,
        geographic: bool = False,
        **options: Any,
    ) -> Self:
        """A model of n values at n x 2 or n x 3 sites. The n x p covariates get the names x1, x2, ..."""
        frame = _frame_of_arrays(sites, GEOGRAPHIC if geographic else EUCLIDEAN, covariates, None)
        if np.shape(values) != (len(frame),):
            raise errors.InvalidInput(f"give one value for each of the {len(frame)} sites")
        names = [name for name in frame.columns if name not in GEOGRAPHIC + EUCLIDEAN]
        return cls(frame.assign(value=np.asarray(values)), covariates=names, **options)

    def __repr__(self) -> str:
        return f"Model({self._value!r} at {self.n} sites, mean={self.coefficient_names})"

    def evaluate(self, parameters: Point, *, progress: bool | None = None) -> Evaluation:
        """The log-likelihood with its parts, its error bound, and the coefficients that maximize it."""
        [json] = self._series.run([self._request(parameters, self.precision)], 1, progress)
        _raise_if_failed(json)
        return Evaluation(
            parameters=Parameters(**json["parameters"]),
            **{name: json[name] for name in ("loglik", "logdet", "quadratic", "error_bound")},
            coefficients=Estimates.from_json(json.get("coefficients"), self.coefficient_names),
            report=json["report"],
        )

    def loglik(self, parameters: Point) -> float:
        """The log-likelihood at a point, by name or in the order of `covariance.names`, for an optimizer of your own.

        It is minus infinity outside the parameters' domain and where the matrix is numerically singular, so that a
        search backs away. `evaluate` raises there instead, and says why.
        """
        return float(self.logliks([parameters], progress=False)[0])

    def negative_loglik(self, parameters: Point) -> float:
        """An objective for `scipy.optimize.minimize`."""
        return -self.loglik(parameters)

    def logliks(self, points: Iterable[Point] | pd.DataFrame, *, progress: bool | None = None) -> NDArray[np.float64]:
        """`loglik` at many points, which the cluster evaluates side by side."""
        rows: Iterable[Any] = (row for _, row in points.iterrows()) if isinstance(points, pd.DataFrame) else points
        batch = [self.covariance.parameters(point) for point in rows]
        inside = [index for index, point in enumerate(batch) if self.covariance.allows(point)]
        requests = [self._request(batch[index], self.precision) for index in inside]
        logliks = np.full(len(batch), -np.inf)
        for index, json in zip(inside, self._series.run(requests, EVALUATIONS_IN_FLIGHT, progress), strict=True):
            try:
                logliks[index] = _raise_if_failed(json)["loglik"]
            except (errors.NotPositiveDefinite, errors.Inaccurate):
                continue
        return logliks

    def fit(
        self,
        *,
        fixed: Mapping[str, float] | None = None,
        start: Mapping[str, float] | None = None,
        standard_errors: bool = True,
        max_evaluations: int | None = None,
        progress: bool | None = None,
    ) -> Fit:
        """Has the cluster maximize the likelihood, with any parameters `fixed` by name. Ctrl-C cancels it."""
        fit = self.submit(fixed=fixed, start=start, standard_errors=standard_errors, max_evaluations=max_evaluations)
        try:
            return self._follow(fit, progress)
        except KeyboardInterrupt:
            self.cluster.cancel(f"/v1/fits/{fit}")
            raise

    def submit(
        self,
        *,
        fixed: Mapping[str, float] | None = None,
        start: Mapping[str, float] | None = None,
        standard_errors: bool = True,
        max_evaluations: int | None = None,
    ) -> str:
        """Starts a fit that goes on without this session, and returns its id for `wait`."""
        optimize = self._mean | {
            "covariance": self.covariance.name,
            "fixed": {name: float(value) for name, value in (fixed or {}).items()},
            "start": {name: float(value) for name, value in (start or {}).items()},
            "standard_errors": standard_errors,
            "max_evaluations": max_evaluations,
            "precision": self.precision,
            "method": self.method,
        }
        return str(self.cluster.request("POST", "/v1/fits", {"dataset": self.dataset, "optimize": optimize})["id"])

    def wait(self, fit: str, *, progress: bool | None = None) -> Fit:
        """Follows a fit that `submit` started for this model, perhaps in another session."""
        return self._follow(fit, progress)

    def _follow(self, fit: str, progress: bool | None) -> Fit:
        json = self.cluster.request("GET", f"/v1/fits/{fit}")
        with progress_bar(progress, desc="fitting", unit=" evaluations") as bar:
            while json["state"] == "running":
                json = self.cluster.request("GET", f"/v1/fits/{fit}?wait=2&ended={json['ended']}")
                if "loglik" in json:
                    bar.set_postfix_str(f"best {json['loglik']:.3f}", refresh=False)
                bar.update(json["ended"] - bar.n)
        if json["state"] == "cancelled":
            raise errors.Cancelled(f"fit {fit} was cancelled")
        _raise_if_failed(json)
        found = json["state"], json["dataset"], json.get("covariance", "matern"), json.get("mean")
        if found != ("done", self.dataset, self.covariance.name, self._mean.get("mean")):
            raise errors.InvalidInput(f"fit {fit} was not submitted for this model")
        result = Fit(self, json)
        for warning in result.warnings:
            warnings.warn(warning, errors.FitWarning, stacklevel=3)
        return result

    def predict(
        self,
        parameters: Point,
        sites: Table | ArrayLike,
        covariates: ArrayLike | None = None,
        *,
        precision: Precision = "mixed",
        progress: bool | None = None,
    ) -> Prediction:
        """Kriging at new sites: a table with the model's coordinates and covariates, or an array of each.

        It needs the whole Cholesky factor, so on a large dataset it takes far longer than a log-likelihood.
        """
        if isinstance(sites, pd.DataFrame | Mapping | str | PathLike):
            frame = as_frame(sites)
        else:
            frame = _frame_of_arrays(sites, self._columns.coordinates, covariates, self._columns.covariates)
        columns, request = self._columns.select(frame), self._request(parameters, precision)
        if columns.empty:
            raise errors.InvalidInput("give at least one site to predict at")
        chunks = (columns[at : at + SITES_A_PREDICTION] for at in range(0, len(columns), SITES_A_PREDICTION))
        requests = [request | {"predict": chunk.to_dict("list")} for chunk in chunks]
        evaluations = self._series.run(requests, PREDICTIONS_IN_FLIGHT, progress)
        parts = [_raise_if_failed(json)["prediction"] for json in evaluations]
        return Prediction(
            sites=frame[list(self._columns.coordinates)],
            geographic=self.geographic,
            mean=np.concatenate([part["mean"] for part in parts]),
            variance=np.concatenate([part["variance"] for part in parts]),
            mean_error_bound=max(part["mean_error_bound"] for part in parts),
            variance_error_bound=max(part["variance_error_bound"] for part in parts),
        )

    def grid(self, size: int | tuple[int, int] = 100, bounds: Sequence[float] | None = None) -> pd.DataFrame:
        """A regular grid in the first two coordinates, over the data or over (x0, x1, y0, y1).

        Add any other coordinate or covariate before predicting, as in `model.grid().assign(elevation=0)`.
        """
        x, y = self._columns.coordinates[:2]
        if bounds is None:
            bounds = self._sites[x].min(), self._sites[x].max(), self._sites[y].min(), self._sites[y].max()
        (x0, x1, y0, y1), (across, up) = bounds, np.broadcast_to(size, 2)
        xs, ys = np.meshgrid(np.linspace(x0, x1, across), np.linspace(y0, y1, up))
        return pd.DataFrame({x: xs.ravel(), y: ys.ravel()})

    def plot(self, ax: "Axes | None" = None, **style: Any) -> "Axes":
        """Maps the data."""
        from . import plots

        return plots.surface(self._sites, self._values, self._value, self.geographic, ax, style)

    @cached_property
    def _series(self) -> Series:
        return Series(self.cluster, self.dataset)

    def _request(self, parameters: Point, precision: Precision) -> dict[str, Any]:
        point = {"covariance": self.covariance.name, "parameters": self.covariance.parameters(parameters)._asdict()}
        return {**point, "precision": precision, "method": self.method, **self._mean}


def _raise_if_failed(json: Any) -> Any:
    if "error" in json:
        raise errors.from_json(json["error"])
    return json


def _frame_of_arrays(
    sites: ArrayLike, coordinates: Sequence[str], covariates: ArrayLike | None, names: Sequence[str] | None
) -> pd.DataFrame:
    points = np.asarray(sites, dtype=float)
    if points.ndim != 2 or not 2 <= points.shape[1] <= len(coordinates):
        raise errors.InvalidInput(f"the sites must have a row each and a column a coordinate, not shape {points.shape}")
    columns = dict(zip(coordinates, points.T, strict=False))
    if covariates is not None:
        design = np.column_stack([np.asarray(covariates, dtype=float)])
        names = [f"x{column + 1}" for column in range(design.shape[1])] if names is None else names
        if design.shape != (len(points), len(names)):
            raise errors.InvalidInput(f"the covariates must have shape {len(points), len(names)}, not {design.shape}")
        columns |= zip(names, design.T, strict=True)
    return pd.DataFrame(columns)
