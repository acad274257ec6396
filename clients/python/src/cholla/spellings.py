"""Which spelling of a label a formula gets to see, under `spelling ignore`.

The candidates are the label's spellings in the table, and those that the formula has. An expression *knows* one if it
treats that otherwise than a text which means nothing. The label gets a spelling that is known, and is refused if known
ones give different values. R's spellings.R does the same.
"""

import re
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray
from pandas.api.types import infer_dtype

from . import cells
from .cells import Column
from .errors import InvalidInput
from .sources import Source
from .terms import Expression, Formula

STRANGER = "~?~"
# A label is tried beside a row of each of so many others, since an expression may compare its rows.
BYSTANDERS = 20

Truths = NDArray[np.bool_]
# An expression's, with a row for each of the table's. None if it fails.
Values = NDArray[np.object_] | None


def chosen(
    frame: pd.DataFrame,
    formulas: Sequence[Formula],
    source: Source,
    rows: NDArray[np.intp],
    data: pd.DataFrame | None = None,
) -> pd.DataFrame:
    """A `frame` of those `rows` of a `source`, with one spelling of each label. New sites keep their `data`'s."""
    if source.reader.options.get("spelling") != "ignore":
        return frame
    for name, column in frame.items():
        expressions = [
            it for formula in formulas for it in formula.expressions_of(str(name), of_new_sites=data is not None)
        ]
        if not expressions or name not in source.frame or infer_dtype(column.astype(object)) != "string":
            continue
        is_open = ~column.isin([] if data is None else data[name]).to_numpy()
        if not is_open.any():
            continue
        as_read = column.astype(object)
        labels = _merged(as_read, source).where(is_open, as_read)
        written = cells.labels_of(source, str(name), "keep", of_new_sites=data is not None).iloc[rows].to_numpy(object)
        if not source.file:
            # A frame's text keeps its blanks.
            written = np.where(as_read.to_numpy() == source.frame[name].iloc[rows].to_numpy(object), as_read, written)
        candidates = _candidates(labels[is_open], written[is_open], expressions, source)
        candidates = {label: spellings for label, spellings in candidates.items() if len(spellings) > 1}
        places = labels.groupby(labels.to_numpy()).indices
        others = np.flatnonzero(~labels.duplicated())[:BYSTANDERS]
        # An expression may fail unless the bystanders too are spelt as it expects.
        preferred = _respelt(frame, str(name), labels, {label: it[0] for label, it in candidates.items()})
        # An evaluation takes some milliseconds, so the labels that are no bystanders are first tried together.
        together = list(pd.Index(list(candidates), dtype=object).difference(labels.iloc[others].tolist(), sort=False))
        names: dict[str, str] = {}
        for some in [together, *([label] for label in candidates)]:
            if some and some[0] not in names:
                tried = preferred.iloc[np.union1d(np.concatenate([places[it] for it in some]), others)]
                names |= _choices({it: candidates[it] for it in some}, tried, str(name), expressions)
        frame = _respelt(frame, str(name), labels, names)
    return frame


def _merged(labels: Column, source: Source) -> Column:
    """Each with the spelling of its first row. A frame's text has not been given that yet."""
    different = labels.drop_duplicates().reset_index(drop=True)
    merged = cells.labels_of(Source(different.to_frame("label"), reader=source.reader), "label", "ignore")
    firsts = different.groupby(merged.astype(object).fillna(different).to_numpy()).transform("first")
    return labels.map(dict(zip(different, firsts, strict=True))).astype(object)


def _candidates(
    labels: Column, written: NDArray[np.object_], expressions: Sequence[Expression], source: Source
) -> dict[str, list[str]]:
    """The spellings of each label, from the most to the least preferred."""
    found: dict[str, list[str]] = {label: [] for label in labels.unique()}
    # A string may be a pattern that names several labels.
    strings = [part for it in expressions for text in it.strings for part in (text, *re.split(r"[|^$()]", text))]
    strings, levels = list(dict.fromkeys(filter(None, strings))), list(found)
    named = [
        (levels[place], text)
        for text, place in zip(strings, source.reader.places(strings, levels), strict=True)
        if place >= 0
    ]
    for label, spelling in dict.fromkeys(
        [*named, *zip(levels, levels, strict=True), *zip(labels, written, strict=True)]
    ):
        found[label] += [spelling] if isinstance(spelling, str) else []
    return found


def _choices(
    candidates: Mapping[str, Sequence[str]], rows: pd.DataFrame, name: str, expressions: Sequence[Expression]
) -> dict[str, str]:
    """For each label, the one of its `candidates` that the `expressions` know, judged on some `rows`.

    Those have the first. Several labels are respelt at once, and are left out where one may have spoilt the trial of
    another. The arrays of truth values go by trial, if at all, then by expression, if at all, and then by label.
    """
    labels, count = np.array(list(candidates), object), len(candidates)
    # In a trial, a label that has run out of spellings has its first again.
    trials = range(max(map(len, candidates.values())))
    spellings = np.array([[it[nth if nth < len(it) else 0] for it in candidates.values()] for nth in trials], object)
    column = rows[name].astype(object)
    owners = pd.Index(spellings[0]).get_indexer(pd.Index(column))
    failures: list[bool] = []

    def values(spelling: Any) -> list[Values]:
        respelt = _respelt(rows, name, column, dict(zip(spellings[0], spelling, strict=True)))
        found = [it.on(respelt) for it in expressions]
        failures.extend(it is None for it in found)
        return found

    def differ(one: Sequence[Values], other: Sequence[Values]) -> Truths:
        return np.array([_differing_labels(*pair, owners, count) for pair in zip(one, other, strict=True)])

    def are_known(own: Sequence[Values], spelling: Any) -> Truths:
        has_values = np.array([[it is not None] for it in own])
        return np.asarray(has_values & differ(own, [_handed_on(it, spelling[owners]) for it in of_stranger]))

    def are_parts(own: Sequence[Values], knows: Truths, spelling: Any) -> Truths:
        """The blank in `kind.str.startswith("urban ")` is there to leave out the label `urban`."""
        is_padded = np.array([it not in (label, it.strip()) for label, it in zip(labels, spelling, strict=True)])
        longer = [spelling + STRANGER, STRANGER + spelling] if is_padded.any() else []
        within = [(knows & ~differ(own, values(np.where(is_padded, it, spelling)))).any(axis=0) for it in longer]
        return np.asarray(is_padded & np.any(within, axis=0))

    of_stranger, found = values([STRANGER] * count), list(map(values, spellings))
    known = np.array(list(map(are_known, found, spellings)))
    is_part = np.array(list(map(are_parts, found, known, spellings)))
    if count > 1 and any(failures):
        return {}
    known &= ~is_part[:, None]
    is_known = known.any(axis=1)
    clashes = [known & np.array([differ(own, other) for other in found]) for own in found]
    serves = np.where(is_known.any(axis=0), is_known & ~np.array([it.any(axis=(0, 1)) for it in clashes]), ~is_part)
    if count == 1 and not serves.any():
        first = is_known.argmax()
        other, nth, _ = np.argwhere(clashes[first])[0]
        raise InvalidInput(
            f"{spellings[first, 0]!r} and {spellings[other, 0]!r} are one label of {name!r} if the spelling is "
            f"ignored, but {expressions[nth].text} tells them apart; write them alike, or say "
            'reading={"spelling": "keep"}'
        )
    # Another spelling may change the order of levels.
    of_labels, best = values(labels), (serves.argmax(axis=0), np.arange(count))
    is_needed = np.array([differ(own, of_labels).any(axis=0) for own in found])[best]
    is_settled = serves[best]
    return dict(zip(labels[is_settled], np.where(is_needed, spellings[best], labels)[is_settled], strict=True))


def _differing_labels(one: Values, other: Values, owners: NDArray[np.intp], count: int) -> Truths:
    """Whether they differ in the rows of each of `count` labels. `owners` gives each row's, or else -1."""
    if one is None or other is None or one.shape != other.shape:
        return np.full(count, one is not other)
    one, other = (np.where(pd.isna(it), np.array(None), it) for it in (one, other))
    return np.isin(np.arange(count), owners[(one != other).any(axis=1)])


def _handed_on(of_stranger: Values, spellings: NDArray[np.object_]) -> Values:
    """With each row's own spelling in its place. An expression that hands a label on does not know it for that."""
    own = np.frompyfunc(lambda it, spelling: it.replace(STRANGER, spelling) if isinstance(it, str) else it, 2, 1)
    return None if of_stranger is None else np.asarray(own(of_stranger, spellings[:, None]))


def _respelt(frame: pd.DataFrame, name: str, labels: Column, names: Mapping[str, str]) -> pd.DataFrame:
    """With these `labels` in one column, of which some have other `names`."""
    return frame.assign(**{name: _like(frame[name], labels.map(lambda it: names.get(it, it)))})


def _like(column: Column, labels: Column) -> Column:
    """The `labels` that replace a `column`'s, with its type and the order of any categories."""
    if not isinstance(column.dtype, pd.CategoricalDtype):
        return labels.astype(column.dtype)
    names = dict(zip(column, labels, strict=True))
    categories = dict.fromkeys(names.get(it, it) for it in column.cat.categories)
    return labels.astype(pd.CategoricalDtype(list(categories), bool(column.cat.ordered)))
