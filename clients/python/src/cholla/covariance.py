"""Covariances and their parameters. The cluster says which exist, so a new one needs no change here."""

import math
from collections.abc import Callable, Collection, Mapping
from functools import cached_property
from numbers import Real
from operator import length_hint
from types import MappingProxyType
from typing import Any, Self, TypeAlias

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike

from .errors import InvalidInput

MATERN = ("variance", "range", "smoothness", "nugget")


class Nugget(float):
    """One of a fit's several nuggets. In any mapping, it keeps its `name`, the `levels` that they belong to, and the fit's `meaning`."""

    name: str = ""
    levels: tuple[object, ...] = ()
    meaning: dict[str, Any] | None = None


class Parameters(tuple[float, ...]):
    """The values of a covariance's parameters: a named tuple, whose names depend on the covariance.

    Values without names are the Matérn's: variance, range, smoothness, nugget. `range` is in km for longitudes and
    latitudes, and `nugget` is a variance.
    """

    _fields: tuple[str, ...]
    # Of a fit with `nugget_by` or of two pollutants: the labels that its nuggets belong to.
    _levels: tuple[object, ...] = ()
    # Of a fit: its record of what they mean, for each that has not been replaced.
    _meanings: Mapping[str, dict[str, Any]] = MappingProxyType({})

    def __new__(cls, *values: float, **named: float) -> Self:
        given = dict(**dict(zip(MATERN[: len(values)], values, strict=True)), **named)
        names = MATERN if set(given) == set(MATERN) else tuple(given)
        self = super().__new__(cls, (given[name] for name in names))
        self._fields = names
        return self

    def __getnewargs_ex__(self) -> tuple[tuple[()], dict[str, float]]:
        return (), self._asdict()

    def __getattr__(self, name: str) -> float:
        if name.startswith("_") or name not in self._fields:
            raise AttributeError(name)
        return self[self._fields.index(name)]

    def __repr__(self) -> str:
        return f"Parameters({', '.join(f'{name}={value!r}' for name, value in self._asdict().items())})"

    def _asdict(self) -> dict[str, float]:
        values = dict(zip(self._fields, self, strict=True))
        for name in (it for it in self._fields if self._levels and it.startswith("nugget")):
            values[name] = nugget = Nugget(values[name])
            nugget.name, nugget.levels, nugget.meaning = name, self._levels, self._meanings.get(name)
        return values

    def _replace(self, **changed: float) -> Self:
        other = type(self)(**self._asdict() | changed)
        other._levels, other._meanings = self._levels, {name: it for name, it in self._meanings.items() if name not in changed}
        return other


Point: TypeAlias = Parameters | Mapping[str, float] | ArrayLike
# Gives bounds for some of the parameters with these names.
Suggest: TypeAlias = Callable[[tuple[str, ...]], Mapping[str, tuple[float, float]]]


def is_table(points: Any) -> bool:
    """Whether it has a point in each row, and is not itself one."""
    try:
        return np.ndim(points) == 2 and np.shape(points)[1] > 1
    except ValueError:
        return False


class Covariance:
    """A covariance, as its cluster describes it.

    Attributes:
        names: Of its parameters, in the order that points and results follow.
        domain: The least and the greatest valid value of each.
    """

    # The same with random effects, unless it has those, or an earlier version saved it.
    with_effects: "Covariance | None" = None

    def __init__(self, json: Any, suggest: Suggest | None = None) -> None:
        self._suggest = suggest
        if json.get("with_effects") not in (None, json["parameters"]):
            self.with_effects = Covariance(json | {"parameters": json["with_effects"], "with_effects": None}, suggest)
        self.name: str = json["name"]
        self.description: str = json["description"]
        self.names: tuple[str, ...] = tuple(parameter["name"] for parameter in json["parameters"])
        self.domain = [(_end(each["lower"], -math.inf), _end(each["upper"], math.inf)) for each in json["parameters"]]

    def __setstate__(self, state: dict[str, Any]) -> None:
        """In an earlier version's pickle, the bounds are the domain."""
        self.__dict__ = {"domain": state.get("bounds")} | state

    @cached_property
    def bounds(self) -> list[tuple[float, float]]:
        """Where to search, as `scipy.optimize.minimize` takes it: wide limits from the scales of the model's data.

        They keep the matrix far from singular, so the nugget stays above a millionth of the values' variance. If a search
        ends on one of them, move it outwards, as far as the `domain` allows.
        """
        with np.errstate(all="ignore"):
            suggested = self._suggest(self.names) if self._suggest else {}
        ends = [np.clip(suggested.get(name, valid), *valid) for name, valid in zip(self.names, self.domain, strict=True)]
        pairs = zip(ends, self.domain, strict=True)
        from .feasible import FeasibleBounds  # scipy's optimizers are slow to import

        return FeasibleBounds((float(least), float(most)) if least < most else valid for (least, most), valid in pairs)

    def __repr__(self) -> str:
        return f"Covariance({self.name!r}: {', '.join(self.names)})"

    def parameters(self, point: Point) -> Parameters:
        """Reads a value for every parameter, by name or in order. A further `effect_variance` gives the sites effects.

        By name, a shift is 0 unless given.
        """
        given: Any = point._asdict() if isinstance(point, Parameters) else point
        named = isinstance(given, Mapping) or (isinstance(given, pd.Series) and given.index.inferred_type == "string")
        if self.with_effects and ("effect_variance" in given if named else length_hint(given) == len(self.names) + 1 and "time_range" in self.names):
            return self.with_effects.parameters(point)
        try:
            values = dict(given) if named else dict(zip(self.names, given, strict=True))
            if "shift" in self.names:
                values.setdefault("shift", 0)
            parameters = Parameters(**{name: float(values.pop(name)) for name in self.names})
            if values:
                raise KeyError(values)
        except (TypeError, ValueError, KeyError):
            *most, last = self.names
            raise InvalidInput(f"give {', '.join(most)} and {last}, by name or in order: {point!r}") from None
        return parameters

    def named(self, point: Point) -> dict[str, float]:
        """The numbers of a point by name, even if they are not just this covariance's. Nothing if it is no point at all."""
        given: Any = point._asdict() if isinstance(point, Parameters) else point
        is_named = isinstance(given, Mapping) or (isinstance(given, pd.Series) and given.index.inferred_type == "string")
        pairs = dict(given).items() if is_named else zip(self.names, given if isinstance(given, Collection) else (), strict=False)
        return {name: float(value) for name, value in pairs if isinstance(value, Real)}

    def allows(self, parameters: Parameters) -> bool:
        """Whether every value is in its parameter's domain."""
        if self.with_effects and len(parameters) > len(self.names):
            return self.with_effects.allows(parameters)
        return all(least <= value <= most for value, (least, most) in zip(parameters, self.domain, strict=True))


def _end(limit: Any, outward: float) -> float:
    """The outermost valid value at one end of a domain."""
    if limit is None:
        return outward
    return float(limit["value"]) if limit["included"] else math.nextafter(limit["value"], -outward)
