"""What the cluster answers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Self, TypeAlias

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidInput

if TYPE_CHECKING:
    from matplotlib.axes import Axes

Method: TypeAlias = Literal["cholesky", "multiscale"]
Precision: TypeAlias = Literal["mixed", "double"]


class Parameters(NamedTuple):
    """The Matérn covariance. `range` is in km for longitudes and latitudes, and `nugget` is a variance."""

    variance: float
    range: float
    smoothness: float
    nugget: float


Point: TypeAlias = Parameters | Mapping[str, float] | ArrayLike


def as_parameters(point: Point) -> Parameters:
    try:
        named = isinstance(point, Mapping) or (isinstance(point, pd.Series) and point.index.inferred_type == "string")
        given: Any = point
        parameters = Parameters(*map(float, Parameters(**given) if named else given))
    except (TypeError, ValueError):
        raise InvalidInput(f"give variance, range, smoothness and nugget, by name or in order: {point!r}") from None
    if not np.isfinite(parameters).all():
        raise InvalidInput(f"the parameters must be finite, not {parameters}")
    return parameters


@dataclass(frozen=True, eq=False)
class Estimates:
    """Estimates by name, with their standard errors and covariance matrix."""

    estimates: "pd.Series[float]"
    standard_errors: "pd.Series[float]"
    covariance: pd.DataFrame

    @classmethod
    def from_json(cls, json: Any, names: Sequence[str] | None = None) -> Self:
        """Empty if the cluster sent none."""
        json = json or {"names": [], "estimates": [], "standard_errors": [], "covariance": []}
        index = pd.Index(json["names"] if names is None else names)
        return cls(
            pd.Series(json["estimates"], index, dtype=float),
            pd.Series(json["standard_errors"], index, dtype=float),
            pd.DataFrame(json["covariance"], index, index, dtype=float),
        )

    def table(self) -> pd.DataFrame:
        return pd.DataFrame({"estimate": self.estimates, "std. error": self.standard_errors})

    def __repr__(self) -> str:
        return repr(self.table())


@dataclass(frozen=True, eq=False)
class Evaluation:
    """One log-likelihood. `error_bound` is relative to its size, and `report` says what it cost."""

    parameters: Parameters
    loglik: float
    logdet: float
    quadratic: float
    error_bound: float
    coefficients: Estimates = field(repr=False)
    report: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True, eq=False)
class Prediction:
    """Kriging means and variances, with bounds on their absolute numerical errors.

    The variance is the field's, with the coefficients' uncertainty. Add the nugget for a new measurement.
    """

    sites: pd.DataFrame = field(repr=False)
    geographic: bool = field(repr=False)
    mean: NDArray[np.float64]
    variance: NDArray[np.float64]
    mean_error_bound: float
    variance_error_bound: float

    def to_frame(self) -> pd.DataFrame:
        return self.sites.assign(mean=self.mean, variance=self.variance)

    def plot(self, what: Literal["mean", "sd"] = "mean", ax: "Axes | None" = None, **style: Any) -> "Axes":
        """Maps the mean or its standard deviation: as an image for a grid, and otherwise as points."""
        from . import plots

        values = {"mean": self.mean, "sd": np.sqrt(self.variance)}[what]
        return plots.surface(self.sites, values, what, self.geographic, ax, style)
