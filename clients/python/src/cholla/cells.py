"""What a column's cells mean. The data decides it, by the rules of docs/data.md, and new sites are read alike."""

import re
from collections.abc import Callable, Set
from decimal import Decimal
from enum import Enum, auto
from numbers import Real
from typing import Any, TypeAlias
from uuid import UUID

import numpy as np
import pandas as pd
from pandas.api.types import (
    infer_dtype,
    is_bool_dtype,
    is_datetime64_any_dtype,
    is_float_dtype,
    is_integer_dtype,
    is_numeric_dtype,
    is_timedelta64_dtype,
)

from .errors import InvalidInput

Column: TypeAlias = "pd.Series[Any]"

NUMBER = r"(?i)[+-]?(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:e[+-]?[0-9]+)?|inf|infinity)"
MOMENT = r"[0-9]{4}-[0-9]{2}-[0-9]{2}(?:[ T][0-9]{2}:[0-9]{2}:[0-9]{2}(?:\.[0-9]+)?)? ?(?:Z|\+00:00)?"
# Measurements are written like `1.5`, `1,5` or `15%`, and labels seldom.
AMOUNT = r"[+-]?(?:[0-9]*\.[0-9]*|[0-9.]*,[0-9.,]*|[0-9.,]* *%)"
WHOLE = r"0|-?[1-9][0-9]{0,14}"
NUMBER_GAPS = ["", "na", "n/a", "null", "none", "nan", "+nan", "-nan"]
# `none` and `null` may well be labels.
LABEL_GAPS = ["", "NA", "NaN"]
# Text that has words among more different numbers than this is taken for numbers with a mistake.
FEW_NUMBERS = 10
NOT_A_NUMBER = "is not a number; write it like 1.5 or -2e-3"
NOT_A_DATE = "is not a date; write every time as a number, or as in 2021-03-04 05:06:07 and in UTC"
DECLARE = ", or make the column a factor with C() in a formula"


class Use(Enum):
    """What a model does with a column."""

    NUMBER = auto()
    TIME = auto()
    """It holds numbers, or else dates."""
    TERM = auto()
    """It is a term of the mean by itself: a factor if it holds text."""
    OPERAND = auto()
    """It is part of an expression."""
    FACTOR = auto()
    NAMED_LEVELS = auto()
    """It is a factor, and the formula may name its levels as numbers."""
    REPLICATE = auto()


LABELS = {Use.FACTOR, Use.NAMED_LEVELS, Use.REPLICATE}


def of_data(column: Column, uses: Set[Use], is_raw: bool) -> Column:
    """A column of the data as numbers or labels. It `is_raw` if it is a CSV file's, which does not say which."""
    column = _plain(column)
    if not _is_text(column):
        if Use.TERM in uses and is_timedelta64_dtype(column):
            _refuse(column, column.notna(), "is a duration; divide it by a unit" + DECLARE)
        return _exact(column) if uses & LABELS else column
    text = Text(column)
    if Use.TIME in uses and not text.is_number.any():
        return text.moments()
    if uses & {Use.NUMBER, Use.TIME} and (is_raw or not text.is_word.all()):
        return text.numbers(uses)
    if Use.TERM in uses and not (is_raw and text.is_number.any()):
        if column[text.is_number].nunique() > FEW_NUMBERS:
            _refuse(column, ~text.is_number & column.notna(), NOT_A_NUMBER + DECLARE)
        is_new_amount = column.str.fullmatch(AMOUNT, na=False) & ~column.duplicated()
        reason = "and many like it are text; make them numbers such as 1.5" + DECLARE
        _refuse(column, is_new_amount.astype(int).cumsum() > FEW_NUMBERS, reason)
    if not is_raw:
        return _distinct(column) if uses - {Use.OPERAND} else column
    if uses & {Use.TERM, Use.OPERAND} and text.is_number.any():
        numbers = text.numbers(uses, DECLARE)
        return _integers(numbers, int) if Use.OPERAND in uses and column[text.is_number].str.fullmatch(WHOLE).all() else numbers
    if Use.OPERAND in uses and text.is_truth():
        return text.truth()
    is_numbered = bool(text.is_number.any() and not text.is_word.any())
    labels = _distinct(text.labels(Use.REPLICATE in uses and is_numbered))
    if _are_whole(labels):
        return _whole(labels)
    if Use.NAMED_LEVELS in uses and (text.is_number | labels.isna()).all():
        numbers = text.numbers(set())
        if numbers.nunique() == labels.nunique() and abs(numbers).max() < 2**53:
            return numbers
    if Use.FACTOR in uses:
        return labels.astype(pd.CategoricalDtype(sorted(labels.dropna().unique(), key=_by_size)))
    return labels


def of_new_sites(column: Column, data: Column, uses: Set[Use], is_raw: bool) -> Column:
    """A column of new sites, with numbers where the `data` has numbers. Its labels are still to be `matched`."""
    column, wants_numbers = _plain(column), is_numeric_dtype(data) and bool(uses - LABELS)
    if wants_numbers and isinstance(column.dtype, pd.CategoricalDtype):
        column = _plain(column.astype(object))
    if not _is_text(column):
        if wants_numbers and uses & {Use.TERM, Use.OPERAND} and not is_numeric_dtype(column):
            _refuse(column, column.notna(), NOT_A_NUMBER)
        return _in_zone(column, data)
    text = Text(column)
    if wants_numbers:
        return text.truth() if is_bool_dtype(data) and text.is_truth() else text.numbers(set())
    if is_datetime64_any_dtype(data):
        return _in_zone(text.moments().dt.tz_localize(data.dt.tz and "UTC"), data)
    if not is_raw:
        return column
    labels = text.labels(Use.REPLICATE in uses and all(_number(label) is not None for label in data.unique()))
    return _whole(labels) if is_numeric_dtype(data) and _are_whole(labels) else labels


def _in_zone(column: Column, data: Column) -> Column:
    """Moments in the data's time zone, in which a formula may take their hour or their month."""
    have_zones = all(isinstance(it.dtype, pd.DatetimeTZDtype) for it in (column, data))
    return column.dt.tz_convert(data.dt.tz) if have_zones else column


def matched(column: Column, data: Column, uses: Set[Use]) -> Column:
    """A complete column of new sites, in which each label has become the `data`'s own, of the data's type."""
    is_factor = bool(uses & LABELS) or (Use.TERM in uses and not is_numeric_dtype(data))
    if not is_factor and not (_is_text(data) or isinstance(data.dtype, pd.CategoricalDtype)):
        return _like(column, data)
    levels = data.drop_duplicates()
    (codes, labels), find = pd.factorize(_exact(column)), _finder(levels.tolist())
    places = np.array([find(label) for label in labels.tolist()], int)[codes]
    if (places >= 0).all():
        return levels.iloc[places].set_axis(column.index)
    if not is_factor and _is_text(column) and _is_text(data):
        return _distinct(column)
    label, where = column[places < 0].tolist()[0], f"at index {column.index[places < 0][0]}"
    if Use.REPLICATE in uses:
        raise InvalidInput(f"{where}: the data has no replicate {label!r} in {data.name!r}")
    raise InvalidInput(f"{where}: {label!r} is not among the levels of {data.name!r} in the data, {list(levels)[:101]}")


def numbered(column: Column, data: Column) -> Column:
    """The place of each label among the `data`'s. One that the data lacks gets a number after those."""
    levels = data.drop_duplicates().tolist()
    (codes, labels), find = pd.factorize(_exact(column)), _finder(levels)
    places = np.array([find(label) for label in labels.tolist()], int)
    return pd.Series(np.where(places < 0, len(levels) + np.arange(len(places)), places)[codes], column.index)


def _like(column: Column, data: Column) -> Column:
    """An expression may spell its numbers, and `7` is spelt otherwise than `7.0`."""
    if is_float_dtype(data) and is_integer_dtype(column):
        return column.astype(float)
    is_whole = is_integer_dtype(data) and is_float_dtype(column) and ((column == column.round()) & (abs(column) < 2**53)).all()
    return column.astype(np.int64) if is_whole else column


def _finder(levels: list[Any]) -> Callable[[Any], int]:
    """Gives a label's place among the levels, or -1. Text is compared with text as text, and with numbers by value."""
    by_value = {level: place for place, level in enumerate(levels)}
    by_key = {_key(str(level)): place for place, level in enumerate(levels)}
    by_number: dict[Any, int] = {}
    for place, level in enumerate(levels):
        if isinstance(level, str) and (number := _number(level)) is not None:
            by_number[number] = -1 if number in by_number else place

    def find(label: Any) -> int:
        if isinstance(label, str):
            return by_key.get(_key(label), by_value.get(_number(label), -1))
        return by_value.get(label, by_number.get(label, by_key.get(_key(str(label)), -1)))

    return find


class Text:
    """A column of text, and which of its cells are numbers or words. The others are gaps, if they are among numbers."""

    def __init__(self, column: Column) -> None:
        self.column = column
        self.is_number = column.str.fullmatch(NUMBER, na=False)
        self.is_word = ~(self.is_number | column.isna() | column.str.lower().isin(NUMBER_GAPS))

    def numbers(self, uses: Set[Use], advice: str = "") -> Column:
        _refuse(self.column, self.is_word, NOT_A_NUMBER + advice)
        cells = self.column.where(self.is_number)
        numbers = pd.Series(cells.to_numpy(object, na_value=np.nan).astype(float), cells.index, name=cells.name)
        if uses & LABELS:
            is_merged = numbers.duplicated() & ~cells.duplicated()
            _refuse(cells, is_merged, "is the same number as another label; keep the labels in a column of their own")
        return numbers

    def moments(self) -> Column:
        cells = self.column.where(self.column.str.fullmatch(MOMENT, na=False)).str.replace(r" ?(Z|\+00:00)$", "", regex=True)
        moments = pd.to_datetime(cells, format="ISO8601", errors="coerce")
        _refuse(self.column, (self.is_number | self.is_word) & moments.isna(), NOT_A_DATE)
        return moments

    def labels(self, has_number_gaps: bool) -> Column:
        return self.column.where(self.is_number | self.is_word if has_number_gaps else ~self.column.isin(LABEL_GAPS))

    def is_truth(self) -> bool:
        return bool(self.column[self.is_word | self.is_number].str.lower().isin(["true", "false"]).all())

    def truth(self) -> Column:
        return (self.column.str.lower() == "true").astype("boolean").where(self.is_word)


def _plain(column: Column) -> Column:
    """Python's objects as numbers if they all are numbers, and as text if any is text."""
    # pandas' own kinds of floats have both a gap and a NaN.
    if is_float_dtype(column) and not isinstance(column.dtype, np.dtype):
        return pd.Series(column.to_numpy(float, na_value=np.nan), column.index, name=column.name)
    if isinstance(column.dtype, pd.ArrowDtype):
        if column.dtype.kind in "iu":
            return column.astype("UInt64" if column.dtype.kind == "u" else "Int64")
        column = column.astype(object).where(column.notna(), None).infer_objects()
    if isinstance(column.dtype, pd.CategoricalDtype) and infer_dtype(column.cat.categories) == "bytes":
        return column.cat.rename_categories(_as_text)
    if column.dtype != object:
        return column
    cells = column.dropna()
    match infer_dtype(cells):
        case "string" | "empty":
            return column
        case "boolean":
            return column.astype("boolean")
        case "date" | "datetime":
            return pd.to_datetime(column, utc=any(getattr(cell, "tzinfo", None) for cell in cells))
    if not all(isinstance(cell, Real | Decimal) for cell in cells):
        is_text = any(isinstance(cell, str | bytes | UUID) for cell in cells)
        return column.map(_as_text, na_action="ignore") if is_text else column
    if all(abs(cell) < (2**53 if isinstance(cell, float) else 2**63) and cell == int(cell) for cell in cells):
        return _integers(column, int)
    # Decimals with more digits than a double has can only be labels.
    numbers = column.where(column.notna(), np.nan).astype(float)
    are_merged = numbers.nunique() < cells.nunique() and abs(numbers).max() >= 2**53
    return column.map(str, na_action="ignore") if are_merged else numbers


def _as_text(cell: Any) -> str:
    if not isinstance(cell, bytes):
        return str(cell)
    text = cell.decode(errors="replace")
    return text if text.isprintable() and "\ufffd" not in text else f"0x{cell.hex()}"


def _is_text(column: Column) -> bool:
    return not isinstance(column.dtype, pd.CategoricalDtype) and infer_dtype(column) == "string"


def _key(label: str) -> str:
    """A label is its text. But programs write `7` as `7.0`, and `TRUE` as `True`, so those have one key."""
    if whole := re.fullmatch(r"(-?[0-9]+)\.0*", label):
        return whole[1]
    return label.lower() if label.lower() in ("true", "false") else label


def _number(label: Any) -> Any:
    """What a label is worth, with every digit if it is whole. Nothing for a word."""
    if not isinstance(label, str):
        return label
    if re.fullmatch(r"-?[0-9]{1,100}", _key(label)):
        return int(_key(label))
    return float(label) if re.fullmatch(NUMBER, label) else None


def _by_size(label: str) -> tuple[float, str]:
    number = _number(label)
    return np.inf if number is None else number, label


def _are_whole(labels: Column) -> bool:
    """Whether they are whole numbers, written in the one usual way."""
    return all(re.fullmatch(WHOLE, _key(label)) for label in labels.dropna().unique())


def _whole(labels: Column) -> Column:
    return _integers(labels, lambda label: int(_key(label)))


def _integers(column: Column, convert: Callable[[Any], int]) -> Column:
    codes, cells = pd.factorize(column)
    integers = pd.array([convert(cell) for cell in cells], "Int64").take(codes, allow_fill=True)
    return pd.Series(integers, column.index, "Int64" if (codes < 0).any() else "int64", column.name)


def _exact(labels: Column) -> Column:
    if is_float_dtype(labels.cat.categories if isinstance(labels.dtype, pd.CategoricalDtype) else labels):
        is_rounded = abs(labels.astype(float)) >= 2**53
        _refuse(labels, is_rounded, "has lost digits that may tell it from other labels; give them as text")
    return labels


def _distinct(labels: Column) -> Column:
    """The same labels, unless it cannot be told which of them differ."""
    first = labels.dropna().drop_duplicates()
    garbled = [label for label in first if "\ufffd" in label]
    _refuse(labels, labels.isin(garbled), "is not in UTF-8; save the file in that encoding")
    again = first[first.map(_key).duplicated().to_numpy()]
    _refuse(labels, labels.isin(again), "is also written otherwise, as one label or two; write them alike, or rename one")
    return labels


def _refuse(column: Column, is_wrong: Column, reason: str) -> None:
    """Names the first wrong cell, if there is one. Rows count from 1 below the header."""
    if len(rows := np.flatnonzero(is_wrong.to_numpy(bool, na_value=False))):
        raise InvalidInput(f"row {rows[0] + 1}, column {column.name!r}: {column.iloc[rows[:1]].tolist()[0]!r} {reason}")
