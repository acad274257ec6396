"""A file's column of digits is numbers to a formula, unless that takes it for text, as `state == "06"` does."""

import ast
import re
from collections.abc import Iterator, Sequence

from .comparisons import is_column
from .errors import InvalidInput

# The calls that hold a column's cells against their other arguments. An operator has no name.
SEEKING = ("", "C", "isin", "map", "apply", "replace", "between", "eq", "ne", "lt", "le", "gt", "ge")
SPELLING = r"\.(astype|map|apply)\((str|'str'|'string')\)"


def are_codes(name: str, trees: Sequence[ast.expr], *, is_padded: bool, is_number_too: bool) -> bool:
    """Whether the expressions need a column's cells as they are written.

    Args:
        is_padded: Whether any cell has a leading zero. Otherwise its number is spelt as the cell is.
        is_number_too: Whether the model takes the column for numbers outside these expressions.
    """
    steps = [step for tree in trees for step in _steps(name, tree)]
    if not any(_seeks_digits(*step) for step in steps) and not (is_padded and _need_zeros(name, trees)):
        return False
    if is_number_too or not all(
        _seeks_digits(method, others) or _spells(method, others) or method == "C" for method, others in steps
    ):
        cells = "has leading zeros" if is_padded else "holds digits"
        raise InvalidInput(f"{name!r} {cells}, and is used both as text and as numbers; make one a column of its own")
    return True


def _seeks_digits(method: str, others: Sequence[ast.AST]) -> bool:
    return method in SEEKING and _has_digits(others)


def _need_zeros(name: str, trees: Sequence[ast.expr]) -> bool:
    """Whether an expression takes the column's text apart, or seeks "06" in it, and does not restore the zeros."""
    texts = (text for text in map(ast.unparse, trees) if not re.search(r"\.(zfill|rjust|pad)\(", text))
    steps = (step for text in texts for step in _steps(name, ast.parse(re.sub(SPELLING, "", text), mode="eval")))
    return any(
        method == "str" or (method in SEEKING and any(re.search(r"'0\d", ast.unparse(it)) for it in others))
        for method, others in steps
    )


def _steps(name: str, node: ast.AST) -> Iterator[tuple[str, list[ast.AST]]]:
    """Wherever the column is used: the name of any function or attribute that takes it, and the other operands."""
    method, operands = "", list(ast.iter_child_nodes(node))
    match node:
        case ast.Call(ast.Attribute(owner, method), arguments, keywords):
            # Of `replace(old, new)`, only the first meets the column's cells.
            operands = [owner, *arguments[: 1 if method == "replace" else None], *(it.value for it in keywords)]
        case ast.Call(ast.Name(method), arguments, keywords):
            operands = [*arguments, *(it.value for it in keywords)]
        case ast.Attribute(owner, method):
            operands = [owner]
        case ast.ListComp(each, [ast.comprehension(_, rows)]):
            operands = [rows, ast.Expr(each)]
    others = [it for it in operands if not is_column(it, name)]
    if len(others) < len(operands):
        yield method, others
    for other in others:
        yield from _steps(name, other)


def _spells(method: str, others: Sequence[ast.AST]) -> bool:
    return method == "str" or any(ast.unparse(it) in ("str", "'str'", "'string'") for it in others)


def _has_digits(nodes: Sequence[ast.AST | None]) -> bool:
    """Whether any is text such as "06", lists some, or compares its argument with some."""

    def has(node: ast.AST | None) -> bool:
        match node:
            case ast.Constant(str(text)):
                return bool(re.fullmatch(r"\d[\d.]*", text))
            case ast.List(parts) | ast.Tuple(parts) | ast.Set(parts):
                return _has_digits(parts)
            case ast.Dict(keys):
                return _has_digits(keys)
            case ast.Lambda(_, body) | ast.Expr(body):
                tests = (it for it in ast.walk(body) if isinstance(it, ast.Compare) and isinstance(it.left, ast.Name))
                return any(_has_digits(it.comparators) for it in tests)
        return False

    return any(map(has, nodes))
