"""Parameters go by place: `nugget2` is that of the second pollutant, or kind of sensor.

A series or an array does not say whose they were. But no other number has all the digits of an estimate, so those are
known again.
"""

from collections.abc import Callable, Mapping, Sequence

from .errors import InvalidInput

# For each estimate, by its name and value: the place that it belongs to, and its fit's label in every place.
# A number that the user has fixed is nobody's.
_known: dict[tuple[str, float], tuple[int, list[str]] | None] = {}


def note(estimates: Mapping[str, float], levels: Sequence[object], *, are_pollutants: bool) -> None:
    """Remembers which of a fit's `levels` each estimate belongs to."""
    places = {f"nugget{place + 1 if place else ''}": place for place in range(len(levels))}
    places |= {"variance": 0, "scale2": 1} if are_pollutants else {}
    labels = _spelt(levels)
    for name, value in estimates.items():
        # One that ended at a bound may be a round number.
        if name in places and float(f"{value:.10g}") != value:
            _known.setdefault((name, float(value)), (places[name], labels))


def note_fixed(values: Mapping[str, float]) -> None:
    """A fit will give these back among its estimates."""
    for pair in values.items():
        _known.setdefault(pair, None)


def check(values: Mapping[str, float], levels: Callable[[], Sequence[object]]) -> None:
    """Refuses an estimate whose place has gone to another of the `levels`."""
    estimates = {name: known for name, value in values.items() if (known := _known.get((name, value)))}
    labels = _spelt(levels()) if estimates else []
    for name, (place, earlier) in estimates.items():
        if (
            place < len(labels)
            and (was := earlier[place]) != (now := labels[place])
            and (was in labels or now in earlier)
        ):
            raise InvalidInput(
                f"this `{name}` was estimated for {was!r}, and here it would be that of {now!r}; "
                f"keep the order {earlier}, or round it to 10 digits if that is meant"
            )


def _spelt(levels: Sequence[object]) -> list[str]:
    return [str(level).lower().removesuffix(".0") for level in levels]
