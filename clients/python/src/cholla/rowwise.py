"""Which terms of a formula mean the same at new sites.

`I(h - h.mean())` would be centred anew there. No trial on some rows can show that a term is free of the others, so its
syntax must: it is built from columns, scalars and the functions that are listed here.
"""

import ast
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import numpy as np

from .errors import InvalidInput

# Each argument may be a column. So it may in NumPy's ufuncs. A name that starts with a dot is a method.
ELEMENTWISE = (
    "I", "abs", "pow", "float", "int", "log", "log2", "log10", "exp", "exp2", "exp10", "np.where", "np.clip",
    "np.sinc", "np.isclose", "np.nan_to_num", "np.float32", "np.float64", "np.int32", "np.int64", "np.timedelta64",
    "np.datetime64", ".abs", ".clip", ".where", ".mask", ".fillna", ".between", ".isna", ".notna", ".isnull",
    ".notnull", ".add", ".sub", ".mul", ".div", ".truediv", ".floordiv", ".mod", ".pow", ".eq", ".ne", ".lt", ".le",
    ".gt", ".ge",
)
# Only the first argument, or a method's owner, may be a column. The others are settings, of any shape.
WITH_SETTINGS = (
    "round", "hashed", "np.round", "np.around", "np.isin", "np.digitize", "np.interp", "np.asarray", "np.array",
    ".astype", ".round", ".isin", ".map", ".replace", ".to_numpy",
)
# Likewise. Formulaic keeps what these have learnt from the data, however deep in a term they are.
STATEFUL = ("C", "center", "scale", "standardize", "poly", "bs", "cc", "cr", "cs")
# All else under `.dt` and `.str` is by row.
ACROSS_ROWS = ("cat", "get_dummies", "freq", "tz_localize")


def is_by_row(tree: ast.expr, columns: Collection[str]) -> bool:
    return _Syntax(columns).is_by_row(tree)


def check(tree: ast.expr, text: str, columns: Collection[str]) -> None:
    if not is_by_row(tree, columns):
        raise InvalidInput(
            f"the term {text!r} depends on the other rows, or uses a function that is not known to go row by row, so "
            "it may mean something else at new sites; make it a column of the data and of the new sites, write out "
            "the number that it takes from the data, or use center() or scale()"
        )


@dataclass(frozen=True)
class _Syntax:
    """A formula sees no names of the user's but the `columns`, so only those can mask a function."""

    columns: Collection[str]

    def is_by_row(self, node: ast.AST) -> bool:
        """Whether this is a scalar, or has for each row a value that depends on that row alone."""
        match node:
            case ast.Constant() | ast.Name() | ast.Call(ast.Name("Q"), [ast.Constant()]):
                return True
            case ast.BinOp(left, operator, right):
                return not isinstance(operator, ast.MatMult) and self._are_by_row([left, right])
            case ast.UnaryOp(_, operand):
                return self.is_by_row(operand)
            case ast.Compare(left, [operator], [right]):
                return not isinstance(operator, ast.In | ast.NotIn) and self._are_by_row([left, right])
            case ast.Attribute(ast.Attribute(owner, "dt" | "str"), name):
                return name not in ACROSS_ROWS and self.is_by_row(owner)
            case ast.Attribute(ast.Call(ast.Attribute(_, "isocalendar")) as owner, "year" | "week" | "day"):
                return self.is_by_row(owner)
            case ast.Attribute(owner, "values"):
                return self.is_by_row(owner)
            case ast.Attribute(_, name):
                return self._name(node) == f"np.{name}" and isinstance(getattr(np, name, None), float)
            case ast.Subscript(ast.Attribute(owner, "str"), part):
                return self.is_by_row(owner) and self._are_settings([part])
            case ast.Subscript(table, key):
                return self._are_settings([table]) and not self._are_settings([key]) and self.is_by_row(key)
            case ast.ListComp(each, [ast.comprehension(_, rows, [])]):
                return self._are_settings([each]) and not self._are_settings([rows]) and self.is_by_row(rows)
            case ast.Call(function, arguments, keywords):
                return self._is_call_by_row(function, [*arguments, *(it.value for it in keywords)])
        return False

    def _is_call_by_row(self, function: ast.expr, arguments: list[ast.expr]) -> bool:
        name = self._name(function)
        if isinstance(function, ast.Attribute) and name.startswith("."):
            if self._name(function.value) in (".dt", ".str"):
                return self.is_by_row(function) and self._are_settings(arguments)
            arguments = [function.value, *arguments]
        ufunc = getattr(np, name[3:], None) if name.startswith("np.") else None
        if name in ELEMENTWISE or (isinstance(ufunc, np.ufunc) and ufunc.signature is None):
            return self._are_by_row(arguments)
        if name in ("np.select", "np.column_stack"):
            return all(self._are_by_row(getattr(it, "elts", [it])) for it in arguments)
        if name in WITH_SETTINGS + STATEFUL or (name == ".apply" and list(map(type, arguments[1:])) == [ast.Lambda]):
            return self._are_by_row(arguments[:1]) and self._are_settings(arguments[1:])
        return False

    def _name(self, node: ast.AST) -> str:
        match node:
            case ast.Name(name) if name not in self.columns:
                return name
            case ast.Attribute(owner, name):
                return f"np.{name}" if self._name(owner) == "np" else f".{name}"
        return ""

    def _are_by_row(self, nodes: Sequence[ast.AST]) -> bool:
        return all(map(self.is_by_row, nodes))

    def _are_settings(self, nodes: Sequence[ast.AST]) -> bool:
        names = {it.id for node in nodes for it in ast.walk(node) if isinstance(it, ast.Name)}
        return not names & {"Q", *self.columns}
