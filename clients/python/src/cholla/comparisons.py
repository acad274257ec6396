"""A formula gets dates that are written as text as just that. But where it compares them, it means dates."""

import ast
import re
from collections.abc import Sequence
from itertools import pairwise

PLAIN_MOMENT = r"\d{4}-\d\d-\d\d([ T]\d\d(:\d\d){1,2})?"
ORDERS = (ast.Lt, ast.LtE, ast.Gt, ast.GtE)


def is_ranked(name: str, trees: Sequence[ast.expr]) -> bool:
    """Whether some expression asks if a column is less or greater than something."""
    return any(isinstance(operator, ORDERS) for operator, _ in _comparisons(name, trees))


def is_only_compared_with_dates(name: str, trees: Sequence[ast.expr]) -> bool:
    """Whether the expressions do nothing with a column but compare it with text such as "2024-02-15"."""
    dates = [
        it
        for _, it in _comparisons(name, trees)
        if isinstance(it, ast.Constant) and re.fullmatch(PLAIN_MOMENT, str(it.value))
    ]
    return 0 < len(dates) == sum(_is_column(node, name) for tree in trees for node in ast.walk(tree))


def _comparisons(name: str, trees: Sequence[ast.expr]) -> list[tuple[ast.cmpop, ast.expr]]:
    """Each with its other side."""
    nodes = [node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.Compare)]
    pairs = [pair for it in nodes for pair in zip(it.ops, pairwise([it.left, *it.comparators]), strict=True)]
    return [
        (operator, other) for operator, sides in pairs for own, other in (sides, sides[::-1]) if _is_column(own, name)
    ]


def _is_column(node: ast.AST, name: str) -> bool:
    return isinstance(node, ast.Name | ast.Call) and ast.unparse(node) in (name, f"Q({name!r})")
