"""What the variables of a model's terms have taken from its rows, as a fit's record has it.

The cluster compares two such records. A map of other rows first takes over the fit's levels, knots and centres.
"""

import hashlib
import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timezone
from typing import Any, TypeAlias

import numpy as np
import pandas as pd

# By each variable's text, as the HTTP API has them.
Bases: TypeAlias = dict[str, dict[str, Any]]
# Gives the place of each label among some levels, or -1.
Places: TypeAlias = Callable[[Sequence[Any], Sequence[Any]], list[int]]


@dataclass(frozen=True)
class Variable:
    """A column or an expression that terms are made of.

    Attributes:
        columns: Those that it reads.
        levels: All of them, if it is a factor.
        has_indicators: Whether each of that factor's terms is 1 for one level, whatever the other levels are.
        state: What its calls have learnt, such as a spline's knots, by their text.
        is_by_row: Whether it depends on the other rows by that alone.
    """

    text: str
    columns: Sequence[str]
    levels: Sequence[Any] = ()
    has_indicators: bool = True
    state: Mapping[str, Any] = field(default_factory=dict)
    is_by_row: bool = True


@dataclass(frozen=True)
class Learnt:
    """What some terms keep of a fit's, and so do not learn from their own rows. See `Variable`."""

    levels: Mapping[str, Sequence[Any]] = field(default_factory=dict)
    state: Mapping[str, Any] = field(default_factory=dict)


def described(
    variables: Iterable[Variable], frame: pd.DataFrame, longitude: str | None, systems: Mapping[str, str]
) -> Bases:
    """The record of these variables on the rows of a `frame`.

    That may have a column for the sites' `longitude`, or projected coordinates in known `systems`.
    """
    bases: Bases = {}
    for it in variables:
        zones = {name: getattr(frame[name].dtype, "tz", None) for name in it.columns if name != it.text}
        basis = {
            "levels": [str(level) for level in it.levels],
            "learnt": json.dumps(_plain(it.state)) if it.state and it.is_by_row else None,
            "rows": _digest(frame[list(it.columns)]) if it.state or not it.is_by_row else None,
            "settings": {f"the time zone of `{name}`": str(zone) for name, zone in zones.items() if _is_named(zone)}
            | {f"the coordinate system of `{name}`": systems[name] for name in it.columns if name in systems},
            "reads_longitude": longitude in it.columns,
        }
        if known := {name: value for name, value in basis.items() if value}:
            bases[it.text] = known
    return bases


def to_keep(bases: Bases, variables: Iterable[Variable], places: Places) -> Learnt:
    """What these variables can take over from a fit's `bases`. A factor that has a new level keeps its own."""
    levels, state = dict[str, Any](), dict[str, Any]()
    for it in variables:
        basis = bases.get(it.text, {})
        if it.state and "learnt" in basis:
            state |= json.loads(basis["learnt"], object_hook=_restored)
        if it.levels and (labels := basis.get("levels")):
            own = dict(zip(places(it.levels, labels), it.levels, strict=True))
            if -1 not in own and len(own) == len(it.levels):
                levels[it.text] = [own.get(place, _like(label, it.levels[0])) for place, label in enumerate(labels)]
    return Learnt(levels, state)


def _like(label: str, level: Any) -> Any:
    """A label of the record, with the type of another `level`."""
    if isinstance(level, bool | np.bool_):
        return label == "True"
    try:
        return type(level)(label) if isinstance(level, int | float | np.number | pd.Timestamp) else label
    except ValueError:
        return label


def _is_named(zone: Any) -> bool:
    """One clock has other offsets in summer than in winter, so an offset does not tell it from another."""
    return zone is not None and (zone == timezone.utc or not isinstance(zone, timezone))


def _digest(cells: pd.DataFrame) -> str:
    """It is the same in any order of the rows, and for whole numbers of any type."""
    numbers = cells.select_dtypes("number").columns
    rows = pd.util.hash_pandas_object(cells.astype(dict.fromkeys(numbers, float)), index=False)
    return hashlib.sha256(np.sort(rows.to_numpy()).astype("<u8").tobytes()).hexdigest()[:16]


def _plain(state: Any) -> Any:
    """JSON has no arrays, and only text for keys."""
    if isinstance(state, Mapping):
        return {"items": [[key, _plain(value)] for key, value in state.items()]}
    if isinstance(state, np.ndarray):
        return {"array": state.tolist()}
    if isinstance(state, list | tuple):
        return [_plain(it) for it in state]
    return state.item() if isinstance(state, np.generic) else state


def _restored(plain: dict[str, Any]) -> Any:
    return np.array(plain["array"]) if "array" in plain else dict(plain["items"])
