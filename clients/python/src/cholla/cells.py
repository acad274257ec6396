"""Columns as the types of pandas. The cluster decides what their cells mean, by the rules of docs/data.md."""

import re
import sys
from collections.abc import Mapping, Sequence, Set
from dataclasses import replace
from decimal import Decimal
from enum import Enum
from numbers import Real
from typing import Any, TypeAlias
from uuid import UUID

import numpy as np
import pandas as pd
from pandas.api.types import (
    infer_dtype,
    is_bool_dtype,
    is_datetime64_any_dtype,
    is_datetime64_dtype,
    is_float_dtype,
    is_integer_dtype,
    is_numeric_dtype,
    is_timedelta64_dtype,
)

from . import clocks
from .errors import InvalidInput
from .reader import Reader, as_text
from .sources import Source

Column: TypeAlias = "pd.Series[Any]"

NOT_A_NUMBER = "is not a number; write it like 1.5 or -2e-3"
OTHER_ZEROS = 'write them alike, or give the model reading={"padded": "numbers"}'


class Use(Enum):
    """What a model does with a column."""

    NUMBER = "number"
    NOISE = "noise"
    COORDINATE = "coordinate"
    TIME = "time"
    """It holds numbers, or else dates."""
    TERM = "term"
    """It is a term of the mean by itself: a factor if it holds text."""
    OPERAND = "operand"
    """It is part of an expression."""
    FACTOR = "factor"
    NAMED_LEVELS = "levels"
    """It is a factor, and the formula may name its levels as numbers."""
    REPLICATE = "replicate"
    OCCASION = "occasion"
    """Its moments are labels."""
    VERBATIM = "verbatim"
    """Its cells are taken as they are written."""
    EVIDENT = "evident"
    """It is not known yet."""


NUMBERS = {Use.NUMBER, Use.NOISE, Use.COORDINATE, Use.TIME}
LABELS = {Use.FACTOR, Use.NAMED_LEVELS, Use.REPLICATE}


def of_data(source: Source, uses: Sequence[tuple[str, Set[Use]]], typed: Set[str] = frozenset(), **request: Any) -> list[Column]:
    """Columns of the data, as numbers, moments or labels. The cells of the `typed` ones decide their type."""
    columns, wanted = [], [{"name": name, "uses": use, "typed": name in typed} for name, use in uses]
    for (_, use), (column, found) in zip(uses, _read(source, wanted, request), strict=True):
        if Use.TERM in use and is_timedelta64_dtype(column):
            _refuse(column, "is a duration; divide it by a unit, or make the column a factor with C() in a formula")
        if Use.OPERAND in use:
            clocks.check_has_one(column)
            # So that they can be compared with a time that names its offset.
            if found.get("zoned") and Use.TIME not in use and is_datetime64_dtype(column):
                column = column.dt.tz_localize("UTC")
        if Use.OPERAND in use and found.get("long") and source.file:
            column = _with_all_digits(column, _read(source, [{"name": column.name, "uses": {Use.VERBATIM}}], {})[0][1])
        if use & {Use.OPERAND, Use.EVIDENT} and found.get("whole") and found["storage"] in ("untyped", "exact") and is_float_dtype(column):
            column = _integers(column)
        if found.get("storage") == "untyped":
            are_codes = found["padded"] and "padded" not in source.reader.options
            notation = None if are_codes and use & {Use.OPERAND, Use.NAMED_LEVELS} else found["spelt_as"]
            if notation == "integers" or (Use.OPERAND in use and notation == "truths") or (Use.NAMED_LEVELS in use and notation == "numbers"):
                column = _values(column, found)
            elif Use.FACTOR in use and Use.OPERAND not in use and found["holds"] == "labels":
                column = column.astype(pd.CategoricalDtype(found["spellings"]))
        if found.get("declared") in ("categories", "ordered") and found["holds"] == "labels":
            column = _categories(column, found, use)
        columns.append(column)
    return columns


def as_written(source: Source, names: Sequence[str], rows: Any) -> dict[str, Column]:
    """The text of these `rows`, for each of the named columns that holds text."""
    names = [it for it in names if source.declared.get(it) != "moments" and (source.file or _is_text(source.frame[it]))]
    found = _read(source, [{"name": name, "uses": {Use.VERBATIM}} for name in names], {})
    return {name: it.iloc[rows].astype(object).reset_index(drop=True) for name, (it, _) in zip(names, found, strict=True)}


def of_new_sites(source: Source, data: pd.DataFrame, uses: Mapping[str, Set[Use]], axes: Sequence[str]) -> list[Column]:
    """Columns of new sites, with numbers where the `data` has numbers. Their labels are still to be `matched`."""

    def wanted(name: str, use: Set[Use]) -> dict[str, Any]:
        if Use.TIME in use or is_datetime64_any_dtype(data[name]):
            return {"name": name, "uses": {Use.TIME}, "dated": is_datetime64_any_dtype(data[name])}
        if is_numeric_dtype(data[name]) and use - LABELS:
            return {"name": name, "uses": {Use.REPLICATE if is_bool_dtype(data[name]) else Use.NUMBER}}
        return {"name": name, "uses": use & {Use.REPLICATE} or {Use.FACTOR}, "is_operand": use == {Use.OPERAND}}

    columns, asked = [], [wanted(*it) for it in uses.items()]
    if asked and source.file:
        # The coordinates may tell the file's decimal mark.
        asked += [{"name": name, "uses": {Use.COORDINATE}, "is_again": True} for name in axes if name in source.frame]
    for (name, use), (column, found) in zip(uses.items(), _read(source, asked, {"of_new_sites": True}), strict=False):
        wants_numbers = is_numeric_dtype(data[name]) and bool(use - LABELS)
        if is_integer_dtype(data[name]) and found.get("long") and source.file:
            column = _with_all_digits(column, _read(source, [{"name": name, "uses": {Use.VERBATIM}}], {"of_new_sites": True})[0][1])
        if _is_text(column) and found.get("spelt_as") and (wants_numbers or (is_numeric_dtype(data[name]) and found["spelt_as"] == "integers")):
            column = _values(column, found)
        elif wants_numbers and isinstance(column.dtype, pd.CategoricalDtype):
            column = _plain(column.astype(object))
        if Use.OPERAND in use and infer_dtype(column) == infer_dtype(data[name]) == "string":
            _refuse_other_spelling(column, data[name])
        if wants_numbers and use & {Use.TERM, Use.OPERAND} and not is_numeric_dtype(column):
            _refuse(column, NOT_A_NUMBER)
        # A formula may take the hour or the month of a moment, and does so in the data's time zone.
        zone, were_text = getattr(data[name].dtype, "tz", None), found.get("holds") == "moments"
        if zone and (were_text or source.is_file) and is_datetime64_dtype(column):
            column = clocks.read_on(zone, column, found)
        # Beside labels of text, a moment keeps its offset. Without one, it would be read on their clock.
        if (zone or were_text) and isinstance(column.dtype, pd.DatetimeTZDtype) and is_datetime64_any_dtype(data[name]):
            column = column.dt.tz_convert(zone)
        columns.append(column)
    return columns


def _refuse_other_spelling(column: Column, data: Column) -> None:
    """Dates that a formula has as text are ranked by their letters, so those of new sites must be written alike."""
    known = data.drop_duplicates()
    if known.str.match(r"\d{4}[-/]\d+[-/]\d").all():
        own, new = (it.str.replace(r"\d", "0", regex=True) for it in (known, column))
        reason = f"is among dates that the formula has as text; write them alike, as in {known.iloc[0]}"
        _refuse(column.mask(new.isin(own)), reason)


def matched(column: Column, data: Column, uses: Set[Use], reader: Reader, *, is_open: bool) -> Column:
    """A complete column of new sites, in which each label has become the `data`'s own. If it `is_open`, it may have others."""
    is_factor = bool(uses & LABELS) or (Use.TERM in uses and not is_numeric_dtype(data))
    if not is_factor and not (_is_text(data) or isinstance(data.dtype, pd.CategoricalDtype)):
        return _like(column, data)
    levels, (codes, labels) = data.drop_duplicates(), pd.factorize(column)
    places = np.array(reader.places(labels.tolist(), levels.tolist(), may_be_new=is_open or not is_factor), int)[codes]
    if (places >= 0).all():
        return levels.iloc[places].set_axis(column.index)
    if is_open or (not is_factor and infer_dtype(column) == infer_dtype(data) == "string"):
        return column.astype(object).where(places < 0, levels.to_numpy(object)[places])
    label, where = column[places < 0].tolist()[0], f"at index {column.index[places < 0][0]}"
    if Use.REPLICATE in uses and data.name != "pollutant":
        raise InvalidInput(f"{where}: the data has no replicate {label!r} in {data.name!r}")
    has_lost_zeros = not is_factor and is_numeric_dtype(column) and any(str(it).startswith("0") for it in levels)
    advice = f"; those have leading zeros, so they are text: {OTHER_ZEROS}" if has_lost_zeros else ""
    raise InvalidInput(f"{where}: {label!r} is not among the levels of {data.name!r} in the data, {list(levels)[:101]}{advice}")


def labels_of(source: Source, name: str, spelling: str, **request: Any) -> Column:
    """A column as labels, under this option for their `spelling`. Its gaps have been judged already."""
    reader = replace(source.reader, options={**source.reader.options, "spelling": spelling, "missing": ["none"]})
    return _read(replace(source, reader=reader), [{"name": name, "uses": {Use.FACTOR}}], request)[0][0]


def numbered(column: Column, data: Column) -> Column:
    """The place of each label among the `data`'s. One that the data lacks gets a number after those."""
    levels, (codes, labels) = data.drop_duplicates().to_numpy(object), pd.factorize(column, use_na_sentinel=False)
    return pd.Series(pd.factorize(np.append(levels, labels.to_numpy(object)))[0][len(levels) :][codes], column.index)


def _like(column: Column, data: Column) -> Column:
    """An expression may spell its numbers, and `7` is spelt otherwise than `7.0`."""
    if is_float_dtype(data) and is_integer_dtype(column):
        return column.astype(float)
    is_whole = is_integer_dtype(data) and is_float_dtype(column) and ((column == column.round()) & (abs(column) < 2**53)).all()
    return column.astype(np.int64) if is_whole else column


def _read(source: Source, wanted: list[dict[str, Any]], request: Mapping[str, Any]) -> list[tuple[Column, Any]]:
    """Each wanted column with what the cluster has found of it, which is nothing if its type leaves nothing open."""
    natives: list[Any] = []
    asked: dict[int, Any] = {}
    sent: dict[Any, tuple[dict[str, Any], Any]] = {}
    for place, it in enumerate(wanted):
        name, uses = it["name"], it["uses"]
        # The date and the time of day may be two columns.
        names = str(name).split(",", 1) if Use.TIME in uses and name not in source.frame else [name]
        parts = [_plain(column, bool(uses & NUMBERS)) for _, column in source.columns(names).items()]
        natives.append(None if source.file or len(parts) > 1 else parts[0])
        if not source.file:
            is_computed_with = it.get("is_operand", uses == {Use.OPERAND}) and not source.is_file
            is_number = is_float_dtype(parts[0]) or is_integer_dtype(parts[0])
            has_labels = _is_text(parts[0]) or (isinstance(parts[0].dtype, pd.CategoricalDtype) and is_numeric_dtype(parts[0].cat.categories))
            if is_computed_with and it.get("typed") and infer_dtype(parts[0]) == "string":
                # A frame's text that a formula computes with stays as it is, unless it holds dates.
                uses = {Use.VERBATIM}
            elif len(parts) == 1 and not is_number and (is_computed_with or not has_labels):
                continue
            if isinstance(parts[0].dtype, pd.CategoricalDtype) and uses & {Use.TERM, Use.OPERAND}:
                uses = {Use.FACTOR}
            elif is_integer_dtype(parts[0]):
                uses = uses - LABELS or uses
            sent |= {part.name: _sent(part, not uses - LABELS, part.name in source.raw) for part in parts if part.name not in sent}
        elif source.declared.get(name) == "moments" and not uses & NUMBERS:
            uses = {Use.TIME} if uses == {Use.OPERAND} else {Use.TIME, Use.OCCASION}
        elif source.declared.get(name) == "ordered" and Use.OPERAND in uses:
            uses = {Use.FACTOR}
        asked[place] = dict(zip(("name", "clock"), map(as_text, names), strict=False), uses=[use.value for use in uses], dated=it.get("dated"))
        if it.get("typed") and Use.OCCASION not in uses and (source.file or infer_dtype(parts[0]) == "string"):
            asked[place]["typed"] = True
    question: dict[str, Any] = {"read": {"columns": list(asked.values()), **request}}
    if source.file and asked:
        answer = source.reader.ask(question | source.file.question, *source.file.contents)
        answers = answer["columns"]
        # A file may be asked several times, and this is said once.
        if answer.get("passed_over") and any(Use.COORDINATE in it["uses"] and "is_again" not in it for it in wanted):
            print(answer["passed_over"], file=sys.stderr)
    else:
        question["frame"] = {"rows": len(source.frame), "columns": [described for described, _ in sent.values()]}
        answer = source.reader.ask(question, *(doubles for _, doubles in sent.values())) if asked else {"columns": []}
        answers = answer["columns"]
        if answer.get("passed_over"):
            print(answer["passed_over"], file=sys.stderr)
    found = dict(zip(asked, answers, strict=True))
    return [
        (_received(found[place], native, it["name"], None if source.file else source.frame.index), found[place]) if place in found else (native, {})
        for place, (it, native) in enumerate(zip(wanted, natives, strict=True))
    ]


def _sent(column: Column, is_label: bool, is_raw: bool) -> tuple[dict[str, Any], Any]:
    """A column of a frame: its description, and its doubles."""
    if is_float_dtype(column) or (is_integer_dtype(column) and not is_label):
        return {"name": as_text(column.name)}, np.ascontiguousarray(column.to_numpy(float, na_value=np.nan), "<f8")
    codes, labels = pd.factorize(column)
    storage = {"integer": "exact", "floating": "rounded"}.get(infer_dtype(labels.tolist()), "untyped" if is_raw else "text")
    described = {"name": as_text(column.name), "labels": list(map(as_text, labels.tolist())), "storage": storage}
    return described, np.where(codes < 0, np.nan, codes).astype("<f8")


def _received(found: Any, native: "Column | None", name: str, index: "pd.Index[Any] | None") -> Column:
    """A frame's numbers and categories keep their `native` type."""
    if native is not None and (found["unchanged"] or (found.get("verbatim") and _is_text(native))):
        return native
    numbers: Column = pd.Series(found["numbers"], index, name=name, copy=False)
    if found["holds"] == "moments":
        return clocks.as_written(pd.Series((found["numbers"] * 1e6).round().astype("datetime64[us]"), index, name=name), found)
    if found.get("storage") == "seconds":
        seconds = numbers if found["holds"] == "numbers" else numbers.map(dict(enumerate(map(float, found["spellings"]))))
        return pd.to_timedelta(seconds, unit="s")
    if native is not None and (is_numeric_dtype(native) or not _is_text(native)):
        is_code = numbers.isna().to_numpy() & native.notna().to_numpy()
        return (native.convert_dtypes() if is_integer_dtype(native) else native).mask(is_code) if is_code.any() else native
    if found["holds"] == "numbers":
        return numbers
    if native is None and found["are_numbers"] and found["values"]:
        return _values(numbers, found)
    if found.get("declared") == "truths":
        found["spellings"] = [word.title() for word in found["spellings"]]
    places = numbers.fillna(-1).to_numpy(int)
    is_category = native is not None and isinstance(native.dtype, pd.CategoricalDtype)
    labels = native.iloc[np.array(found["rows"], int) - 1] if native is not None and is_category else pd.Series(found["spellings"], dtype=str)
    column = pd.Series(labels.array.take(places, allow_fill=True), index, name=name)
    return _with_all_digits(column, found) if native is None and found["are_numbers"] else column


def _categories(labels: Column, found: Any, uses: Set[Use]) -> Column:
    """A file's categories, as the frame that it was written from had them."""
    is_ordered = found["declared"] == "ordered"
    if found["categories"]:
        return labels.astype(pd.CategoricalDtype(found["categories"], is_ordered))
    if is_ordered and Use.OPERAND in uses:
        raise InvalidInput(f"{labels.name!r} has ordered categories, but no one order of them is stored; give the table as a frame")
    return labels.astype("category") if Use.TERM in uses and is_numeric_dtype(labels) else labels


def _with_all_digits(column: Column, written: Any) -> Column:
    """A column as the integers that its labels are `written` as, if they all are some that NumPy holds."""
    places = np.where(column.isna(), -1, written["numbers"]).astype(int)
    used = np.unique(places[places >= 0])
    cells = np.full(len(written["spellings"]) + 1, None)
    for place in used:
        if not (digits := re.fullmatch(r"([+-]?[0-9]+)([.,]0*)?", written["spellings"][place])):
            return column
        cells[place] = int(digits[1])
    integers = pd.Series(cells[places], column.index, object, column.name)
    if _integer_type(cells[used]):
        return _integers(integers)
    if is_float_dtype(column):
        is_rounded = [cell is not None and cell not in (float(cell), Decimal(f"{cell:.17g}"), Decimal(str(float(cell)))) for cell in cells]
        _refuse(integers.where(np.array(is_rounded)[places]), "has more digits than a formula can keep; make the term a column of its own")
    return column


def _values(labels: Column, found: Any) -> Column:
    """Labels that are all numbers, or all truth values, as those."""
    values = pd.Series(np.append(found["values"], np.nan)[np.nan_to_num(found["numbers"], nan=-1).astype(int)], labels.index, name=labels.name)
    return values.astype("boolean") if found["spelt_as"] == "truths" else _integers(values) if found["spelt_as"] == "integers" else values


def _plain(column: Column, wants_numbers: bool = False) -> Column:
    """Python's objects as numbers if they all are numbers, and as text if any is text."""
    # pandas' own kinds of floats have both a gap and a NaN.
    if is_float_dtype(column) and not isinstance(column.dtype, np.dtype):
        return pd.Series(column.to_numpy(float, na_value=np.nan), column.index, name=column.name)
    if isinstance(column.dtype, pd.ArrowDtype):
        if column.dtype.kind in "iu":
            return column.astype("UInt64" if column.dtype.kind == "u" else "Int64")
        column = column.astype(object).where(column.notna(), None).infer_objects()
    if isinstance(column.dtype, pd.CategoricalDtype) and infer_dtype(column.cat.categories) == "bytes":
        return column.cat.rename_categories(as_text)
    if column.dtype != object:
        return column
    cells = column.dropna()
    match infer_dtype(cells):
        case "string" | "empty":
            return column
        case "boolean":
            return column.astype("boolean")
        case "date" | "datetime":
            return clocks.of_objects(column)
    if not all(isinstance(cell, Real | Decimal) for cell in cells):
        is_text = any(isinstance(cell, str | bytes | UUID) for cell in cells)
        return column.map(_without_mark if wants_numbers else as_text, na_action="ignore") if is_text else column
    if all(abs(cell) < (2**53 if isinstance(cell, float) else 2**64) and cell == int(cell) for cell in cells) and _integer_type(cells):
        return _integers(column)
    # Decimals with more digits than a double has can only be labels.
    numbers = column.where(column.notna(), np.nan).astype(float)
    are_merged = numbers.nunique() < cells.nunique() and abs(numbers).max() >= 2**53
    return column.map(str, na_action="ignore") if are_merged else numbers


def _without_mark(cell: Any) -> str:
    """A cell as text. The number 1.125 becomes `1125e-3`, which means the same under either decimal mark."""
    if isinstance(cell, float | np.floating | Decimal) and (parts := re.fullmatch(r"(-?\d+)\.(\d+)", str(cell))):
        return f"{parts[1]}{parts[2]}e-{len(parts[2])}"
    return as_text(cell)


def _is_text(column: Column) -> bool:
    return infer_dtype(column.cat.categories if isinstance(column.dtype, pd.CategoricalDtype) else column) == "string"


def _integer_type(cells: Any) -> str | None:
    least, most = int(min(cells, default=0)), int(max(cells, default=0))
    return "Int64" if -(2**63) <= least and most < 2**63 else "UInt64" if least >= 0 and most < 2**64 else None


def _integers(column: Column) -> Column:
    codes, cells = pd.factorize(column)
    kind: Any = _integer_type(cells)
    integers = pd.array([int(cell) for cell in cells], kind).take(codes, allow_fill=True)
    return pd.Series(integers, column.index, kind if (codes < 0).any() else kind.lower(), column.name)


def _refuse(column: Column, reason: str) -> None:
    """Names its first cell, if it has any. Rows count from 1 below the header."""
    if len(rows := np.flatnonzero(column.notna())):
        raise InvalidInput(f"row {rows[0] + 1}, column {column.name!r}: {column.iloc[rows[:1]].tolist()[0]!r} {reason}")
