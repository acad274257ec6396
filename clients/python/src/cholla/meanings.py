"""What a fit's parameters mean. They carry the fit's record of that, which the cluster checks against other models.

`Parameters` hold the record. A plain number in a mapping or an array cannot, but no other number has all the
digits of an estimate, so the session looks its record up by those.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

from .data import Data
from .errors import ChollaError, InvalidInput

# As the HTTP API has it.
Meaning: TypeAlias = dict[str, Any]

# The records of the fits that have found an estimate, by its name and value. A number that the user has fixed has none.
_of_estimates: dict[tuple[str, float], list[Meaning] | None] = {}


@dataclass(frozen=True)
class Transferred:
    """What goes with a fit's parameters: the centres of its anisotropy and its scale, and `warnings`."""

    centre: list[float] | None = None
    warnings: tuple[str, ...] = ()
    scale_centre: list[float] | None = None


def of_data(data: Data, slopes: Sequence[str]) -> Meaning:
    """The part of a record that only the client knows: what the user's columns are."""
    axes, marks, levels = data.axes, data.marks, [str(level) for level in data.marks.nugget_levels(data.frame)]
    columns, expression = [str(name) for name in data.terms.response], data.terms.response_expression
    meaning: Meaning = {
        "geographic": axes.geographic,
        "coordinates": [str(name) for name in axes.names],
        **axes.projection,
    }
    meaning |= {role: str(name) for role, name in marks.columns().items() if role != "pollutant"}
    if marks.time is not None:
        meaning["dated"] = data.frame[marks.time].dtype.kind == "M"
    meaning |= data.record_of_terms(slopes)
    if marks.pollutant:
        return meaning | {"response": levels}
    meaning |= {"response": [expression], "expressions": {expression: columns}} if expression else {"response": columns}
    return meaning | ({"levels": levels} if levels else {})


def remember(estimates: Mapping[str, float], meaning: Meaning) -> None:
    for name, value in estimates.items():
        # One that ended at a bound may be a round number.
        if float(f"{value:.10g}") != value:
            known = _of_estimates.setdefault((name, float(value)), [])
            if known is not None and meaning not in known:
                known.insert(0, meaning)


def remember_as_typed(values: Mapping[str, float]) -> None:
    """A fit will give these back among its estimates."""
    for pair in values.items():
        _of_estimates.setdefault(pair, None)


def with_other_terms(values: Mapping[str, Any], carried: Mapping[str, Meaning], own: Meaning) -> Meaning | None:
    """The record of the fit that some `values` are from, if its scale or slopes had other bases than `own`."""

    def terms(meaning: Meaning) -> Any:
        return [meaning.get(field) for field in ("scale_bases", "slope_bases", "longitudes")]

    starts = "scale_", "slope_variance", "variance"
    names = [name for start in starts for name in values if str(name).startswith(start)]
    known = ([carried[name]] if name in carried else _of_estimates.get((name, values[name])) for name in names)
    records = next(filter(None, known), None)
    if not records or not any(terms(own)[:2]) or terms(own) in map(terms, records):
        return None
    return records[0]


def transfer(
    values: Mapping[str, float], carried: Mapping[str, Meaning], to: Meaning, ask: Callable[[Any], Any]
) -> Transferred:
    """Refuses `values` that would mean something else in the model `to`. Those in `carried` have their own record."""
    groups: list[tuple[list[Meaning], list[str]]] = []
    for name, value in values.items():
        if records := [carried[name]] if name in carried else _of_estimates.get((name, value)):
            if (names := next((names for others, names in groups if others == records), None)) is None:
                groups.append((records, names := []))
            names.append(name)
    answers = [_of_any(records, names, to, ask) for records, names in groups]
    centres = {name: it[name] for it in reversed(answers) for name in ("centre", "scale_centre") if name in it}
    warnings = tuple(dict.fromkeys(warning for it in answers for warning in it.get("warnings", [])))
    return Transferred(warnings=warnings, **centres)


def _of_any(records: list[Meaning], names: list[str], to: Meaning, ask: Callable[[Any], Any]) -> Any:
    """Fits of `log(value)` and of a column of logarithms find the same digits. The record of either will do."""
    if to in records or to | {"converged": True} in records:
        return {}
    refusals: list[ChollaError] = []
    for record in records:
        try:
            return ask({"from": record, "to": to, "parameters": names})
        except InvalidInput as refusal:
            refusals.append(refusal)
    raise refusals[0]
