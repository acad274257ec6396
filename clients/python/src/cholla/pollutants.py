"""Two columns of values, as the one column of a model of two pollutants."""

from collections.abc import Sequence
from dataclasses import replace
from os import PathLike
from typing import Any

import pandas as pd

from . import cells, sources
from .errors import InvalidInput
from .reader import Reader

COLUMN = "pollutant"


def read(
    data: Any, reader: Reader, expected: Sequence[Any], values: Sequence[str], covariates: Sequence[str]
) -> sources.Source:
    """A row for each value that was measured."""
    if isinstance(data, pd.DataFrame):
        return sources.read(_stacked(data, values, covariates), reader)
    if (
        not isinstance(data, str | PathLike)
        or (source := sources.read(data, reader, [*values, *expected])).sites is not None
    ):
        raise InvalidInput("two pollutants need a data frame, or the path of a table; read points with `cholla.read`")
    if source.file:
        names = [name for name in source.frame.columns.drop_duplicates(keep=False) if name]
        uses = [(name, {cells.Use.NUMBER if name in values else cells.Use.EVIDENT}) for name in names]
        frame = pd.concat(cells.of_data(source, uses), axis=1)
        source = replace(source, frame=frame, file=None, raw=frozenset(frame.select_dtypes(exclude="number").columns))
    return replace(source, frame=_stacked(source.frame, values, covariates))


def formula(covariates: Sequence[str], intercept: bool) -> str:
    """It gives each pollutant its own mean."""
    terms = [COLUMN if intercept else "0", *(f"`{name}` + `{name}`:{COLUMN}" for name in covariates)]
    return f"value ~ {' + '.join(terms)}"


def _stacked(data: pd.DataFrame, values: Sequence[str], covariates: Sequence[str]) -> pd.DataFrame:
    if (
        len(set(values)) != 2
        or len(values) != 2
        or not all(name in data and data[name].notna().any() for name in values)
    ):
        raise InvalidInput("give `value` as one column, or as two columns of the data that both have values")
    if COLUMN in data or {"value", *values} & set(covariates):
        raise InvalidInput(
            f"with two pollutants, no column may be named {COLUMN!r}, nor a covariate 'value' or as either"
        )
    parts = [data.assign(pollutant=name, value=data[name])[data[name].notna()] for name in values]
    rows = pd.concat(parts, ignore_index=True).drop(columns=list(set(values) - {"value"}))
    rows[COLUMN] = pd.Categorical(rows[COLUMN], list(values))
    return rows
