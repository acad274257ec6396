"""Refuses a formula in which NumPy's arithmetic is not that of numbers, or in which a step mixes types (`mismatches.py`).

The columns are widened beforehand (`integers.py`), but an expression can make integers and truths of its own, and some need theirs whole.
So it is worked out once more with every operation watched, even within a lambda.
"""

import ast
import operator
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import pandas as pd
from formulaic.transforms import TRANSFORMS  # type: ignore[import-untyped]

from . import mismatches
from .errors import InvalidInput
from .operands import Codes

OPERATORS: dict[type, str] = {ast.Add: "add", ast.Sub: "sub", ast.Mult: "mul", ast.Pow: "pow", ast.LShift: "lshift", ast.BitXor: "xor", ast.USub: "neg"}
OPERATORS |= {ast.Mod: "mod", ast.FloorDiv: "floordiv", ast.Eq: "eq", ast.NotEq: "ne"}
OPERATORS |= {ast.Lt: "lt", ast.LtE: "le", ast.Gt: "gt", ast.GtE: "ge", ast.In: "contains", ast.NotIn: "contains"}
COMPARISONS = (operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge)


class _Untrue(BaseException):
    """It is no `Exception`, so that nothing in the expression catches it."""


def check(tree: ast.expr, text: str, columns: Mapping[Any, Any], *, of_new_sites: bool) -> bool:
    """Returns whether the expression makes text of dates."""
    spells_dates, judged = False, set[Any]()

    def watched(function: Callable[..., Any], /, *operands: Any, **options: Any) -> Any:
        nonlocal spells_dates
        found = _watched(of_new_sites, function, *operands, **options)
        # A lambda compares cell by cell. Plain numbers mix nothing, and each text is judged once.
        if type(found) is bool and function in COMPARISONS and (kinds := set(map(type, operands))) <= {int, float, str}:
            if str not in kinds or (function, operands) in judged:
                return found
            judged.add((function, operands))
        if not of_new_sites and (mismatch := mismatches.in_step(found, function, operands, options)):
            raise _Untrue(mismatch)
        spells_dates = spells_dates or mismatches.spells_dates(found, function, operands)
        return found

    names = {**TRANSFORMS, "Q": columns.__getitem__, **columns, "_watched": watched, "_operator": operator}
    names |= {"_getattr": getattr, "_format": format}
    try:
        # What fails is reported when the whole formula is evaluated.
        with suppress(Exception), np.errstate(all="ignore"):
            if not of_new_sites and mismatches.makes_labels_of_codes(tree, columns):
                raise _Untrue(mismatches.TEXT_AND_NUMBERS)
            eval(compile(ast.fix_missing_locations(ast.Expression(_Watching().visit(tree))), "formula", "eval"), names)
    except _Untrue as untrue:
        raise InvalidInput(f"{text!r} {untrue}") from None
    return spells_dates


class _Watching(ast.NodeTransformer):
    def visit(self, node: ast.AST) -> Any:
        node, watched = self.generic_visit(node), ast.Name("_watched", ast.Load())
        if isinstance(node, ast.Call):
            return ast.Call(watched, [node.func, *node.args], node.keywords)
        if isinstance(node, ast.Attribute) and node.attr == "str":
            return ast.Call(watched, [ast.Name("_getattr", ast.Load()), node.value, ast.Constant("str")], [])
        if isinstance(node, ast.FormattedValue) and node.conversion < 0 and not node.format_spec:
            node.value = ast.Call(watched, [ast.Name("_format", ast.Load()), node.value], [])
        if isinstance(node, ast.BinOp | ast.UnaryOp) and type(node.op) in OPERATORS:
            function = ast.Attribute(ast.Name("_operator", ast.Load()), OPERATORS[type(node.op)], ast.Load())
            return ast.Call(watched, [function, *([node.left, node.right] if isinstance(node, ast.BinOp) else [node.operand])], [])
        if isinstance(node, ast.Compare) and len(node.ops) == 1 and type(node.ops[0]) in OPERATORS:
            function = ast.Attribute(ast.Name("_operator", ast.Load()), OPERATORS[type(node.ops[0])], ast.Load())
            is_sought = isinstance(node.ops[0], ast.In | ast.NotIn)
            call = ast.Call(watched, [function, *[node.left, *node.comparators][:: -1 if is_sought else 1]], [])
            return ast.UnaryOp(ast.Not(), call) if isinstance(node.ops[0], ast.NotIn) else call
        return node


def _watched(of_new_sites: bool, function: Callable[..., Any], /, *operands: Any, **options: Any) -> Any:
    found = function(*operands, **options)
    kind = _kind(found)
    if function is operator.xor and kind != "b" and not isinstance(found, bool):
        raise _Untrue("has a `^`, which is no power in Python; write `**` for that, or `np.bitwise_xor`")
    if kind == "b" and any(function is it for it in (operator.add, np.add, operator.neg)):
        raise _Untrue("adds truth values, or negates one; write `1 * a + b` to count them, or `a | b` for either")
    # New sites get the data's types. So only a fit that an earlier release saved rounds them, as it did its data.
    if kind == "f" and not of_new_sites and isinstance(function, np.ufunc) and found.dtype.itemsize < 8 and "f" not in map(_kind, operands):
        raise _Untrue("loses digits, as it computes with truth values or narrow integers; write `.astype(float)` after them")
    if kind in ("i", "u") and _has_wrapped(found, function, operands, options):
        raise _Untrue("computes what its integers cannot hold; write `.astype(float)` after them")
    if _takes_lost_digits(function, operands):
        raise _Untrue("needs digits that its numbers have lost; give them as integers or as text")
    return found


def _takes_lost_digits(function: Callable[..., Any], operands: tuple[Any, ...]) -> bool:
    """Whether a step depends on the last digits of doubles that stand for long integers. Those beyond 1e20 are no serial numbers."""
    is_division = any(function is it for it in (operator.mod, operator.floordiv, np.mod, np.floor_divide))
    # The hours of a count of nanoseconds do not depend on its last digits.
    if not (function is operator.eq or function is operator.ne or (is_division and np.all(np.abs(operands[1]) < 1e9))):
        return False
    sides = [np.asarray(it) for it in operands]
    long = [it.dtype.kind for it in sides if it.dtype.kind in "iuf" and ((abs(it) >= 2**53) & (abs(it) < 1e20)).any()]
    # Nor does whether they equal a number of another size.
    return "f" in long and (is_division or len(long) == 2)


def _has_wrapped(found: Any, function: Callable[..., Any], operands: tuple[Any, ...], options: dict[str, Any]) -> bool:
    """Whether the same step with doubles is beyond the integers' limits. One that takes no doubles does no arithmetic, but for a shift."""
    with suppress(Exception):
        if function is operator.lshift or function is np.left_shift:
            function = np.ldexp
            operands = np.asarray(operands[0], float), operands[1]
        else:
            if _kind(owner := getattr(function, "__self__", None)) in ("i", "u"):
                function = getattr(_as_doubles(owner), function.__name__)
            operands = tuple(map(_as_doubles, operands))
        real, limits = np.asarray(function(*operands, **options)), np.iinfo(np.asarray(found).dtype)
        return real.dtype.kind == "f" and bool(((real < limits.min) | (real >= limits.max + 1.0)).any())
    return False


def _kind(value: Any) -> str | None:
    return str(value.dtype.kind) if isinstance(value, pd.Series | np.ndarray | np.generic) else None


def _as_doubles(value: Any) -> Any:
    return value.astype(float) if _kind(value) in ("i", "u") or isinstance(value, Codes) else value
