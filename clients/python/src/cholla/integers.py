"""Whether a step of a formula's expression needs its integers whole, or as doubles.

Integers wrap round. Doubles are spelt `2.0`, lose digits, and are no index. No list could name every function that minds, so each
step is tried both ways. Where they differ, Python's unbounded integers tell which is right.
"""

import ast
import copy
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import pandas as pd
from formulaic.transforms import TRANSFORMS  # type: ignore[import-untyped]
from numpy.typing import NDArray
from pandas.api.types import infer_dtype

STEPS = (ast.BinOp, ast.UnaryOp, ast.Compare, ast.Call, ast.Subscript, ast.ListComp)

Outcome = NDArray[Any] | None
"""A step's values, or nothing if it failed."""


def needs(step: ast.expr, columns: Mapping[Any, Any], integers: set[str]) -> tuple[set[str], set[str]]:
    """Which of the columns of `integers` it needs whole, and which as doubles."""
    whole = outcome(step, columns)
    converted = _OperandsConverted().generic_visit(copy.deepcopy(step))
    real = outcome(converted, columns, _as_doubles)
    if agree(whole, real):
        return set(), set()
    doubled = {name: outcome(step, {**columns, name: _as_doubles(columns[name])}) for name in integers}
    decisive = {name for name in integers if not agree(whole, doubled[name])}
    if whole is None or _exceeds(real, whole.dtype):
        return set(), decisive
    # A step may also wrap round within, and return something small.
    exact = outcome(converted, columns, _as_unbounded)
    if exact is not None and infer_dtype(exact) in ("integer", "floating", "mixed-integer-float", "boolean"):
        exact = exact.astype(float)
    # They are objects, of which `&` gives truths and NumPy spells no labels. So they cannot speak against bit masks or labels.
    if real is None or agree(exact, whole) or (whole.dtype.kind not in "biuf" and not agree(exact, real)):
        return decisive, set()
    # NumPy's functions take no such integers. Then doubles will do, if they have all the digits.
    is_right = all(columns[name].abs().max() < 2**53 for name in decisive) if exact is None else agree(exact, real)
    return set() if is_right else decisive, decisive


class _OperandsConverted(ast.NodeTransformer):
    """The operands themselves are still worked out from integers, so a difference is due to the one step."""

    def visit(self, node: ast.AST) -> ast.AST:
        if isinstance(node, (ast.Name, *STEPS)) and not isinstance(getattr(node, "ctx", None), ast.Store):
            return ast.Call(ast.Name("_convert", ast.Load()), [node], [])
        return self.generic_visit(node)


def _as_doubles(operand: Any) -> Any:
    is_whole = isinstance(operand, pd.Series | np.ndarray | np.generic) and operand.dtype.kind in "iu"
    return operand.astype(float) if is_whole else operand


def _as_unbounded(operand: Any) -> Any:
    is_whole = isinstance(operand, pd.Series | np.ndarray | np.generic) and operand.dtype.kind in "iu"
    return operand.astype(object) if is_whole else operand


def outcome(step: Any, columns: Mapping[Any, Any], convert: Callable[[Any], Any] | None = None) -> Outcome:
    names = {**TRANSFORMS, "Q": columns.__getitem__, **columns, "_convert": convert}
    try:
        with np.errstate(all="ignore"):
            found = eval(compile(ast.fix_missing_locations(ast.Expression(step)), "formula", "eval"), names)
            # Through the proxy that `C()` returns, NumPy takes text for four times as long, and reads beyond the array.
            found = getattr(found, "__wrapped__", found)
            return np.ravel(np.asarray(list(found.values()) if isinstance(found, dict) else found))
    except Exception:  # What fails both ways is reported when the whole formula is evaluated.
        return None


def agree(one: Outcome, other: Outcome) -> bool:
    if one is None or other is None or one.shape != other.shape:
        return one is other
    if one.dtype.kind in "biuf" and other.dtype.kind in "biuf":
        return np.allclose(one, other, rtol=1e-12, atol=0, equal_nan=True)
    return pd.Series(one, dtype=object).equals(pd.Series(other, dtype=object))


def _exceeds(real: Outcome, kind: np.dtype[Any]) -> bool:
    """Whether integers of this kind cannot hold the numbers. Python's own are objects, which would be taken for labels."""
    if real is None or real.dtype.kind != "f" or kind.kind not in "iuO":
        return False
    limits = np.iinfo(np.int64 if kind.kind == "O" else kind)
    return not ((real == np.round(real)) & (real >= limits.min) & (real < limits.max + 1.0)).all()
