"""Two columns of values, as the one column of a model of two pollutants."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .errors import DataWarning, InvalidInput, warn
from .sources import Source
from .table import by_row

COLUMN = "pollutant"


def header(source: Source, pair: Sequence[str], covariates: Sequence[str]) -> Source:
    """The columns that the `formula` may name, without any rows."""
    if len(set(pair)) != 2 or len(pair) != 2:
        raise InvalidInput("give `value` as one column, or as two columns of the data that both have values")
    if COLUMN in source.frame or {"value", *pair} & set(covariates):
        raise InvalidInput(
            f"with two pollutants, no column may be named {COLUMN!r}, nor a covariate 'value' or as either"
        )
    return Source(source.frame.iloc[:0].assign(value=0.0, pollutant=""))


def formula(covariates: Sequence[str], intercept: bool) -> str:
    """It gives each pollutant its own mean."""
    terms = [COLUMN if intercept else "0", *(f"`{name}` + `{name}`:{COLUMN}" for name in covariates)]
    return f"value ~ {' + '.join(terms)}"


def measured(frame: pd.DataFrame, pair: Sequence[str]) -> NDArray[np.intp]:
    """The places of the rows that have either value."""
    rows = np.flatnonzero(frame[list(pair)].notna().any(axis=1))
    if empty := len(frame) - len(rows):
        warn(f"{empty:,} of {len(frame):,} rows are dropped, for missing both values", DataWarning)
    return rows


def stacked(frame: pd.DataFrame, pair: Sequence[str]) -> tuple[pd.DataFrame, NDArray[np.intp]]:
    """A row for each value of columns that have been read, and the place of the row that it is from."""
    places = [np.flatnonzero(frame[name].notna()) for name in pair]
    if not all(map(len, places)):
        raise InvalidInput("give `value` as one column, or as two columns of the data that both have values")
    others = frame.drop(columns=list(pair))
    parts = [others.assign(pollutant=name, value=frame[name]).iloc[own] for name, own in zip(pair, places, strict=True)]
    return pd.concat(parts).astype({COLUMN: pd.CategoricalDtype(list(pair))}), np.concatenate(places)


def by_value(
    labels: Any, index: "pd.Index[Any]", rows: NDArray[np.intp], is_users: bool, dropped: int
) -> "pd.Series[Any]":
    """A label for each value, from one for each of the user's rows or of those that were kept. See `by_row`."""
    kept, first, places = np.unique(rows, return_index=True, return_inverse=True)
    own = by_row(labels, index[first], is_users, dropped)
    if len(own) not in (len(kept), len(kept) + dropped):
        raise InvalidInput(f"`groups` must have a label for each of the table's {len(kept) + dropped} rows")
    return own.iloc[places if len(own) == len(kept) else rows]
