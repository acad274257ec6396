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
        labels = _merged(column.astype(object), source).where(is_open, column.astype(object))
        written = cells.labels_of(source, str(name), "keep", of_new_sites=data is not None).iloc[rows]
        candidates = _candidates(labels[is_open], written[is_open], expressions, source)
        trial, places = frame.assign(**{str(name): _like(column, labels)}), labels.groupby(labels.to_numpy()).indices
        others = np.flatnonzero(~labels.duplicated())[:BYSTANDERS]
        names = {label: spellings[0] for label, spellings in candidates.items()}
        # An expression may fail unless the bystanders too are spelt as it expects.
        preferred = frame.assign(**{str(name): _like(column, labels.map(names).fillna(labels))})
        respelt = [label for label, spelling in names.items() if spelling != label]
        for label in dict.fromkeys([*respelt, *_doubtful(trial, str(name), candidates, expressions)]):
            some = preferred.iloc[np.union1d(places[label], others)]
            names[label] = _choice(some, str(name), label, candidates[label], expressions)
        frame = frame.assign(**{str(name): _like(column, labels.map(names).fillna(labels))})
    return frame


def _merged(labels: Column, source: Source) -> Column:
    """Each with the spelling of its first row. A frame's text has not been given that yet."""
    different = labels.drop_duplicates().reset_index(drop=True)
    merged = cells.labels_of(Source(different.to_frame("label"), reader=source.reader), "label", "ignore")
    return labels.map(dict(zip(different, merged.astype(object).fillna(different), strict=True))).astype(object)


def _candidates(
    labels: Column, written: Column, expressions: Sequence[Expression], source: Source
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


def _doubtful(
    frame: pd.DataFrame, name: str, candidates: Mapping[str, Sequence[str]], expressions: Sequence[Expression]
) -> list[str]:
    """The labels whose spelling may matter. All are tried at once, since an evaluation takes some milliseconds."""
    several = {label: spellings for label, spellings in candidates.items() if len(spellings) > 1}
    labels, differs, first = frame[name].astype(object), np.zeros(len(frame), bool), list[Any]()
    for nth in range(max(map(len, several.values()), default=0)):
        names = {label: spellings[nth % len(spellings)] for label, spellings in several.items()}
        respelt = frame.assign(**{name: _like(frame[name], labels.map(names).fillna(labels))})
        found = [it.on(respelt) for it in expressions]
        first = first or found
        for one, other in zip(first, found, strict=True):
            if one is None or other is None or one.shape != other.shape or pd.isna(one).any() or pd.isna(other).any():
                return list(several)
            differs |= (one != other).any(axis=1)
    return [label for label in labels[differs].unique() if label in several]


def _choice(
    rows: pd.DataFrame, name: str, label: str, spellings: Sequence[str], expressions: Sequence[Expression]
) -> str:
    """The one of a `label`'s `spellings` that the `expressions` know, judged on some `rows`. Those have the first."""
    labels = rows[name].astype(object)
    is_own = (labels == spellings[0]).to_numpy()

    def values(spelling: str) -> list[Any]:
        respelt = rows.assign(**{name: _like(rows[name], labels.mask(is_own, spelling))})
        return [
            None if (found := it.on(respelt)) is None else pd.Series(found[is_own].ravel(), dtype=object)
            for it in expressions
        ]

    def known_among(found: Sequence[Any], spelling: str) -> list[int]:
        pairs = enumerate(zip(found, of_stranger, strict=True))
        return [nth for nth, pair in pairs if pair[0] is not None and not _is_as_stranger(*pair, spelling)]

    def is_part(spelling: str) -> bool:
        """The blank in `kind.str.startswith("urban ")` is there to leave out the label `urban`."""
        if spelling in (label, spelling.strip()):
            return False
        own, longer = values(spelling), [values(spelling + STRANGER), values(STRANGER + spelling)]
        return any(_are_equal(own[nth], it[nth]) for it in longer for nth in known_among(own, spelling))

    def clashes(spelling: str) -> list[tuple[str, int]]:
        own = found[spelling]
        return [(other, nth) for other in known for nth in known[other] if not _are_equal(own[nth], found[other][nth])]

    of_stranger = values(STRANGER)
    found = {it: values(it) for it in spellings if not is_part(it)}
    known = {spelling: places for spelling, own in found.items() if (places := known_among(own, spelling))}
    if not known:
        return next(iter(found))
    for best in (it for it in known if not clashes(it)):
        # Another spelling may change the order of levels and of nuggets.
        return label if all(map(_are_equal, found[best], found[label])) else best
    first = next(iter(known))
    other, nth = clashes(first)[0]
    raise InvalidInput(
        f"{first!r} and {other!r} are one label of {name!r} if the spelling is ignored, but "
        f'{expressions[nth].text} tells them apart; write them alike, or say reading={{"spelling": "keep"}}'
    )


def _is_as_stranger(own: Any, of_stranger: Any, spelling: str) -> bool:
    """An expression that hands a label on does not know it for that."""
    if of_stranger is not None:
        of_stranger = of_stranger.map(lambda it: it.replace(STRANGER, spelling) if isinstance(it, str) else it)
    return _are_equal(own, of_stranger)


def _are_equal(one: Any, other: Any) -> bool:
    if one is None or other is None:
        return one is other
    return bool(one.astype(object).equals(other.astype(object)))


def _like(column: Column, labels: Column) -> Column:
    """The `labels` that replace a `column`'s, with its type and the order of any categories."""
    if not isinstance(column.dtype, pd.CategoricalDtype):
        return labels.astype(column.dtype)
    names = dict(zip(column, labels, strict=True))
    categories = dict.fromkeys(names.get(it, it) for it in column.cat.categories)
    return labels.astype(pd.CategoricalDtype(list(categories), bool(column.cat.ordered)))
