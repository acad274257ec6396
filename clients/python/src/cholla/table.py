"""Checks on the columns of a table."""

from collections.abc import Iterable

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .errors import DataWarning, InvalidInput, warn


def require(frame: pd.DataFrame, names: Iterable[str]) -> pd.DataFrame:
    """These columns, each once."""
    names = list(dict.fromkeys(names))
    for name in names:
        if name not in frame:
            raise InvalidInput(f"there is no column {name!r}; the columns are {list(frame.columns)}")
    return frame[names]


def numeric(frame: pd.DataFrame) -> pd.DataFrame:
    """The same columns, as finite floats."""
    for name, column in frame.items():
        if not pd.api.types.is_numeric_dtype(column):
            raise InvalidInput(f"column {name!r} is not numeric; `pandas.to_numeric` finds the cell that is not")
        if len(bad := frame.index[~np.isfinite(column.to_numpy(dtype=float, na_value=np.nan))]):
            raise InvalidInput(f"{name!r} is infinite or undefined at index {bad[0]}; correct or drop such rows")
    return frame.astype(float)


def complete_rows(frames: Iterable[pd.DataFrame], fate: str | None) -> NDArray[np.bool_]:
    """Which rows have no gap in any of the frames. Warns of the others' `fate`, or refuses them if there is none."""
    gaps = {name: column.isna() for frame in frames for name, column in frame.items()}
    complete: NDArray[np.bool_] = ~np.any(list(gaps.values()), axis=0)
    if complete.all():
        return complete
    gaps = {name: gap for name, gap in gaps.items() if gap.any()}
    if fate is None:
        name, gap = next(iter(gaps.items()))
        raise InvalidInput(f"column {name!r} is missing at index {gap.idxmax()}; fill it, or pass drop_missing=True")
    causes = ", ".join(f"{name!r} in {gap.sum():,}" for name, gap in gaps.items())
    if not complete.any():
        raise InvalidInput(f"no row is complete; the missing values are {causes}")
    warn(f"{(~complete).sum():,} of {len(complete):,} rows {fate}, for missing values: {causes}", DataWarning)
    return complete
