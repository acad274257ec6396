"""What the cluster answers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Self, TypeAlias

import pandas as pd

from .covariance import Parameters

Method: TypeAlias = Literal["cholesky", "multiscale", "kalman", "kronecker"]
Product: TypeAlias = Literal["every_entry", "far_field"]
Information: TypeAlias = Literal["expected", "observed"]
Interval: TypeAlias = Literal["field", "measurement"]
Transform: TypeAlias = Literal["log"]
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
    """One log-likelihood. `error_bound` is relative to its size, and `report` says what it cost.

    If asked for, it has the `gradient`, Fisher's `information`, and a bound on the gradient's error in standard errors.
    If the last two are lost in rounding they are None, and `information_withheld` says so.
    `log_jacobian` is the part of `loglik` that a transform adds. `warnings` say if the parameters are from an unconverged fit.
    """

    parameters: Parameters
    loglik: float
    logdet: float
    quadratic: float
    error_bound: float
    coefficients: Estimates = field(repr=False)
    report: Mapping[str, Any] = field(repr=False)
    gradient: "pd.Series[float] | None" = field(default=None, repr=False)
    information: pd.DataFrame | None = field(default=None, repr=False)
    gradient_error_bound: float | None = field(default=None, repr=False)
    information_withheld: str | None = field(default=None, repr=False)
    log_jacobian: float = field(default=0.0, repr=False)
    warnings: tuple[str, ...] = field(default=(), repr=False)


@dataclass(frozen=True)
class RatioTest:
    """A likelihood-ratio test of a `hypothesis`, with the estimates and the log-likelihood under it.

    Attributes:
        mixture: The p-value is the mean of two tails, the second with one degree of freedom fewer, because a tested
            value is at an end of its domain.
        conservative: The p-value is only an upper bound, because the statistic has no simple distribution.
    """

    hypothesis: Mapping[str, float]
    statistic: float
    degrees_of_freedom: int
    p_value: float
    parameters: Mapping[str, float] = field(repr=False)
    loglik: float = field(default=float("nan"), repr=False)
    mixture: bool = False
    conservative: bool = False
