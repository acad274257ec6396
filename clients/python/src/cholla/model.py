"""A dataset on a cluster, with the mean that is to be fitted to it."""

import copy
import re
import secrets
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any, Self, TypeVar
from urllib.parse import quote, urlencode

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from . import bounds, cells, errors, extras, layers, longitudes, meanings, pollutants, regions, scales, sources
from .cluster import Cluster, default_cluster
from .covariance import Covariance, Nugget, Parameters, Point, is_table
from .data import Data, choose_terms, prepare
from .effects import RESERVED, check_slopes, split
from .files import has_numbers
from .fit import Fit
from .kriging import krige
from .marks import IN_TIME, Marks
from .placement import Placement, Ticket
from .prediction import Prediction
from .reader import Codes, Reader, options_of
from .records import Estimates, Evaluation, Information, Interval, Method, Precision, Product, Transform
from .series import progress_bar
from .sites import EUCLIDEAN, GEOGRAPHIC, are_east_and_north, cells_at, hint_north_first, is_geographic
from .sources import Source, Table
from .spread import Centre, Spread, columns_sought
from .table import by_row, floats, naming_rows
from .terms import names_in
from .validation import Validation, deal, hold_out

if TYPE_CHECKING:
    from matplotlib.axes import Axes

EVALUATIONS_IN_FLIGHT = 32

Found = TypeVar("Found")


@dataclass(frozen=True)
class Spec:
    """All that a model is, beside its data. A saved fit holds it as JSON, so a new field needs a default."""

    value: str
    covariates: list[str]
    intercept: bool
    covariance: Any
    reml: bool
    precision: Precision
    method: Method | None
    dropped: int
    product: Product | None = None
    centre: Sequence[float] | None = None
    effects: str | None = None
    transform: Transform | None = None
    reading: dict[str, Any] | None = None
    slopes: Sequence[str] = ()
    knots: float | None = None
    scale: str | list[str] | None = None


class Model:
    """Values at sites, as a linear mean plus a Gaussian field plus noise. Making one uploads the data.

    The cluster keeps that while the model is in use, or has a fit. Otherwise making a later model removes it.

    Args:
        data: A pandas, Polars or Arrow table, a mapping of columns, a GeoDataFrame of points or an xarray raster. Or
            the path of a CSV, Parquet, GeoPackage, GeoTIFF or NetCDF file.
        value: The column to model, by default `value`. Or a formula, such as "log(zinc) ~ soil + poly(height, 2)".
            Or a list of two pollutants, of which a row needs only one. New sites then name one in the column `pollutant`.
        coordinates: The columns that hold the sites; by default the geometry, `lon, lat` or `x, y[, z]`. To meet
            points or rasters under other names, give their roles: {"east": "Rechts", "north": "Hoch"}, and any "up".
        crs: Their coordinate system, such as "EPSG:25832", unless the data has one. Maps are written with it, and new
            sites in another are projected into it.
        drop_missing: Leave out the rows with gaps, with a warning that counts them, instead of refusing them.
        missing: Cells that are gaps, such as [-999, "-"], or "none" if usual codes such as -999 are meant.
        reading: What a file may leave open: its "encoding", the order of its "dates", its "decimal" mark, which
            "table" of several, what to make of labels that differ in "spelling", and whether "padded" digits such as 06 are
            "numbers". A refusal says what to give.
        geographic: Whether they are longitude and latitude in degrees; by default, if they are so named.
        covariance: The field's, by a name that `cholla covariances` lists, or several as in "nested,anisotropic".
            "network" suits stations that measure again and again.
        transform: "log" models log(value + shift), and still predicts in the value's own units. A fit estimates the
            `shift` unless it is fixed. The variances, any `noise` and the coefficients are then on the log scale.
        noise: A column with a known error variance for each row, which is added to the nugget.
        replicate: A column of labels. Rows that differ in it are independent, and share the parameters.
        effects: A column of labels. Rows that agree in it share a random level, of variance `effect_variance`, as
            `(1|station)` in a formula also says. Unless it is given, or is "none", `fit` gives each site an effect
            where sites repeat in time.
        nugget_by: A column of labels that have a nugget each: `nugget`, `nugget2` and so
            on, in the order of `nugget_levels`.
        slopes: Up to four of the mean's coefficients, by name, that vary smoothly over the map. Their variances are
            `slope_variance`, `slope_variance2` and so on. They are added to `covariates`, but a formula must have them.
        knots: The step between their knots, in the units of the range. There may be 1,000 knots in all.
        scale: What the logarithm of the standard deviation is linear in: a list of columns, or the right side of a formula, such
            as "cr(lat, df=5, constraints='center')". Each term has a parameter `scale_TERM`. One may be "local(KM)", the
            roughness of the values within about that distance.
        scale_centre: The terms' values where the variances are the parameters' own; by default their means, and 0 for `local`,
            which comes last.
        time: The column that a covariance in time reads, by default `time`, or those of the date and of the time
            of day. Dates are counted in days.
        centre: For "anisotropic" on the sphere, the longitude and latitude at which east and north are taken; by
            default the mean direction of the sites.
        covariates: Columns of the mean, which may include coordinates. One that is not numeric is a factor.
        intercept: Without it and without covariates, the mean is zero.
        reml: Use the restricted likelihood.
        precision: Both keep the log-likelihood to 1e-8. "double" is far slower, and serves as a reference.
        method: What to try first; by default "multiscale" for a large dataset. Both keep the log-likelihood to 1e-8.
            `precision="double"` always uses "cholesky", the whole factor, which is much slower there.
        product: How the multiscale method's check multiplies by the covariance matrix; by default the cheaper.
            "every_entry" interpolates nothing, and takes time quadratic in the sites.
        cluster: By default the one in $CHOLLA_SERVER, or else one started on this machine.
    """

    # The user's whole table and the row of it that each value is from. It is neither saved nor pickled.
    _table: tuple[Source, NDArray[np.intp]] | None = None
    # Those rows alone, for two pollutants. They are pickled, but not saved.
    _pair_rows: NDArray[np.intp] | None = None
    # Whether the rows' index is the user's own.
    _is_indexed = False
    # Whether the user has given the centre, and that of the scale.
    _is_centred = _is_scale_centred = False

    def __init__(
        self,
        data: Table,
        value: str | list[str] | None = None,
        *,
        coordinates: Sequence[str] | Mapping[str, str] | None = None,
        geographic: bool | None = None,
        crs: Any = None,
        # Lets a table with gaps be used as it is. Off, since dropping rows changes the answer. Turn it on once
        # the gaps are understood. Nothing was measured. See journal/decisions/clients.md.
        drop_missing: bool = False,
        missing: Codes = None,
        reading: Mapping[str, str] | None = None,
        covariance: str = "matern",
        transform: Transform | None = None,
        noise: str | None = None,
        replicate: str | None = None,
        effects: str | None = None,
        nugget_by: str | None = None,
        slopes: Sequence[str] = (),
        knots: float | None = None,
        scale: str | Sequence[str] | None = None,
        scale_centre: Centre = None,
        time: str | Sequence[str] | None = None,
        centre: Sequence[float] | None = None,
        covariates: Sequence[str] = (),
        intercept: bool = True,
        # REML removes the bias from what the mean absorbs (plain tests rejected the truth in 31 to 33% with a
        # trend, before they were corrected). Off, since it cannot compare different means. Turn it on for a
        # trend or many terms. See journal/bugs/absorbed-field.md.
        reml: bool = False,
        precision: Precision = "mixed",
        method: Method | None = None,
        product: Product | None = None,
        cluster: Cluster | None = None,
    ) -> None:
        time = ",".join(time) if isinstance(time, Sequence) and not isinstance(time, str) else time
        listed = [covariates] if isinstance(covariates, str) else list(covariates)
        slopes = [slopes] if isinstance(slopes, str) else list(slopes)
        if slopes and not (isinstance(value, str) and "~" in value):
            covariates = listed = listed + [name for name in slopes if name not in listed]
        axes = coordinates.values() if isinstance(coordinates, Mapping) else () if coordinates is None else coordinates
        expected = [*listed, *axes, *str(time or "time").split(","), replicate, noise, effects, nugget_by, *columns_sought(scale)]
        options, pollutant, pair = options_of(missing, reading), None, value if isinstance(value, list) else []
        if isinstance(value, list):
            if nugget_by is not None:
                raise errors.InvalidInput("each of two pollutants has its own nugget; drop `nugget_by`")
            source = sources.read(data, Reader(cluster, options), [*pair, *expected])
            value = pollutants.formula(listed, intercept)
            pollutant, covariance, covariates, intercept = pollutants.COLUMN, f"{covariance},bivariate", (), True
        elif "bivariate" in covariance:
            raise errors.InvalidInput("give the two pollutants as a list in `value`, and drop `bivariate`")
        else:
            source = sources.read(data, Reader(cluster, options), [*names_in("value" if value is None else value), *expected])
        sources.check_layer(data, options.get("table"))
        if isinstance(value, str) and "~" in value and value not in source.frame:
            value, effects = split(value, effects)
        terms = choose_terms(pollutants.header(source, pair, listed) if pair else source, value, covariates, intercept)
        has_time = any(name in covariance for name in IN_TIME)
        if time is not None and not has_time:
            raise errors.InvalidInput(f"only a covariance of {IN_TIME} reads times; add one, or drop `time`")
        marks = Marks((time or "time") if has_time else None, replicate, noise, source.is_file)
        marks = replace(marks, effects=None if effects in RESERVED else effects, nugget_by=nugget_by, pollutant=pollutant)
        scale = scale if isinstance(scale, str) else columns_sought(scale) or None
        if scale_centre is not None and not scale:
            raise errors.InvalidInput("`scale_centre` needs a `scale`")
        spread = Spread(scale, source.frame, scale_centre, source.geometry) if scale else None
        with naming_rows(source.is_counted):
            prepared, kept, dropped = prepare(source, terms, marks, drop_missing, pair, spread, names=coordinates, geographic=geographic, crs=crs)
        source.print_ranges(prepared.frame.columns)
        self._table = replace(source, frame=source.frame.copy(deep=False)), kept
        self._pair_rows = kept if marks.pollutant else None
        self._is_indexed = isinstance(data, pd.DataFrame)
        cluster = cluster or default_cluster()
        described = _described(cluster, covariance, transform, prepared, slopes)
        value, listed = terms.response[0] if value is None else value, [] if pair else listed
        centre = None if centre is None else [float(degrees) for degrees in centre]
        spec = Spec(value, listed, intercept, described, reml, precision, method, dropped, product, centre, effects, transform, options)
        check_slopes(slopes, knots, prepared.covariates)
        spec = replace(spec, scale=scale, slopes=slopes, knots=None if knots is None else float(knots))
        self._is_centred, self._is_scale_centred = centre is not None, scale_centre is not None
        self._set_up(prepared, spec, cluster)
        self._resolve_centre()

    @classmethod
    def _assemble(cls, data: Data, spec: Spec, cluster: Cluster | None) -> Self:
        model = cls.__new__(cls)
        model._set_up(data, spec, cluster)
        return model

    def _set_up(self, data: Data, spec: Spec, cluster: Cluster | None) -> None:
        self._data, self._spec, self._ticket = data, spec, Ticket(cluster)
        self.n, self.dropped, self.geographic, self.crs = (
            len(data.frame),
            spec.dropped,
            data.axes.geographic,
            data.axes.crs,
        )
        self.reml, self.precision, self.method, self.product = spec.reml, spec.precision, spec.method, spec.product
        plain = Covariance(spec.covariance, partial(bounds.by_name, data, spec.transform, spec.slopes))
        self.covariance = plain if spec.effects in (None, "none") else plain.with_effects or plain
        self.coefficient_names = ["intercept"] * data.terms.intercept + data.covariates
        mean = {"intercept": data.terms.intercept, "covariates": data.sent_covariates, "reml": spec.reml}
        self._mean = {"mean": mean} if self.coefficient_names else {}
        if cluster:
            self._placement = self._ticket.place(cluster, data.csv())

    @cached_property
    def _placement(self) -> Placement:
        return self._ticket.redeem(self._data.csv)

    def _with_data(self, work: Callable[[Placement], Found]) -> Found:
        """Uploads the data again if the cluster has lost it, as one does that is restored from an earlier backup."""
        with errors.renumbering(self._rows):
            with suppress(errors.NotFound):
                return work(self._placement)
            self._placement = self._ticket.place(self.cluster, self._data.csv(), self._placement)
            return work(self._placement)

    def _raise_if_failed(self, json: Any) -> Any:
        if "error" not in json:
            return json
        with errors.renumbering(self._rows):
            raise errors.from_json(json["error"])

    @property
    def _rows(self) -> NDArray[np.intp] | range:
        """The user's row that each value is from."""
        return self._table[1] if self._table else range(self.n)

    @property
    def cluster(self) -> Cluster:
        """Where it computes. A model that was unpickled uses the default cluster if its own is gone."""
        return self._placement.cluster

    @property
    def dataset(self) -> str:
        """The data's id on that cluster. Once its id has been asked for, the data stays there until it is deleted."""
        self._placement.keep()
        return self._placement.dataset

    @property
    def transform(self) -> Transform | None:
        """The function of the values that is modelled, if any."""
        return self._spec.transform

    @property
    def nugget_levels(self) -> list[object]:
        """The labels of `nugget_by` that `nugget`, `nugget2` and so on belong to."""
        return self._data.marks.nugget_levels(self._data.frame)

    @property
    def centre(self) -> tuple[float, ...] | None:
        """The longitude and latitude at which `angle` is measured, if the model is anisotropic and on the sphere."""
        self._resolve_centre()
        return None if self._spec.centre is None else tuple(self._spec.centre)

    @property
    def scale_centre(self) -> dict[str, float]:
        """Each term of the `scale`, with its value where that is 1."""
        spread = self._data.spread
        return dict(zip(spread.names, spread.centre, strict=True)) if spread else {}

    def _resolve_centre(self) -> None:
        """Asks the cluster, once: when the model is made, or first used if an earlier version saved it."""
        if self._spec.centre is None and self.geographic and "anisotropic" in self.covariance.name:
            path = f"/v1/datasets/{self._placement.dataset}/centre"
            self._spec = replace(self._spec, **self.cluster.request("GET", path))

    @property
    def _marks(self) -> dict[str, Any]:
        """What every request says about the rows, so that a fit, its folds and its maps are of one model."""
        reserved = {"effects": self._spec.effects} if self._spec.effects in RESERVED else {}
        fields: dict[str, Any] = self._data.marks.fields | reserved | ({} if self.centre is None else {"centre": list(self.centre)})
        fields |= {"scale": spread.names, "scale_centre": spread.centre} if (spread := self._data.spread) else {}
        if self._spec.slopes:
            sent = dict(zip(self._data.covariates, self._data.sent_covariates, strict=True))
            fields |= {"slopes": [sent[name] for name in self._spec.slopes], "knots": self._spec.knots}
        return fields | ({} if self.transform is None else {"transform": self.transform})

    @property
    def unit(self) -> str:
        """Of distances, and so of the range."""
        return self._data.axes.unit

    def __getstate__(self) -> dict[str, Any]:
        state = {name: value for name, value in self.__dict__.items() if name not in ("_placement", "_table")}
        return state | {"_ticket": self._ticket.to_send(vars(self).get("_placement"))}

    def _without_token(self) -> Self:
        """A local cluster's token is kept for worker processes. It is worthless once this session has ended."""
        model, cluster = copy.copy(self), self._ticket.cluster
        model._ticket = replace(self._ticket, cluster=cluster if cluster and cluster.is_local else None)
        return model

    @classmethod
    def from_arrays(
        cls,
        sites: ArrayLike,
        values: ArrayLike,
        covariates: ArrayLike | None = None,
        *,
        # Measures distances on the sphere. Off, since bare numbers do not say that they are degrees. Turn it on
        # for longitude and latitude. Nothing was measured. No journal entry covers it.
        geographic: bool | None = None,
        **options: Any,
    ) -> Self:
        """A model of n values at n x 2 or n x 3 sites. The n x p covariates get the names x1, x2, ...

        A frame that has such a name in another place, as `table[["y", "x"]]` does, keeps its own names. So does one with its northing first, unless `coordinates` are given.
        """
        if isinstance(sites, pd.DataFrame) and geographic is None and not options.get("crs") and "coordinates" not in options:
            geographic = Reader(options.get("cluster")).are_degrees(sites.columns, None) or None
        frame = _frame_of_arrays(sites, GEOGRAPHIC if geographic else EUCLIDEAN, covariates, None)
        if isinstance(sites, pd.DataFrame) and (geographic or (options.get("crs") and is_geographic(options["crs"]))):
            Reader(options.get("cluster")).are_degrees(sites.columns, True)
        if np.shape(values) != (len(frame),):
            raise errors.InvalidInput(f"give one value for each of the {len(frame)} sites")
        axes = [name for name in frame.columns if name in GEOGRAPHIC + EUCLIDEAN]
        names = _own_names(covariates, list(frame.columns[len(axes) :]), r"x\d+")
        axes = _own_names(sites, axes, "|".join(GEOGRAPHIC if geographic else EUCLIDEAN))
        marks = [options.get(role) for role in ("time", "replicate", "noise", "effects", "nugget_by")]
        given, own_names = options.get("coordinates"), list(getattr(sites, "columns", ()))
        is_declared = isinstance(given, Mapping) and all(name in own_names for name in given.values())
        if isinstance(sites, pd.DataFrame) and (is_declared or (hint_north_first(list(sites)) and given is None)):
            axes = [name if name in marks else str(own) for name, own in zip(axes, sites, strict=True)]
        table = dict(frame.set_axis(axes + names, axis=1).assign(value=floats(values)).items())
        if len(table) <= frame.shape[1]:
            raise errors.InvalidInput(f"the names {[*axes, *names, 'value']} clash; give arrays, or one table to `Model`")
        # The names x and y that a frame's columns get here say nothing of which way those point.
        lacks_roles = given is None and any(isinstance(it, str) for it in own_names) and not are_east_and_north(own_names)
        options.setdefault("coordinates", axes[:2] + [name for name in axes[2:] if name not in marks])
        # Unlike a frame, a mapping does not say that the index is the user's.
        model = cls(table, geographic=geographic, covariates=names, **options)
        model._data.given_names = [str(it) for it in covariates.columns] if isinstance(covariates, pd.DataFrame) else ()
        if lacks_roles:
            model._data.axes = replace(model._data.axes, is_east_first=False)
        return model

    def __repr__(self) -> str:
        return f"Model({self._spec.value!r} at {self.n} sites, mean={self.coefficient_names})"

    # `gradient` saves an optimizer its finite differences. Off, since it added 65% to 130% to the time. Turn it
    # on for an optimizer that can use it. See journal/decisions/gradient.md.
    def evaluate(self, parameters: Point, *, gradient: bool = False, progress: bool | None = None) -> Evaluation:
        """The log-likelihood with its parts, its error bound, and the coefficients that maximize it."""
        parameters, transferred = self._transfer(parameters)
        request = self._request(parameters, self.precision) | {"gradient": gradient}
        [json] = self._with_data(lambda it: it.series.run([request], 1, progress))
        self._raise_if_failed(json)
        names = list(self._parameters(parameters)._fields)
        return Evaluation(
            parameters=self._labelled(Parameters(**json["parameters"]), self._record),
            **{name: json[name] for name in ("loglik", "logdet", "quadratic", "error_bound")},
            coefficients=Estimates.from_json(json.get("coefficients"), self.coefficient_names),
            report=json["report"],
            gradient=pd.Series(json["gradient"], names, dtype=float) if gradient else None,
            information=pd.DataFrame(json["information"], names, names, dtype=float) if "information" in json else None,
            gradient_error_bound=json.get("gradient_error_bound"),
            information_withheld=json.get("information_withheld"),
            log_jacobian=json.get("log_jacobian", 0.0),
            warnings=transferred.warnings,
        )

    def loglik(self, parameters: Point) -> float:
        """The log-likelihood at a point, by name or in the order of `covariance.names`, for an optimizer of your own.

        It is minus infinity outside the values that the parameters can have on this data, at an overflow or NaN, and where the matrix is numerically singular,
        so that a search backs away. `evaluate` raises there instead, and says why. A finite log-likelihood that cannot be
        vouched for raises `Inaccurate`.
        """
        return float(self.logliks([parameters], progress=False)[0])

    def negative_loglik(self, parameters: Point | pd.DataFrame) -> Any:
        """An objective for `scipy.optimize.minimize`. A table with a point in each row gives an array, side by side.

        Default finite differences work, since the cluster brings the answers at very near points into line. Search on the
        logarithms of the parameters, or else within `covariance.bounds`. `negative_loglik_and_gradient` takes far fewer evaluations.
        A Hessian by differences works at the peak, with steps of over 1e-5 of each parameter.
        """
        if is_table(parameters):
            return -self.logliks(self._batch(parameters), progress=False)
        return -self.loglik(parameters)

    def negative_loglik_and_gradient(self, parameters: Point | pd.DataFrame) -> tuple[Any, NDArray[np.float64]]:
        """An objective for `scipy.optimize.minimize` with `jac=True`. Where it is infinite, the gradient is zero.

        A table with a point in each row is evaluated side by side, and gives a value and a row of gradient for each.
        """
        batch = self._batch(parameters if is_table(parameters) else [parameters])
        values, gradients = np.full(len(batch), np.inf), np.zeros((len(batch), len(batch[0]) if batch else 0))
        for index, json in self._side_by_side(batch, {"gradient": True}, progress=False):
            values[index] = -json["loglik"]
            gradients[index] = [-json["gradient"][name] for name in batch[index]._fields]
        return (values, gradients) if is_table(parameters) else (float(values[0]), gradients[0])

    def logliks(self, points: Iterable[Point] | pd.DataFrame, *, progress: bool | None = None) -> NDArray[np.float64]:
        """`loglik` at many points, which the cluster evaluates side by side."""
        batch = self._batch(points)
        logliks = np.full(len(batch), -np.inf)
        for index, json in self._side_by_side(batch, {}, progress):
            logliks[index] = json["loglik"]
        return logliks

    def _batch(self, points: Any) -> list[Any]:
        rows = (row for _, row in points.iterrows()) if isinstance(points, pd.DataFrame) else points
        return [self._parameters(point) for point in rows]

    def _side_by_side(self, batch: list[Any], more: dict[str, Any], progress: bool | None) -> list[tuple[int, Any]]:
        """The evaluation of each point that has a likelihood, with its place in the batch."""
        inside = [index for index, point in enumerate(batch) if self.covariance.allows(point)]
        requests = [self._request(batch[index], self.precision) | more for index in inside]
        evaluations = self._with_data(lambda it: it.series.run(requests, EVALUATIONS_IN_FLIGHT, progress))
        saved = []
        for index, json in zip(inside, evaluations, strict=True):
            with suppress(errors.NotPositiveDefinite):
                if not json.get("error", {}).get("outside_domain"):
                    saved.append((index, self._raise_if_failed(json)))
        return saved

    def fit(
        self,
        *,
        fixed: Mapping[str, float] | None = None,
        start: Mapping[str, float] | None = None,
        standard_errors: bool = True,
        information: Information = "expected",
        intervals: Sequence[str] = (),
        level: float = 0.95,
        test: Mapping[str, float] | None = None,
        max_evaluations: int | None = None,
        progress: bool | None = None,
    ) -> Fit:
        """Has the cluster maximize the likelihood, with any parameters `fixed` by name. Ctrl-C cancels it.

        Args:
            information: What the standard errors are from. "observed" takes two more evaluations for each parameter.
            intervals: Parameters to find profile likelihood intervals for, at the confidence `level`.
            test: A hypothesis to test by the likelihood ratio, such as {"smoothness": 0.5}.
        """
        fit = self.submit(
            fixed=fixed,
            start=start,
            standard_errors=standard_errors,
            information=information,
            intervals=intervals,
            level=level,
            test=test,
            max_evaluations=max_evaluations,
        )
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
        information: Information = "expected",
        intervals: Sequence[str] = (),
        level: float = 0.95,
        test: Mapping[str, float] | None = None,
        max_evaluations: int | None = None,
    ) -> str:
        """Starts a fit that goes on without this session, and returns its id for `wait`."""
        meanings.remember_as_typed(fixed := self._some_parameters(fixed))
        optimize = self._mean | {
            **self._marks,
            "covariance": self.covariance.name,
            "name": str(self._spec.value),
            "data": {"meaning": self._record},
            "fixed": fixed,
            "start": {name: float(value) for name, value in ({} if start is None else start).items()},
            "standard_errors": standard_errors,
            "information": information,
            "intervals": [intervals] if isinstance(intervals, str) else list(intervals),
            "level": level,
            "test": self._some_parameters(test),
            "max_evaluations": max_evaluations,
            "precision": self.precision,
            "method": self.method,
            "product": self.product,
        }
        fit = self._with_data(lambda it: it.cluster.request("POST", "/v1/fits", {"dataset": it.dataset, "optimize": optimize}))
        return str(fit["id"])

    def wait(self, fit: str, *, progress: bool | None = None) -> Fit:
        """Follows a fit that `submit` started for this model, perhaps in another session."""
        return self._follow(fit, progress)

    def _follow(self, fit: str, progress: bool | None) -> Fit:
        json = self.cluster.request("GET", f"/v1/fits/{fit}")
        # Evaluations end in bursts, after a long start, so a rate would mislead.
        with progress_bar(progress, bar_format="fitting: {n} evaluations [{elapsed}{postfix}]") as bar:
            while json["state"] == "running":
                json = self.cluster.request("GET", f"/v1/fits/{fit}?wait=2&ended={json['ended']}")
                if "waiting_for" in json:
                    bar.set_postfix_str(f"waiting for {json['waiting_for']}", refresh=False)
                elif "notice" in json:
                    bar.set_postfix_str(json["notice"], refresh=False)
                elif "loglik" in json:
                    bar.set_postfix_str(f"best {json['loglik']:.3f}", refresh=False)
                else:
                    bar.set_postfix_str("", refresh=False)
                bar.update(json["ended"] - bar.n)
        if json["state"] == "cancelled":
            raise errors.Cancelled(f"fit {fit} was cancelled")
        self._raise_if_failed(json)
        found = json["state"], json.get("covariance", "matern"), json.get("mean")
        # A fit from an earlier version has no centre of its own.
        is_centred_alike = "centre" not in json or tuple(json["centre"]) == self.centre
        expected = "done", self.covariance.name, self._mean.get("mean")
        is_alike = all(json.get(field) == self._marks.get(field) for field in ("effects", "nugget_by", "slopes", "knots", "scale", "scale_centre", "transform"))
        if found != expected or not is_centred_alike or not is_alike or not self._is_data(json["dataset"]):
            raise errors.InvalidInput(f"fit {fit} was not submitted for this model")
        self._learn_of_effects()
        result = Fit(self, json, self.cluster.identity)
        for warning in result.warnings:
            warnings.warn(warning, errors.FitWarning, stacklevel=3)
        return result

    def _is_data(self, dataset: str) -> bool:
        """Whether a dataset has this model's numbers. Another version may have spelled them otherwise."""
        if dataset == self._placement.dataset:
            return True
        listed = self.cluster.request("GET", f"/v1/datasets?from={dataset}&limit=1")["datasets"]
        is_as_long = [(it["id"], it["n"]) for it in listed] == [(dataset, self.n)]
        return is_as_long and has_numbers(self.cluster.download(dataset), self._data.table())

    def _learn_of_effects(self) -> None:
        """The cluster may give a fit effects, which the covariance does not describe if an earlier version saved it."""
        if "with_effects" not in self._spec.covariance:
            described = self.cluster.request("GET", f"/v1/covariances/{quote(self.covariance.name, safe='')}")
            self._spec = replace(self._spec, covariance=described)
            self.covariance = Covariance(described, partial(bounds.by_name, self._data, self.transform, self._spec.slopes))

    def predict(
        self,
        parameters: Point,
        sites: Table | ArrayLike,
        covariates: ArrayLike | None = None,
        *,
        interval: Interval | None = None,
        level: float = 0.95,
        draws: int = 0,
        seed: int | None = None,
        precision: Precision = "mixed",
        progress: bool | None = None,
        missing: Codes = None,
        reading: Mapping[str, str] | None = None,
    ) -> Prediction:
        """Kriging at new sites: a table, points or a raster with the covariates, or an array of each.

        The columns of `covariates` are in the order in which the formula, or the list of covariates, names them.

        Any number of sites take one evaluation. It can add joint `draws` of the field, which a `seed` makes repeatable.
        An `interval` for the "field", or for a new "measurement", adds `lower` and `upper` with the probability `level`.
        `missing` and `reading` are by default those of the model.
        """
        source, model = self._source(sites, covariates, options_of(missing, reading)), self._with_terms_of(parameters)
        with naming_rows(source.is_counted):
            located, marks, columns, complete = model._data.new_sites(source)
        request, cautions = model._request_for_map(parameters, precision)
        if interval is not None:
            request |= {"interval": interval, "level": level}
        source.print_ranges(self._data.predictors)
        if draws:
            request |= {"draws": draws, "seed": secrets.randbits(32) if seed is None else seed}
        kriged = model._with_data(lambda it: krige(it, request, columns, progress))
        rows = np.full((len(complete), 2 + draws), np.nan)
        rows[complete] = kriged.rows
        further: dict[str, Any] = {name: np.full(len(complete), np.nan) for name in kriged.further}
        for name, column in kriged.further.items():
            further[name][complete] = column
        if source.sites is not None:
            located = source.sites if source.raster else pd.concat([source.sites, located.iloc[:, 2:]], axis=1)
        # The map keeps the raster's axes, which are in no known system if they did not place its cells.
        crs = None if self._data.axes.placing_degrees(source) else source.crs or self.crs
        return Prediction(
            sites=located,
            geographic=self.geographic and crs is not None if source.crs is None else is_geographic(source.crs),
            crs=crs,
            raster=source.raster,
            marks=marks,
            mean=rows[:, 0],
            variance=rows[:, 1],
            draws=rows[:, 2:] if draws else None,
            mean_error_bound=kriged.mean_error_bound,
            variance_error_bound=kriged.variance_error_bound,
            warnings=cautions + kriged.warnings,
            _is_indexed=isinstance(sites, pd.DataFrame),
            _is_transposed=source.is_transposed,
            _unsure_along=self._data.marks.time if kriged.withholds_period_errors else None,
            _shift=request["parameters"].get("shift", 0.0),
            _transformed_response=self._data.terms.transformed_response,
            _is_east_first=source.sites is not None or self._data.axes.has_roles,
            **further,
        )

    def _source(self, sites: Table | ArrayLike, covariates: ArrayLike | None, reading: dict[str, Any]) -> Source:
        reader = Reader(self.cluster, (self._spec.reading or {}) | reading)
        if not sources.is_table(sites):
            given = self._data.given_names
            if isinstance(covariates, pd.DataFrame) and sorted(set(given)) == sorted(map(str, covariates.columns)):
                covariates = covariates.rename(columns=str)[list(given)].set_axis(range(len(given)), axis=1)
            return Source(_frame_of_arrays(sites, self._data.axes.names, covariates, self._data.predictors), reader=reader)
        if covariates is not None:
            raise errors.InvalidInput("a table of new sites holds its own covariates; put them in it, or give two arrays")
        return self._data.axes.with_system(sources.read(sites, reader, [*self._data.axes.names, *self._data.frame]))

    def predict_regions(
        self,
        parameters: Point,
        sites: Table,
        labels: str | ArrayLike,
        weights: str | ArrayLike = 1,
        *,
        limit: float | None = None,
        percentile: float | None = None,
        draws: int | None = None,
        seed: int | None = None,
        scale: scales.Scale | None = None,
        progress: bool | None = None,
    ) -> pd.DataFrame:
        """As `Prediction.regions`, but reduced on the cluster. A region may be a town's cells, or one cell's days.

        Args:
            labels, weights: A column of the new sites by name, or one for each of them.
            limit: Adds the chance that a region's mean is above it, the expected number of its sites that are, and
                their share of its weight.
            percentile: From 0 to 100. Adds the expectation of that weighted percentile of a region's values.
            draws: What the errors are from; by default 200, or as many as the sites allow.
        """
        scales.check(self._data.terms.transformed_response, scale, scales.OF_REGIONS)
        source, model = self._source(sites, None, {}), self._with_terms_of(parameters)
        with naming_rows(source.is_counted):
            new, uses = model._data.new_sites(source), [(labels, cells.Use.FACTOR), (weights, cells.Use.NUMBER)]
            names, shares = (regions.by_site(*it, source, new, isinstance(sites, pd.DataFrame)) for it in uses)
        request, cautions = model._request_for_map(parameters, "mixed")
        request |= {"regions": regions.COLUMNS | {"percentile": percentile}}
        request |= {"limit": limit, "draws": draws, "seed": secrets.randbits(32) if seed is None else seed}
        found = regions.predict(lambda rows: model._with_data(lambda it: krige(it, request, rows, progress)), new, names, shares)
        return errors.marked(found, cautions)

    def validate(
        self,
        parameters: Point,
        folds: int | None = None,
        *,
        groups: str | ArrayLike | None = None,
        blocks: float | None = None,
        seed: int = 1,
        screen: bool | float = False,
        by: str | ArrayLike | None = None,
        progress: bool | None = None,
    ) -> Validation:
        """Predicts each measurement from other data. By default each is left out alone, in one evaluation for all.

        Where sites repeat, one more leaves out each whole site, for `by_site`.

        Args:
            folds: Hold out this many random parts in turn instead; 10 if only `groups` or `blocks` is given.
            groups: A column of the data, or a label for each row. Rows with one label stay in one fold.
            blocks: The side of the cubes that stay in one fold, in the units of the coordinates.
            screen: Flag faulty sensors: rows that are this many standard errors off (4 if `True`), and stretches of one
                site's rows. It excludes folds, and takes an evaluation for each of a few rounds.
            by: A column of the data, or a label for each row. The result's `by` has the scores of each level.
        """
        model = self._with_terms_of(parameters)
        sites, (request, cautions) = self._data.sites, model._request_for_map(parameters, "mixed")
        if screen:
            model, is_ordered = model._with_replicates_in_order()
            request |= {"screen": 4 if screen is True else screen} | ({} if is_ordered else {"unordered_replicates": True})
        labels = None if groups is None else self._labels(groups)
        dealt, places = deal(sites, folds, labels, blocks, seed)
        scored_by = None if by is None else self._labels(by)
        if scored_by is not None and len(scored_by) != len(sites):
            raise errors.InvalidInput(f"`by` must have a label for each of the {len(sites)} rows")
        rows, by_site = model._with_data(lambda it: hold_out(it, request, model._data.table(), dealt, progress))
        sites = sites.rename(columns={name: f"({name})" for name in rows.columns})

        def located(rows: pd.DataFrame, places: NDArray[np.float64] | None) -> Validation:
            found = Validation(pd.concat([sites, rows.set_axis(sites.index)], axis=1), self.geographic, None, cautions, self.cluster)
            # It keeps the usual scores, and so can show them once the cluster has gone.
            found.scores()
            return found._examined(scored_by, places)

        return replace(located(rows, places), by_site=None if by_site is None else located(by_site, None))

    def _with_replicates_in_order(self) -> tuple[Self, bool]:
        """One that an earlier release saved numbers them by their first rows. Also says whether they have an order."""
        data = copy.copy(self._data)
        data.marks, is_ordered = data.marks.in_order(data.frame, Reader(self.cluster, self._spec.reading or {}))
        if list(data.marks.replicate_order) == list(self._data.marks.replicate_order):
            return self, is_ordered
        model = self._assemble(data, self._spec, self.cluster)
        model._table = self._table
        return model, is_ordered

    def _labels(self, groups: str | ArrayLike) -> "pd.Series[Any]":
        """One for each row that was kept."""
        if not isinstance(groups, str):
            is_raster = extras.belongs_to(groups, "xarray")
            if not is_raster and sum(size > 1 for size in np.shape(groups)) > 1:
                if self._table is None or not self._table[0].raster:
                    raise errors.InvalidInput("give the groups as a list with a label for each row, or as a DataArray")
                layers.check_layout(groups, self._table[0].raster, self._table[0].is_transposed)
            labels = cells_at(groups, self._data.sites, self._data.axes.has_roles) if is_raster else groups
            if self._data.marks.pollutant and not is_raster:
                if self._pair_rows is None:
                    raise errors.InvalidInput("a saved model of two pollutants cannot match labels with its rows; make the model again")
                return pollutants.by_value(labels, self._data.sites.index, self._pair_rows, self._is_indexed, self.dropped)
            return by_row(labels, self._data.sites.index, self._is_indexed, self.dropped)
        if self._table is None:
            if groups not in self._data.frame:
                raise errors.InvalidInput(f"a saved model lacks the column {groups!r}; give a label for each row")
            return self._data.frame[groups]
        source, kept = self._table
        if source.is_file and groups not in source.frame:
            groups = next(iter(source.reader.spellings(source.frame.columns, [groups])), groups)
        return cells.of_data(source, [(groups, {cells.Use.FACTOR})])[0].iloc[kept]

    def grid(self, size: int | tuple[int, int] = 100, bounds: Sequence[float] | None = None) -> pd.DataFrame:
        """A regular grid in the first two coordinates, over the data or over (x0, x1, y0, y1).

        Add any other coordinate or covariate before predicting, as in `model.grid().assign(elevation=0)`.
        """
        (x, y), sites = self._data.axes.names[:2], self._data.sites
        if bounds is None:
            xs = sites[x].to_numpy()
            xs = longitudes.contiguous(xs, sites[y].to_numpy()) if self.geographic else xs
            bounds = xs.min(), xs.max(), sites[y].min(), sites[y].max()
        (x0, x1, y0, y1), (across, up) = bounds, np.broadcast_to(size, 2)
        x0, x1 = longitudes.eastwards(x0, x1) if self.geographic else (x0, x1)
        xs, ys = np.meshgrid(np.linspace(x0, x1, across), np.linspace(y0, y1, up))
        return pd.DataFrame({x: xs.ravel(), y: ys.ravel()})

    def plot(self, ax: "Axes | None" = None, **style: Any) -> "Axes":
        """Maps the data."""
        from . import plots

        return plots.surface(
            self._data.sites,
            np.asarray(self._data.values, float),
            str(self._data.values.name),
            self.geographic,
            ax,
            style,
        )

    @cached_property
    def _record(self) -> meanings.Meaning:
        """What its parameters mean. It asks no cluster, so that a saved fit can be loaded without one."""
        name, centre = self.covariance.name, self._spec.centre
        model: meanings.Meaning = {"covariance": None if name == "matern" else name, "transform": self.transform, "centre": centre and list(centre)}
        model |= {"slopes": [str(it) for it in self._spec.slopes], "knots": self._spec.knots}
        return meanings.of_data(self._data, self._spec.slopes) | {field: it for field, it in model.items() if it}

    def _with_terms_of(self, point: Point) -> Self:
        """The model whose scale and slopes have the levels, the knots and the longitudes of the fit that a `point` is from."""
        carried = point._meanings if isinstance(point, Parameters) else {}
        if (fit := meanings.with_other_terms(self.covariance.named(point), carried, self._record)) is None:
            return self
        centre = self.scale_centre if self._is_scale_centred else None
        places = Reader(self.cluster, self._spec.reading or {}).places
        data = self._data.with_terms_of(fit, self._spec.slopes, centre, places)
        described = _described(self.cluster, self.covariance.name, self.transform, data, self._spec.slopes)
        model = self._assemble(data, replace(self._spec, covariance=described), self.cluster)
        model._table, model._is_centred, model._is_scale_centred = self._table, self._is_centred, self._is_scale_centred
        return model

    def _labelled(self, parameters: Parameters, meaning: meanings.Meaning) -> Parameters:
        parameters._levels, parameters._meanings = tuple(self.nugget_levels), dict.fromkeys(parameters._fields, meaning)
        return parameters

    def _parameters(self, point: Point) -> Parameters:
        return self._transfer(point)[0]

    def _transfer(self, point: Point, *, movable: Sequence[str] = ()) -> tuple[Parameters, meanings.Transferred]:
        """The point as one of this model. It is refused if it is from a fit in which it meant something else."""
        named = point._asdict() if isinstance(point, Parameters) else point
        named = self._by_label(named) if isinstance(named, Mapping) else named
        carried = point._meanings if isinstance(point, Parameters) else {}
        # A scale with other levels has other parameters, and the cluster can say which levels those are.
        if isinstance(named, Mapping) and (lacking := [it for it in named if str(it).startswith("scale_") and it not in self.covariance.names]):
            self._check({name: named[name] for name in lacking}, carried, movable)
        parameters = self.covariance.parameters(named)
        nuggets = {name: it for name, it in named.items() if isinstance(it, Nugget)} if isinstance(named, Mapping) else {}
        values = parameters._asdict() | nuggets
        transferred = self._check(values, carried, movable)
        parameters._meanings = dict.fromkeys(parameters._fields, self._record)
        return parameters, transferred

    def _some_parameters(self, given: Mapping[str, float] | None) -> dict[str, float]:
        values = {name: it if isinstance(it, Nugget) else float(it) for name, it in self._by_label(given).items()}
        self._check(values, {}, ())
        return {name: float(value) for name, value in values.items()}

    def _check(self, values: Mapping[str, float], carried: Mapping[str, meanings.Meaning], movable: Sequence[str]) -> meanings.Transferred:
        # These nuggets have followed their labels already.
        carried = dict(carried) | {name: it.meaning for name, it in values.items() if isinstance(it, Nugget) and it.meaning}

        def ask(question: Any) -> Any:
            unchecked = [*movable] + ["levels"] * any(isinstance(values[it], Nugget) for it in question["parameters"])
            to = {field: it for field, it in question["to"].items() if field not in unchecked}
            return self.cluster.request("POST", "/v1/transfers", question | {"to": to})

        transferred = meanings.transfer(values, carried, self._record, ask)
        for warning in transferred.warnings:
            errors.warn(warning, errors.FitWarning)
        return transferred

    def _by_label(self, given: Mapping[str, float] | None) -> dict[str, float]:
        """A fit's nuggets follow their labels, which these rows may have fewer of."""
        values = {} if given is None else dict(given)
        levels = next((list(it.levels) for it in values.values() if isinstance(it, Nugget)), [])
        is_renamed = any(isinstance(it, Nugget) and it.name != name for name, it in values.items())
        if not levels or is_renamed or self._data.marks.pollutant or (own := self.nugget_levels) in ([], levels):
            return values
        names = ["nugget", *(f"nugget{nth + 1}" for nth in range(1, max(len(levels), len(own))))]
        places = Reader(self.cluster, self._spec.reading or {}).places(own, levels)
        for nth, name in enumerate(names[: len(own)]):
            if name in values and not isinstance(values[name], Nugget) and places[nth] not in (nth, -1):
                advice = "give all the nuggets as plain numbers, with `float()`"
                raise errors.InvalidInput(f"beside a fit's nuggets, `{name}` may go by its levels {levels} or by {own}; {advice}")
        nuggets = [values.pop(name, None) for name in names[: len(levels)]]
        for name, level, place in zip(names, own, places, strict=False):
            if place < 0:
                raise errors.InvalidInput(f"the fit has no nugget for {level!r}, only for {levels}; drop those rows, or fit again")
            if (nugget := nuggets[place]) is not None:
                values[name] = nugget
        return values

    def _request(self, parameters: Point, precision: Precision) -> dict[str, Any]:
        if not np.isfinite(values := self._parameters(parameters)).all():
            raise errors.InvalidInput(f"the parameters must be finite, not {values}")
        point = {"covariance": self.covariance.name, "parameters": values._asdict()}
        point |= self._marks
        return {**point, "precision": precision, "method": self.method, "product": self.product, **self._mean}

    def _request_for_map(self, parameters: Point, precision: Precision) -> tuple[dict[str, Any], tuple[str, ...]]:
        """A map is made at the centres of the fit that its parameters are from. Also returns that fit's warnings."""
        movable = ["centre"] * (not self._is_centred) + ["scale_centre"] * (not self._is_scale_centred)
        own, transferred = self._transfer(parameters, movable=movable)
        centres = {"centre": transferred.centre, "scale_centre": transferred.scale_centre}
        return self._request(own, precision) | {name: it for name, it in centres.items() if it}, transferred.warnings


def _described(cluster: Cluster, covariance: str, transform: Transform | None, data: Data, slopes: Sequence[str]) -> Any:
    """The cluster's description of a covariance, with the parameters that it has for this `data`."""
    further: dict[str, Any] = {"transform": transform, "nuggets": len(data.marks.nugget_levels(data.frame)), "slopes": len(slopes)}
    further |= {"scale": "\n".join(data.spread.names)} if data.spread else {}
    besides = f"?{query}" if (query := urlencode({name: it for name, it in further.items() if it})) else ""
    return cluster.request("GET", f"/v1/covariances/{quote(covariance, safe='')}{besides}")


def _own_names(array: Any, usual: list[str], pattern: str) -> list[str]:
    """New sites in a frame are read by name, so no column of the data may get the name of another."""
    own = list(map(str, array.columns)) if sources.is_table(array) and hasattr(array, "columns") else usual
    return own if any(re.fullmatch(pattern, name) and name != other for name, other in zip(own, usual, strict=True)) else usual


def _frame_of_arrays(
    sites: Any, coordinates: Sequence[str], covariates: ArrayLike | None, names: Sequence[str] | None
) -> pd.DataFrame:
    points = floats(sites)
    if points.ndim != 2 or not 2 <= points.shape[1] <= len(coordinates):
        raise errors.InvalidInput(f"the sites must have a row each and a column a coordinate, not shape {points.shape}")
    columns = dict(zip(coordinates, points.T, strict=False))
    if covariates is not None:
        if isinstance(covariates, pd.DataFrame) and names is not None and set(covariates.columns) == set(names):
            covariates = covariates[list(names)]
        design = np.column_stack([floats(covariates)])
        names = [f"x{column + 1}" for column in range(design.shape[1])] if names is None else names
        if design.shape != (len(points), len(names)):
            raise errors.InvalidInput(f"the covariates must have shape {len(points), len(names)}, not {design.shape}")
        columns |= zip(names, design.T, strict=True)
    return pd.DataFrame(columns)
