"""Finds a step of a formula that holds text against numbers or dates. Python calls them unequal, and does not complain.

The step is worked out again with its text as numbers, or as dates. If that changes the result, it is refused.
"""

import ast
import operator
import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from datetime import date
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
from pandas.api.types import infer_dtype

from .integers import agree, outcome
from .operands import YEAR_FIRST, are_codes, as_moment, numbers_of

TEXT_AND_NUMBERS = (
    "mixes numbers with digits that are text, as a column with leading zeros is; write both as text with all their "
    "zeros, as in `state == '06'`, or both as numbers, as in `month.astype(int) == 6`. A file's cells with a decimal "
    "mark are numbers, so give such codes as text in a frame"
)
TEXT_AND_DATES = (
    "would miss or misread a date that is given as text; write it as in `day == '2024-01-31 12:00'`, on the column's "
    "own clock, or as in `day.isin([np.datetime64('2024-01-31')])`"
)
RESPELT_DATES = "spells dates as in 2024-01-31 05:06:00, and would give another result on their text as it is written"
YEAR_LAST = r"\d\d?[-/. ]\d\d?[-/. ]\d\d"


def notes(frame: pd.DataFrame) -> str:
    """For a refusal of a formula, the types of its columns that its author may not have expected."""
    dates = "; {0!r} holds dates, whose parts are as in `{0}.dt.month`; reading={{'dates': 'none'}} keeps their text"
    codes = "; {0!r} has leading zeros, so it is text: write `{0}.astype(int)`, or say reading={{'padded': 'numbers'}}"
    limits = "; {0!r} has a detection limit: keep such rows, and write a number there, such as 0.7 times a lower limit"

    def note(column: "pd.Series[Any]") -> str:
        if _are_dates(column):
            return dates
        if any(re.match(r" *[<>≤≥].*[^>]$", it) for it in _texts(column)):
            return limits
        return codes if are_codes(column.astype(object)) else ""

    return "".join(note(it).format(name) for name, it in frame.items())


def makes_labels_of_codes(tree: ast.expr, columns: Mapping[Any, Any]) -> bool:
    """Whether an expression gives text, and so a factor, where it would give numbers if its codes were numbers."""
    codes = {name: numbers_of(it) for name, it in columns.items() if are_codes(it)}
    if not codes or ast.unparse(tree).startswith("C("):
        return False
    if (of_text := outcome(tree, columns)) is None or of_text.dtype.kind not in "OU":
        return False
    return (of_numbers := outcome(tree, {**columns, **codes})) is not None and of_numbers.dtype.kind in "if"


def spells_dates(found: Any, function: Callable[..., Any], operands: tuple[Any, ...]) -> bool:
    """Whether a step has made text of dates."""
    is_text = any(True for _ in _texts(found)) or (function is getattr and operands[1] == "str")
    return is_text and any(map(_are_dates, [getattr(function, "__self__", None), *operands]))


def minds_spelling(tree: ast.expr, columns: Mapping[Any, Any], written: Mapping[Any, Any]) -> bool:
    """Whether an expression also works on its dates as they are `written`, and gives another result there."""
    of_dates, of_text = outcome(tree, columns), outcome(tree, {**columns, **written})
    if of_dates is None or of_text is None:
        return False
    # Labels need only make the same groups.
    return not agree(*(pd.factorize(it)[0] if it.dtype.kind in "OU" else it for it in (of_dates, of_text)))


def in_step(found: Any, function: Callable[..., Any], operands: tuple[Any, ...], options: dict[str, Any]) -> str | None:
    """What is wrong with a step that has `found` this, if anything."""
    owner = getattr(function, "__self__", None)
    is_method = isinstance(owner, pd.Series | np.ndarray)
    sides = [owner if is_method else None, *operands, *options.values()]
    is_data = np.isscalar(found) or isinstance(found, pd.Series | np.ndarray)
    # The steps of a lambda are watched by themselves.
    if not is_data or any(map(callable, sides)) or not (texts := {it for side in sides for it in _texts(side)}):
        return None
    # To join text to text, as in `C(state + county)`, mixes nothing.
    if function is operator.add and all(any(True for _ in _texts(it)) for it in operands):
        return None
    # As in `day.astype(str) == '09/03/2024'`.
    if any(re.match(YEAR_FIRST, it) for it in texts) and any(re.match(YEAR_LAST, it) for it in texts):
        return TEXT_AND_DATES
    convert: Callable[[str], Any] = _number
    if dates := [it for it in sides if _are_dates(it)]:
        zone = getattr(getattr(dates[0], "dtype", dates[0]), "tz", None)
        if any(_is_misread(it, dates[0], zone) for it in texts):
            return TEXT_AND_DATES
        convert = partial(as_moment, zone=zone)
    # Labels such as `01` and `1` may be meant to differ.
    elif all(convert(it) == it for it in texts) or any(map(_has_twins, sides)):
        return None
    with suppress(Exception):
        owner, *others = (_converted(it, convert) for it in sides)
        again = getattr(owner, function.__name__) if is_method else function
        retried = again(*others[: len(operands)], **dict(zip(options, others[len(operands) :], strict=True)))
        if not agree(*(np.ravel(_converted(getattr(it, "__wrapped__", it), convert)) for it in (found, retried))):
            return TEXT_AND_DATES if dates else TEXT_AND_NUMBERS
    return None


def _is_misread(text: str, dates: Any, zone: Any) -> bool:
    """pandas takes 09/03/2024 for September. No text equals a `date`, and no time with an offset one without."""
    if re.match(YEAR_FIRST, text):
        is_plain_date = infer_dtype(np.ravel(dates)) == "date"
        return is_plain_date or (zone is None and pd.Timestamp(text).tz is not None)
    return bool(re.match(YEAR_LAST, text))


def _number(text: str) -> Any:
    digits = re.fullmatch(r"-?[0-9]+(\.[0-9]+)?", text)
    return text if not digits else float(text) if digits[1] else int(text)


def _are_dates(side: Any) -> bool:
    if isinstance(side, pd.Series | np.ndarray):
        return infer_dtype(side) in ("datetime64", "datetime", "date")
    return isinstance(side, date | np.datetime64)


def _has_twins(side: Any) -> bool:
    texts = set(_texts(side))
    return isinstance(side, pd.Series) and len(set(map(_number, texts))) < len(texts)


def _texts(side: Any) -> Iterator[str]:
    if isinstance(side, str):
        yield side
    elif isinstance(side, list | tuple | set | dict):
        yield from (it for it in side if isinstance(it, str))
    elif isinstance(side, pd.Series | np.ndarray) and side.dtype.kind in "OU":
        with suppress(TypeError):
            yield from (it for it in pd.unique(np.ravel(side)) if isinstance(it, str))


def _converted(side: Any, convert: Callable[[str], Any]) -> Any:
    """The same, with its text converted."""
    if isinstance(side, str):
        return convert(side)
    if isinstance(side, dict):
        return {_converted(key, convert): _converted(it, convert) for key, it in side.items()}
    if isinstance(side, list | tuple | set):
        return type(side)(_converted(it, convert) for it in side)
    if not (known := {it: convert(it) for it in _texts(side)}):
        return side
    places, different = pd.factorize(np.ravel(side), use_na_sentinel=False)
    cells = pd.Series([known.get(it, it) for it in different]).take(places)
    cells.index = getattr(side, "index", cells.index)
    return cells if isinstance(side, pd.Series) else cells.to_numpy().reshape(side.shape)
