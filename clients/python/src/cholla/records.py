"""What the cluster answers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal, Self, TypeAlias

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .covariance import Parameters

if TYPE_CHECKING:
    from matplotlib.axes import Axes

Method: TypeAlias = Literal["cholesky", "multiscale"]
Precision: TypeAlias = Literal["mixed", "double"]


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
