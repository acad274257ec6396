"""Columns that mean in a formula what it reads as, where plain pandas would fail or find nothing.

Digits are numbers in arithmetic and beside numbers, as in R's client. Dates are sought as dates. What these classes do
not settle is refused by `mismatches.py`.
"""

import operator
import re
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import pandas as pd
from pandas.api.types import infer_dtype, is_datetime64_any_dtype, is_integer_dtype

ARITHMETIC = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow")
COMPARISONS = ("eq", "ne", "lt", "le", "gt", "ge")
YEAR_FIRST = r"\d{4}([-/]\d\d?){2}"


class Codes(pd.Series):
    """Digits with leading zeros. They are text, so they meet other text as they are written."""

    def isin(self, values: Iterable[Any]) -> Any:
        values = list(values)
        return (pd.Series(self) if any(map(_is_text, values)) else numbers_of(self)).isin(values)

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **options: Any) -> Any:  # type: ignore[misc]
        return getattr(ufunc, method)(*(numbers_of(it) if isinstance(it, Codes) else it for it in inputs), **options)

    def __neg__(self) -> Any:  # type: ignore[misc]
        return -numbers_of(self)


class Integers(pd.Series):
    """Plain digits. They are numbers, and so are the digits that they are compared with, as in `county == "36"`."""

    def isin(self, values: Iterable[Any]) -> Any:
        return pd.Series(self).isin(list(map(_as_integer, values)))


class Moments(pd.Series):
    """Dates with times of day. Their `.str` has them as in `2024-01-31 05:06:00`."""

    LAYOUT = "%Y-%m-%d %H:%M:%S"

    def isin(self, values: Iterable[Any]) -> Any:
        return pd.Series(self).isin([as_moment(it, self.dt.tz) if isinstance(it, str) else it for it in values])

    @property
    def str(self) -> Any:  # type: ignore[override]
        places, moments = pd.factorize(self)
        return pd.Series(pd.DatetimeIndex(moments).strftime(self.LAYOUT)[places], self.index, object).str


class Days(Moments):
    LAYOUT = "%Y-%m-%d"


def class_of(column: "pd.Series[Any]") -> Any:
    """The class for a column of the data. New sites get the same, whatever their own cells are."""
    if is_datetime64_any_dtype(column):
        return Days if (column.dt.normalize() == column).all() else Moments
    return Integers if is_integer_dtype(column) else Codes if are_codes(column) else pd.Series


def are_codes(column: Any) -> bool:
    """Whether it is text of digits, some with leading zeros."""
    if not isinstance(column, pd.Series) or column.dtype == "category" or not _is_text(column):
        return False
    texts = column.dropna().unique()
    return all(re.fullmatch(r"-?[0-9]+", it) for it in texts) and any(re.match(r"0\d", it) for it in texts)


def numbers_of(codes: "pd.Series[Any]") -> "pd.Series[Any]":
    places, texts = pd.factorize(codes)
    return pd.Series(pd.to_numeric(np.asarray(texts))[places], codes.index, name=codes.name)


def spelt(numbers: "pd.Series[Any]", width: int) -> "pd.Series[Any]":
    """Numbers as codes, with zeros up to this width."""
    return numbers.map({it: str(it).removesuffix(".0").zfill(width) for it in numbers.unique()}).astype(object)


def as_moment(text: str, zone: Any) -> Any:
    """Text that starts with a year as a moment, on the clock of this zone. Other text stays as it is."""
    return pd.Timestamp(text, tz=zone) if re.match(YEAR_FIRST, text) else text


def _is_text(side: Any) -> bool:
    return isinstance(side, str) or (isinstance(side, pd.Series | np.ndarray) and infer_dtype(side) == "string")


def _as_integer(side: Any) -> Any:
    return int(side) if isinstance(side, str) and re.fullmatch(r"-?[0-9]+", side) else side


def _operation(name: str, *, is_reflected: bool = False) -> Callable[[Any, Any], Any]:
    def operation(own: Any, other: Any) -> Any:
        sides = [other, own] if is_reflected else [own, other]
        if not any(isinstance(it, Codes) for it in sides):
            sides = list(map(_as_integer, sides))
        elif not all(map(_is_text, sides)) or name not in ("add", *COMPARISONS):
            sides = [numbers_of(it) if isinstance(it, Codes) else it for it in sides]
        return getattr(operator, name)(*(pd.Series(it) if isinstance(it, pd.Series) else it for it in sides))

    return operation


for _name in ARITHMETIC:
    setattr(Codes, f"__{_name}__", _operation(_name))
    setattr(Codes, f"__r{_name}__", _operation(_name, is_reflected=True))
for _name in COMPARISONS:
    setattr(Codes, f"__{_name}__", _operation(_name))
    setattr(Integers, f"__{_name}__", _operation(_name))
