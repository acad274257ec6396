"""Finds a step of a formula that holds text against numbers or dates. Python calls them unequal, and does not complain.

The step is worked out again with its text as numbers, or as dates. If that changes the result, it is refused.
"""

import ast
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

TEXT_AND_NUMBERS = (
    "mixes numbers with digits that are text, as a column with leading zeros is; write both as text with all their "
    "zeros, as in `state == '06'`, or both as numbers, as in `month.astype(int) == 6`"
)
TEXT_AND_DATES = (
    "would miss or misread a date that is given as text; write it as in `day == '2024-01-31 12:00'`, on the column's "
    "own clock, or as in `day.isin([np.datetime64('2024-01-31')])`"
)
DIGITS = r"-?[0-9]+"
YEAR_FIRST = r"\d{4}([-/]\d\d?){2}"
YEAR_LAST = r"\d\d?[-/. ]\d\d?[-/. ]\d\d"


def notes(frame: pd.DataFrame) -> str:
    """For a refusal of a formula, the types of its columns that its author may not have expected."""
    dates = "; {0!r} holds dates, whose parts are as in `{0}.dt.month`; reading={{'dates': 'none'}} keeps their text"
    codes = "; {0!r} has leading zeros, so it is text: write `{0}.astype(int)`, or say reading={{'padded': 'numbers'}}"
    odd = ((name, it) for name, it in frame.items() if _are_dates(it) or _are_codes(it))
    return "".join((dates if _are_dates(it) else codes).format(name) for name, it in odd)


def makes_labels_of_codes(tree: ast.expr, columns: Mapping[Any, Any]) -> bool:
    """Whether an expression gives text, and so a factor, where it would give numbers if its codes were numbers."""
    codes = {name: _converted(it, _number) for name, it in columns.items() if _are_codes(it)}
    if not codes or ast.unparse(tree).startswith("C("):
        return False
    of_text, of_numbers = outcome(tree, columns), outcome(tree, {**columns, **codes})
    if of_text is None or of_numbers is None:
        return False
    return of_text.dtype.kind in "OU" and of_numbers.dtype.kind in "if"


def in_step(found: Any, function: Callable[..., Any], operands: tuple[Any, ...], options: dict[str, Any]) -> str | None:
    """What is wrong with a step that has `found` this, if anything."""
    owner = getattr(function, "__self__", None)
    is_method = isinstance(owner, pd.Series | np.ndarray)
    # The steps of a lambda are watched by themselves.
    sides = [owner if is_method else None, *operands, *options.values()]
    is_data = np.isscalar(found) or isinstance(found, pd.Series | np.ndarray)
    if not is_data or any(map(callable, sides)) or not (texts := {it for side in sides for it in _texts(side)}):
        return None
    # As in `day.astype(str) == '09/03/2024'`.
    if any(re.match(YEAR_FIRST, it) for it in texts) and any(re.match(YEAR_LAST, it) for it in texts):
        return TEXT_AND_DATES
    convert: Callable[[str], Any] = _number
    if dates := [it for it in sides if _are_dates(it)]:
        zone = getattr(getattr(dates[0], "dtype", dates[0]), "tz", None)
        if any(_is_misread(it, dates[0], zone) for it in texts):
            return TEXT_AND_DATES
        convert = partial(_moment, zone=zone)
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


def _moment(text: str, zone: Any) -> Any:
    return pd.Timestamp(text, tz=zone) if re.match(YEAR_FIRST, text) else text


def _number(text: str) -> Any:
    return int(text) if re.fullmatch(DIGITS, text) else text


def _are_dates(side: Any) -> bool:
    if isinstance(side, pd.Series | np.ndarray):
        return infer_dtype(side) in ("datetime64", "datetime", "date")
    return isinstance(side, date | np.datetime64)


def _are_codes(column: Any) -> bool:
    texts = list(_texts(column))
    return all(re.fullmatch(DIGITS, it) for it in texts) and any(re.match(r"0\d", it) for it in texts)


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
    cells = pd.Series([known.get(it, it) for it in np.ravel(side)], getattr(side, "index", None))
    return cells if isinstance(side, pd.Series) else cells.to_numpy().reshape(side.shape)
