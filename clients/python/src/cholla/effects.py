"""Random effects, as the argument `effects` or a formula's `(1|station)` asks for them."""

import re
from collections.abc import Sequence

from .errors import InvalidInput

# The values of `effects` that name no column.
RESERVED = ("none", "(site)")
# A random level that is a whole term of a formula, with the sign before it.
TERM = re.compile(r"([~+])\s*\(\s*1\s*\|\s*(?:([\w.]+)|`([^`]+)`)\s*\)\s*(?=[-+]|$)")
# Any other term in that notation. A bar within a call, as in `I(a | b)`, is Python's.
OTHER_TERM = re.compile(r"[~+]\s*(\([^()|]*\|[^()]*\))")


def split(formula: str, effects: str | None) -> tuple[str, str | None]:
    """The formula without its random term, and the effects that it or the argument names."""
    named = {match[2] or match[3] for match in TERM.finditer(formula)} | ({effects} - {None})
    if len(named) > 1:
        raise InvalidInput(f"a model has the effects of one column, not {sorted(map(str, named))}; keep one")
    rest = TERM.sub(lambda match: "~ 1 " if match[1] == "~" else "", formula)
    for other in OTHER_TERM.finditer(rest):
        if rest.count("(", 0, other.start()) == rest.count(")", 0, other.start()):
            advice = "the only random term is a level, as in (1|station), but see `slopes`"
            raise InvalidInput(f"{other[1]} cannot be fitted; {advice}")
    return rest, next(iter(named), None)


def check_slopes(slopes: Sequence[str], knots: float | None, coefficients: Sequence[str]) -> None:
    """Refuses `slopes` that are not among the mean's `coefficients`, or that come without `knots`."""
    if bool(slopes) == (knots is None):
        raise InvalidInput("give both `slopes` and `knots`, the step between their knots in the units of the range")
    for name in slopes:
        if name not in coefficients:
            raise InvalidInput(f"the slope {name!r} must be among the mean's coefficients, {list(coefficients)}")
