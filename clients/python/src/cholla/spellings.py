"""Which spelling of a label a formula gets to see, under `spelling ignore`.

The candidates are the label's spellings in the table, and those that the formula has. An expression *knows* one if
it treats that otherwise than a text which means nothing. The label gets a spelling that is known, and is refused if
known ones give different values.

Another column may hide what an expression makes of a label, so its parts that read only one column are asked too.
Columns that are compared with each other count as one. R's spellings.R does the same.
"""

import re
from collections.abc import Mapping, Sequence
from itertools import combinations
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
# An expression compares the spellings of two columns if only the last of these pairs changes its values.
PROBES = [("qzq", "qzq"), ("QZQ", "QZQ"), ("zqz", "zqz"), ("qzq", "QZQ")]
PROBED_ROWS = 1000
# Only so many of a formula's strings are searched for pieces of labels.
HINTS = 100

# The names of columns that share their spellings. Their labels are stacked, one column after the other.
Group = list[str]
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
    of_columns = {
        str(name): own
        for name, column in frame.items()
        if (
            own := [
                it for formula in formulas for it in formula.expressions_of(str(name), of_new_sites=data is not None)
            ]
        )
        and name in source.frame
        and infer_dtype(column.astype(object)) == "string"
    }
    undecided = []
    for group in _compared(of_columns, frame):
        is_learnt = np.concatenate([frame[name].isin([] if data is None else data[name]) for name in group])
        if is_learnt.all():
            continue
        expressions = list({it.text: it for name in group for it in of_columns[name]}.values())
        as_read = _stacked(frame, group)
        learnt = [] if data is None else [it for it in _stacked(data, group).unique() if isinstance(it, str)]
        labels = _merged(as_read, learnt, source).mask(is_learnt, as_read)
        written = np.concatenate([_written(frame[name], source, rows, of_new_sites=data is not None) for name in group])
        is_open = ~labels.isin(learnt).to_numpy()
        candidates = _candidates(labels[is_open], written[is_open], expressions, source) if is_open.any() else {}
        undecided.append((group, labels, candidates, expressions))
        # An expression may ignore a label, or fail, unless the others too are spelt as it expects.
        frame = _respelt(frame, group, labels, {label: it[0] for label, it in candidates.items()})
    for group, labels, candidates, expressions in undecided:
        frame = _respelt(frame, group, labels, _spellings(candidates, labels, frame, group, expressions))
    return frame


def _spellings(
    candidates: Mapping[str, Sequence[str]],
    labels: Column,
    frame: pd.DataFrame,
    group: Group,
    expressions: Sequence[Expression],
) -> dict[str, str]:
    """Which of their `candidates` the `labels` of a `group` take. The `frame` has the first."""
    if not candidates:
        return {}
    stacked = pd.concat([frame.assign(**dict.fromkeys(group, frame[name])) for name in group], ignore_index=True)
    places = labels.groupby(labels.to_numpy()).indices
    others = np.flatnonzero(~labels.duplicated())[:BYSTANDERS]
    found = {it.text: it for whole in expressions for name in group for it in _parts(whole, name, frame)}
    parts = [it for it in found.values() if it not in expressions and it.on(stacked.iloc[others]) is not None]
    # An evaluation takes some milliseconds, so the labels that are no bystanders are first tried together.
    together = list(pd.Index(list(candidates), dtype=object).difference(labels.iloc[others].tolist(), sort=False))
    names: dict[str, str] = {}
    for some in [together, *([label] for label in candidates)]:
        if some and some[0] not in names:
            tried = stacked.iloc[np.union1d(np.concatenate([places[it] for it in some]), others)]
            names |= _choices({it: candidates[it] for it in some}, tried, group, expressions, parts)
    return names


def _parts(expression: Expression, name: str, frame: pd.DataFrame) -> list[Expression]:
    """The largest that read only the column of this `name`. No other column can hide what those make of a label."""
    if name not in expression.names:
        return []
    if len(expression.names.intersection(frame.columns)) == 1:
        return [expression]
    return [part for it in expression.operands() for part in _parts(it, name, frame)]


def _compared(expressions: Mapping[str, Sequence[Expression]], frame: pd.DataFrame) -> list[Group]:
    """The columns that have `expressions`, with those together whose spellings are compared, as in `now != before`."""
    groups, rows = {name: [name] for name in expressions}, frame.iloc[:PROBED_ROWS]

    def compares(expression: Expression, pair: tuple[str, str]) -> bool:
        if not expression.names.issuperset(pair):
            return False
        alike, *others, unlike = (expression.on(rows.assign(**dict(zip(pair, it, strict=True)))) for it in PROBES)
        differs = [_differing_labels(alike, it, np.zeros(len(rows), np.intp), 1)[0] for it in (*others, unlike)]
        return (differs[-1] and not any(differs[:-1])) or any(compares(it, pair) for it in expression.operands())

    for one, other in combinations(expressions, 2):
        if other not in groups[one] and any(compares(it, (one, other)) for it in expressions[one]):
            joined = groups[one] + groups[other]
            groups |= dict.fromkeys(joined, joined)
    return [group for name, group in groups.items() if name == group[0]]


def _stacked(frame: pd.DataFrame, group: Group) -> Column:
    return pd.concat([frame[name].astype(object) for name in group], ignore_index=True)


def _written(column: Column, source: Source, rows: NDArray[np.intp], *, of_new_sites: bool) -> NDArray[np.object_]:
    """Each cell of a `column`, which has those `rows` of its `source`, in its own spelling."""
    written = cells.labels_of(source, str(column.name), "keep", of_new_sites=of_new_sites).iloc[rows].to_numpy(object)
    if source.file:
        return written
    # A frame's text keeps its blanks.
    as_read = column.to_numpy(object)
    return np.where(as_read == source.frame[column.name].iloc[rows].to_numpy(object), as_read, written)


def _merged(labels: Column, learnt: Sequence[str], source: Source) -> Column:
    """Each as it was `learnt`, or else as its first row has it. A frame's text has not been given that yet."""
    different = pd.Series([*learnt, *labels.unique()], dtype=object).drop_duplicates().reset_index(drop=True)
    merged = cells.labels_of(Source(different.to_frame("label"), reader=source.reader), "label", "ignore")
    firsts = different.groupby(merged.astype(object).fillna(different).to_numpy()).transform("first")
    return labels.map(dict(zip(different, firsts, strict=True))).astype(object)


def _candidates(
    labels: Column, written: NDArray[np.object_], expressions: Sequence[Expression], source: Source
) -> dict[str, list[str]]:
    """The spellings of each label that has several, from the most to the least preferred."""
    found: dict[str, list[str]] = {label: [] for label in labels.unique()}
    # A string may be a pattern that names several labels.
    strings = [part for it in expressions for text in it.strings for part in (text, *re.split(r"[|^$()]", text))]
    strings, levels = list(dict.fromkeys(filter(None, strings))), list(found)
    named = [
        (levels[place], text)
        for text, place in zip(strings, source.reader.places(strings, levels), strict=True)
        if place >= 0
    ]
    own = [
        it
        for it in dict.fromkeys([*zip(levels, levels, strict=True), *zip(labels, written, strict=True)])
        if isinstance(it[1], str)
    ]
    # It may also have a piece of one, or join several, as `"urban winter"` does.
    hinted = [it for it in own if any(text in it[1] or it[1] in text for text in strings[:HINTS])]
    for label, spelling in dict.fromkeys([*named, *hinted, *own]):
        found[label].append(spelling)
    return {label: spellings for label, spellings in found.items() if len(spellings) > 1}


def _choices(
    candidates: Mapping[str, Sequence[str]],
    rows: pd.DataFrame,
    group: Group,
    wholes: Sequence[Expression],
    parts: Sequence[Expression],
) -> dict[str, str]:
    """For each label, the one of its `candidates` that the `wholes` and their `parts` know, judged on some `rows`.

    Those have the first. Several labels are respelt at once, and are left out where one may have spoilt the trial of
    another. The arrays of truth values go by trial, if at all, then by expression, if at all, and then by label.
    """
    labels, count, expressions = np.array(list(candidates), object), len(candidates), [*wholes, *parts]
    # In a trial, a label that has run out of spellings has its first again.
    trials = range(max(map(len, candidates.values())))
    spellings = np.array([[it[nth if nth < len(it) else 0] for it in candidates.values()] for nth in trials], object)
    column = rows[group[0]].astype(object)
    owners = pd.Index(spellings[0]).get_indexer(pd.Index(column))
    failures: list[bool] = []

    def values(spelling: Any) -> list[Values]:
        respelt = _respelt(rows, group, _stacked(rows, group), dict(zip(spellings[0], spelling, strict=True)))
        found = [it.on(respelt) for it in expressions]
        failures.extend(it is None for it in found)
        return found

    def differ(one: Sequence[Values], other: Sequence[Values]) -> Truths:
        return np.array([_differing_labels(*pair, owners, count) for pair in zip(one, other, strict=True)])

    def are_known(own: Sequence[Values], spelling: Any) -> Truths:
        has_values = np.array([[it is not None] for it in own])
        return np.asarray(has_values & differ(own, [_handed_on(it, spelling[owners]) for it in of_stranger]))

    def are_pieces(own: Sequence[Values], knows: Truths, spelling: Any) -> Truths:
        """The blank in `kind.str.startswith("urban ")` is there to leave out the label `urban`."""
        is_padded = np.array([it not in (label, it.strip()) for label, it in zip(labels, spelling, strict=True)])
        longer = [spelling + STRANGER, STRANGER + spelling] if is_padded.any() else []
        within = [(knows & ~differ(own, values(np.where(is_padded, it, spelling)))).any(axis=0) for it in longer]
        return np.asarray(is_padded & np.any(within, axis=0))

    of_stranger, found = values([STRANGER] * count), list(map(values, spellings))
    known = np.array(list(map(are_known, found, spellings)))
    is_piece = np.array(list(map(are_pieces, found, known, spellings)))
    if count > 1 and any(failures):
        return {}
    known &= ~is_piece[:, None]
    apart = np.array([[differ(own, other) for other in found] for own in found])
    is_part = np.arange(len(expressions))[:, None] >= len(wholes)
    # What reads one column speaks first, but for a part's text: `kind.str[0]` may well be folded later.
    is_text = np.array([[it is not None and isinstance(it.flat[0], str)] for it in found[0]])
    is_mixed = np.array([[len(it.names.intersection(rows.columns)) > 1] for it in expressions])
    is_fit = ~is_piece & ~(known & ~is_mixed & ~(is_part & is_text) & apart).any(axis=(1, 2))
    # If they disagree, the wholes may not, as `(h > 3) | (kind == "Urban") | (kind == "urban")` does not.
    is_fit |= ~is_piece & ~is_fit.any(axis=0)
    # A whole knows more than its parts only if one of those hands the label on.
    is_handed_on = (is_part & apart.any(axis=(0, 1)) & ~known.any(axis=0)).any(axis=0)
    known &= ~is_part & (is_fit | is_handed_on)[:, None]
    serves = is_fit & ~(known & apart).any(axis=(1, 2))
    if count == 1 and not serves.any():
        first, columns = (is_fit * (1 + known.any(axis=1))).argmax(), " and ".join(map(repr, group))
        other, nth, _ = np.argwhere(known & apart[first])[0]
        raise InvalidInput(
            f"{spellings[first, 0]!r} and {spellings[other, 0]!r} are one label of {columns} if the spelling is "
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


def _respelt(frame: pd.DataFrame, group: Group, labels: Column, names: Mapping[str, str]) -> pd.DataFrame:
    """With these `labels` in the columns of a `group`, of which some have other `names`."""
    own = np.split(labels.map(lambda it: names.get(it, it)).to_numpy(object), len(group))
    return frame.assign(
        **{name: _like(frame[name], pd.Series(it, frame.index, object)) for name, it in zip(group, own, strict=True)}
    )


def _like(column: Column, labels: Column) -> Column:
    """The `labels` that replace a `column`'s, with its type and the order of any categories."""
    if not isinstance(column.dtype, pd.CategoricalDtype):
        return labels.astype(column.dtype)
    names = dict(zip(column, labels, strict=True))
    categories = dict.fromkeys(names.get(it, it) for it in column.cat.categories)
    return labels.astype(pd.CategoricalDtype(list(categories), bool(column.cat.ordered)))
