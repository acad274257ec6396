"""Two columns of values, as the one column of a model of two pollutants."""

from collections.abc import Sequence
from typing import Any

import pandas as pd

from .errors import InvalidInput

COLUMN = "pollutant"


def stacked(data: Any, values: Sequence[str], covariates: Sequence[str], intercept: bool) -> tuple[pd.DataFrame, str]:
    """A row for each value that was measured, and a formula that gives each pollutant its own mean."""
    if not isinstance(data, pd.DataFrame):
        raise InvalidInput("two pollutants need a data frame; read the file first, as with `cholla.read`")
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
    terms = [COLUMN if intercept else "0", *(f"`{name}` + `{name}`:{COLUMN}" for name in covariates)]
    return rows, f"value ~ {' + '.join(terms)}"
