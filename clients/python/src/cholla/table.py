"""Checks on the columns of a table."""

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from .errors import DataWarning, InvalidInput, warn


def require(frame: pd.DataFrame, names: Iterable[str], cause: str | None) -> pd.DataFrame:
    """These columns, each once. The `cause` is why one may be lacking."""
    names = list(dict.fromkeys(names))
    for name in names:
        if name not in frame:
            raise InvalidInput(f"there is no column {name!r}; " + (cause or f"the columns are {list(frame.columns)}"))
        if list(frame.columns).count(name) > 1:
            raise InvalidInput(f"two columns are named {name!r}; rename or remove one")
    return frame[names]


def numeric(frame: pd.DataFrame) -> pd.DataFrame:
    """The same columns, as finite floats."""
    for name, column in frame.items():
        if not pd.api.types.is_numeric_dtype(column):
            raise InvalidInput(f"column {name!r} is not numeric; `pandas.to_numeric` finds the cell that is not")
        if len(bad := frame.index[~np.isfinite(column.to_numpy(dtype=float, na_value=np.nan))]):
            raise InvalidInput(f"{name!r} is infinite or undefined at index {bad[0]}; correct or drop such rows")
    return frame.astype(float)


@contextmanager
def naming_rows(is_counted: bool) -> Iterator[None]:
    """If an index merely counts the rows of a file, then refusals name the row, from 1 below the header."""
    try:
        yield
    except InvalidInput as error:
        if is_counted:
            error.args = (re.sub(r"at index (\d+)", lambda it: f"in row {int(it[1]) + 1}", str(error), count=1),)
        raise


def floats(array: ArrayLike) -> NDArray[np.float64]:
    """With NaN in any cells that are masked."""
    return np.asarray(np.ma.asarray(array, dtype=float).filled(np.nan))


def by_row(labels: Any, index: "pd.Index[Any]", is_users: bool, dropped: int = 0) -> "pd.Series[Any]":
    """Labels or weights, with gaps where they are masked. A series that has every row of the index is put in its order.

    The index `is_users` if it came with a table of pandas. Otherwise it merely counts the rows of an array or a file.
    It lacks the rows that were `dropped`, which the series may have.
    """
    if not isinstance(labels, pd.Series):
        return _flat(labels)
    in_order = labels.reset_index(drop=True)
    if labels.index.nlevels != index.nlevels:
        labels, index = labels.set_axis(labels.index.to_flat_index().astype(object)), index.to_flat_index().astype(object)
    if index.nlevels > 1 and set(labels.index.names) == set(index.names) and len(set(index.names)) == index.nlevels:
        labels = labels.reorder_levels([labels.index.names.index(name) for name in index.names])
    has_every_row = labels.index.is_unique and index.is_unique and index.isin(labels.index).all()
    if not has_every_row:
        if is_users and _is_in_another_order(labels.index, index, dropped):
            raise InvalidInput(
                "the series of labels or weights has some of the table's index, but cannot be matched by it, as that repeats or "
                "lacks rows; give both one unique index, or give its `.to_numpy()` to go by position"
            )
        return in_order
    aligned, counted = labels.loc[index].reset_index(drop=True), pd.RangeIndex(len(labels))
    # An index that merely counts may or may not mean the same rows as the other.
    has_places = index.nlevels == 1 and index.is_monotonic_increasing and index.isin(pd.RangeIndex(len(index) + dropped)).all()
    is_doubtful = labels.index.equals(counted) or (has_places and not is_users)
    if has_places and len(labels) == len(index) + dropped:
        in_order = in_order.loc[index].reset_index(drop=True)
    if is_doubtful and len(labels) - len(index) in (0, dropped) and not aligned.equals(in_order):
        raise InvalidInput(
            "the series of labels or weights has its index in another order than the sites; give `.to_numpy()` of it "
            "to go by position, or put it in the sites' order with `.loc` first"
        )
    return pd.Series(aligned)


def _is_in_another_order(own: "pd.Index[Any]", index: "pd.Index[Any]", dropped: int) -> bool:
    """Whether a series that is long enough to go by position has its `own` index, by which its rows are not the table's."""
    if own.equals(pd.RangeIndex(len(own))) or own.equals(index) or len(own) - len(index) not in (0, dropped):
        return False
    rest = iter(own)
    return bool(index.isin(own).any()) and not all(it in rest for it in index)


def check_digits(labels: "pd.Series[Any]") -> None:
    """Refuses labels that a double may have merged."""
    if labels.dtype.kind == "f" and len(long := labels[labels.abs().between(2**53, np.inf, inclusive="left")]):
        raise InvalidInput(f"{long.iloc[0]} has lost digits that may tell it from other labels; give them as text")


def _flat(labels: Any) -> "pd.Series[Any]":
    """An array or a list. Beside a gap, long integers would become doubles and merge."""
    is_masked = np.ma.isMaskedArray(labels)
    flat = pd.Series(np.ma.ravel(labels) if is_masked else np.ravel(labels))
    if flat.dtype.kind == "f" and (flat.abs() >= 2**53).any():
        return pd.Series(np.ravel(np.asarray(labels.data if is_masked else labels, object))).mask(flat.isna())
    return flat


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
