"""A formula gets dates that are written as text as just that. But where it compares them, it means dates."""

import ast
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Any

import pandas as pd

PLAIN_MOMENT = r"\d{4}-\d\d-\d\d([ T]\d\d(:\d\d){1,2})?"
ORDERS = (ast.Lt, ast.LtE, ast.Gt, ast.GtE)
MIRRORED: dict[type, type] = dict(zip(ORDERS, (ast.Gt, ast.GtE, ast.Lt, ast.LtE), strict=True))
# The methods that compare a column with each of their arguments. `between` may leave out its ends.
METHODS = {"lt": ast.Lt, "le": ast.LtE, "gt": ast.Gt, "ge": ast.GtE, "between": ast.LtE}


def needs_alike_spelling(name: str, trees: Sequence[ast.expr]) -> bool:
    """Whether some expression asks if a column is less or greater than something, or seeks a date in it."""
    return any(operator in ORDERS or _is_date(other) for operator, other in _comparisons(name, trees))


def is_only_compared_with_dates(name: str, trees: Sequence[ast.expr]) -> bool:
    """Whether the expressions do nothing with a column but compare it with text such as "2024-02-15"."""
    dates = [
        it
        for operator, it in _comparisons(name, trees)
        if operator is not ast.In and isinstance(it, ast.Constant) and re.fullmatch(PLAIN_MOMENT, str(it.value))
    ]
    return 0 < len(dates) == sum(is_column(node, name) for tree in trees for node in ast.walk(tree))


def ranks_rightly(text: "pd.Series[Any]", trees: Sequence[ast.expr]) -> bool:
    """Whether text compares as its dates would. That of a midnight comes after that of its bare date."""
    moments = text.dropna().drop_duplicates()
    shapes = set(moments.str.replace(r"\d", "0", regex=True))
    for operator, other in _comparisons(str(text.name), trees):
        written = str(other.value) if isinstance(other, ast.Constant) else "0000-00-00"
        shape, offsets = re.sub(r"\d", "0", written), _offsets([written])
        if operator in ORDERS:
            # Where one is the start of the other, the shorter comes first, even if the rest is all zeros.
            is_alike = all(
                it.startswith(shape) or (shape.startswith(it) and re.match("[ T:.0]*[1-9]", written[len(it) :]))
                for it in shapes
            )
            # What follows the time of day matters only in a tie.
            clock = re.sub(r"(?<=:\d\d)(Z|[+-][\d:]+)$", "", written)
            if clock != written and not moments.str.startswith(clock).any():
                is_alike = all(it.startswith(shape[: len(clock)]) for it in shapes) or is_alike
            are_ties_right = operator in (ast.Lt, ast.GtE) or set(map(len, shapes)) <= {8, 10} or shapes == {shape}
            if not (shape.startswith("0000") and is_alike and are_ties_right) or (
                offsets and _offsets(moments) - offsets
            ):
                return False
        elif _is_date(other) and (shapes - {shape} or offsets - _offsets(moments)):
            return False
    return True


def _is_date(node: ast.expr) -> bool:
    return isinstance(node, ast.Constant) and bool(re.match(PLAIN_MOMENT, str(node.value)))


def _offsets(moments: Iterable[str]) -> set[int]:
    """Those that the moments name, with 130 for +01:30."""
    times = (it[10:].replace("Z", "+0").replace(":", "") for it in moments)
    return {int(offset) for it in times for offset in re.findall(r"[+-]\d+$", it)}


def _comparisons(name: str, trees: Sequence[ast.expr]) -> Iterator[tuple[type, ast.expr]]:
    """Each as if the column were on its left, with its other side."""
    for node in (node for tree in trees for node in ast.walk(tree)):
        match node:
            case ast.Call(ast.Attribute(owner, method), arguments) if method in METHODS and is_column(owner, name):
                yield from ((METHODS[method], it) for it in arguments[:2][-1:])
            case ast.Call(ast.Attribute(owner, "isin"), [listed]) | ast.Call(ast.Attribute(_, "isin"), [owner, listed]):
                yield from ((ast.In, it) for it in getattr(listed, "elts", ()) if is_column(owner, name))
            case ast.Compare(first, operators, others):
                for operator, (left, right) in zip(map(type, operators), pairwise([first, *others]), strict=True):
                    if is_column(left, name):
                        yield operator, right
                    elif is_column(right, name):
                        yield MIRRORED.get(operator, operator), left


def is_column(node: ast.AST, name: str) -> bool:
    return isinstance(node, ast.Name | ast.Call) and ast.unparse(node) in (name, f"Q({name!r})")
