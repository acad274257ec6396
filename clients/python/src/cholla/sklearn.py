"""A scikit-learn estimator. It needs scikit-learn, which `pip install 'cholla[sklearn]'` brings."""

import copy
import warnings
from collections.abc import Mapping, Sequence
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray
from sklearn.base import BaseEstimator, RegressorMixin  # type: ignore[import-untyped]
from sklearn.utils.validation import check_is_fitted, validate_data  # type: ignore[import-untyped]

from .cluster import Cluster
from .covariance import Parameters
from .errors import FitWarning, Inaccurate, InvalidInput, NotPositiveDefinite
from .model import Model
from .records import Precision
from .reader import Reader
from .table import floats

# A covariate is left out if the earlier ones explain all but the first share of its variation, or the second of its size.
COLLINEAR, ROUNDING = 1e-6, 1e-14
# From so many sites, all double costs far more than the fit did.
LARGE = 6000
# In place of a shared cluster, in a pickle. It is a parameter, so a clone has it too.
LEFT_OUT: Any = "left out"


class ChollaRegressor(RegressorMixin, BaseEstimator):  # type: ignore[misc]
    """Universal kriging at the exact maximum-likelihood estimates.

    Args:
        coordinates: The two or three columns of `X` that hold the sites, by place or by name. The others are
            covariates. As in R's `lm`, one that adds nothing to those before it is left out, with a warning.
        fixed: Parameters to hold, such as `{"smoothness": 0.5}`.
        geographic: Whether they are longitude and latitude in degrees; by default, if `X` is a table that names them so.
        covariance, intercept, reml, cluster: As for `cholla.Model`. A pickle holds the `cluster`'s token only until the
            estimator is fitted. A search or another wrapper keeps an unfitted one, so name its cluster in $CHOLLA_SERVER instead.

    Attributes:
        fit_: The `cholla.Fit`, with the estimates and their standard errors.
        parameters_: Those that it predicts with: the estimates, unless a warning said that the nugget was raised.
        covariates_: The places in `X` of the covariates that were used.
    """

    def __init__(
        self,
        coordinates: Sequence[int | str] = (0, 1),
        *,
        geographic: bool | None = None,
        covariance: str = "matern",
        fixed: Mapping[str, float] | None = None,
        intercept: bool = True,
        # Off, as in `Model`, which says why and when to turn it on (journal/bugs/absorbed-field.md).
        reml: bool = False,
        cluster: Cluster | None = None,
    ) -> None:
        self.coordinates, self.geographic, self.covariance, self.fixed = coordinates, geographic, covariance, fixed
        self.intercept, self.reml, self.cluster = intercept, reml, cluster

    def __getstate__(self) -> dict[str, Any]:
        """Once fitted it may be passed around, so like its fit it leaves out a shared cluster. Until then, workers need that."""
        is_dropped = hasattr(self, "fit_") and isinstance(self.cluster, Cluster) and not self.cluster.is_local
        return dict(super().__getstate__()) | ({"cluster": LEFT_OUT} if is_dropped else {})

    # A copy stays in this process, so it keeps the cluster. Even a deep one shares the fit, whose own copy would not.
    def __copy__(self) -> Self:
        twin = object.__new__(type(self))
        twin.__dict__.update(vars(self))
        return twin

    def __deepcopy__(self, memo: dict[int, Any]) -> Self:
        memo[id(self)] = twin = object.__new__(type(self))
        if hasattr(self, "fit_"):
            memo[id(self.fit_)] = self.fit_
        twin.__dict__.update(copy.deepcopy(vars(self), memo))
        return twin

    def fit(self, X: ArrayLike, y: ArrayLike) -> Self:
        if self.cluster == LEFT_OUT:
            raise InvalidInput(
                "this estimator was pickled after a fit, which left out its cluster; name one with `set_params(cluster=...)`, "
                "or the default with `None`; give a parallel wrapper `sklearn.base.clone(estimator)`"
            )
        limits = {"ensure_min_samples": 3, "ensure_min_features": len(self.coordinates)}
        table, values = validate_data(self, _unmasked(X), _unmasked(y), dtype=float, y_numeric=True, **limits)
        self.coordinates_ = [self._place(column) for column in self.coordinates]
        names = self.feature_names_in_[self.coordinates_] if hasattr(self, "feature_names_in_") else self.coordinates_
        geographic = Reader(self.cluster).are_degrees(names, self.geographic)
        self.covariates_ = self._informative(table)
        options = {name: getattr(self, name) for name in ("covariance", "intercept", "reml", "cluster")} | {"geographic": geographic}
        model = Model.from_arrays(table[:, self.coordinates_], values, table[:, self.covariates_], **options)
        self.fit_ = model.fit(fixed=self.fixed, progress=False)
        self.parameters_ = _usable(
            model, self.fit_.parameters, table[:1, self.coordinates_], table[:1, self.covariates_]
        )
        return self

    # `return_std` adds the standard deviations. Off, as scikit-learn expects; turn it on for error bars.
    # Nothing was measured. No journal entry covers it.
    def predict(self, X: ArrayLike, return_std: bool = False) -> Any:
        """The means, and with `return_std` the standard deviations of new measurements, which include the nugget."""
        check_is_fitted(self)
        table = validate_data(self, _unmasked(X), dtype=float, reset=False)
        found = self.fit_.model.predict(
            self.parameters_,
            table[:, self.coordinates_],
            table[:, self.covariates_],
            precision=_precision(self.fit_.model),
            progress=False,
        )
        return (found.mean, np.sqrt(found.variance + self.parameters_.nugget)) if return_std else found.mean

    def _place(self, column: int | str) -> int:
        columns = list(
            getattr(self, "feature_names_in_", ()) if isinstance(column, str) else range(self.n_features_in_)
        )
        if column not in columns:
            raise InvalidInput(f"X has no column {column!r} to take a coordinate from")
        return columns.index(column)

    def _informative(self, table: NDArray[np.float64]) -> list[int]:
        candidates = [place for place in range(table.shape[1]) if place not in self.coordinates_]
        basis, kept = np.full((len(table), int(self.intercept)), len(table) ** -0.5), []
        for place in candidates:
            rest = column = table[:, place]
            for _ in range(2):
                rest = rest - basis @ (basis.T @ rest)
            variation = np.linalg.norm(column - self.intercept * column.mean())
            if np.linalg.norm(rest) > max(COLLINEAR * variation, ROUNDING * np.linalg.norm(column)):
                basis = np.column_stack([basis, rest / np.linalg.norm(rest)])
                kept.append(place)
        if left_out := [place for place in candidates if place not in kept]:
            warnings.warn(f"columns {left_out} are constant or collinear, and are left out", FitWarning, stacklevel=3)
        return kept


def _unmasked(array: ArrayLike) -> ArrayLike:
    """scikit-learn would take the numbers under a mask for data, but refuses NaN."""
    return floats(array) if np.ma.isMaskedArray(array) else array


def _precision(model: Model) -> Precision:
    """In double, a site's prediction does not depend on the sites that come with it, even within its bound."""
    return "double" if model.n < LARGE else "mixed"


def _usable(model: Model, estimates: Parameters, site: ArrayLike, covariates: ArrayLike) -> Parameters:
    """On data without noise a search ends where the matrix is nearly singular, and kriging there may be refused."""
    parameters = estimates
    while True:
        try:
            model.predict(parameters, site, covariates, precision=_precision(model), progress=False)
            break
        except (Inaccurate, NotPositiveDefinite):
            if parameters.nugget > parameters.variance:
                raise
            parameters = parameters._replace(nugget=max(10 * parameters.nugget, 1e-12 * parameters.variance))
    if parameters != estimates:
        warnings.warn(f"the nugget is raised to {parameters.nugget:.2g} for accurate kriging", FitWarning, stacklevel=3)
    return parameters
