"""The API's errors, one class for each kind that a caller may treat differently."""

import inspect
import re
import warnings
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pandas as pd


class ChollaError(Exception):
    """Anything that Cholla turns down. The message says what to do."""

    code = "internal"
    retryable = False


class InvalidInput(ChollaError, ValueError):
    """A row, a parameter or an argument is malformed."""

    code = "invalid_input"


class NotPositiveDefinite(ChollaError, ArithmeticError):
    """The covariance matrix is singular in double precision."""

    code = "not_positive_definite"


class Inaccurate(ChollaError, ArithmeticError):
    """A relative error of 1e-8 cannot be vouched for, even in double precision."""

    code = "inaccurate"


class TooLarge(ChollaError):
    """The upload or the matrix does not fit."""

    code = "too_large"


class Cancelled(ChollaError):
    """Its owner cancelled the work."""

    code = "cancelled"


class Unauthorized(ChollaError):
    """The token is missing, unknown or revoked."""

    code = "unauthorized"


class OverQuota(ChollaError):
    """You would have more datasets, fits or storage than an operator allows."""

    code = "over_quota"


class NotFound(ChollaError):
    """There is no such fit or dataset, or it is someone else's."""

    code = "not_found"


class Unavailable(ChollaError):
    """No node could serve the request, though all were tried for a while."""

    code = "unavailable"
    retryable = True


class NodesLost(ChollaError):
    """An evaluation lost several of its nodes each time that it was submitted."""

    code = "nodes_lost"
    retryable = True


class FitWarning(UserWarning):
    """Something to know before trusting an estimate."""


class PredictionWarning(UserWarning):
    """Something to know before trusting a prediction's variances or draws."""


class DataWarning(UserWarning):
    """Rows were left out for their missing values."""


def marked(table: pd.DataFrame, messages: Sequence[str]) -> pd.DataFrame:
    """The table, with any warnings in `attrs["warnings"]`."""
    if messages:
        table.attrs["warnings"] = list(messages)
    return table


def warn(message: str, category: type[Warning]) -> None:
    """Points at the user's line, and not at this package."""
    frame: Any = inspect.currentframe()
    level = 1
    while frame.f_back and Path(frame.f_code.co_filename).parent == Path(__file__).parent:
        frame, level = frame.f_back, level + 1
    warnings.warn(message, category, stacklevel=level)


_BY_CODE = {kind.code: kind for kind in ChollaError.__subclasses__()}


def cut_short() -> Unavailable:
    return Unavailable("the answer was cut short on its way from the cluster; try again")


def from_json(error: Mapping[str, Any]) -> ChollaError:
    raised = _BY_CODE.get(error["code"], ChollaError)(error["message"])
    raised.code, raised.retryable = error["code"], error["retryable"]
    return raised


@contextmanager
def renumbering(rows: Any) -> Iterator[None]:
    """The cluster counts only the rows that it was sent. Its refusals get their places among all `rows`, given from 0."""
    try:
        yield
    except (InvalidInput, NotPositiveDefinite) as error:
        number = r"(?<=data row )\d+|(?<=row )\d+(?=: the value )"
        error.args = (re.sub(number, lambda it: str(rows[int(it[0]) - 1] + 1), str(error)),)
        raise
