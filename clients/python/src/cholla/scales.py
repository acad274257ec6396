"""Which scale a limit or a region's mean is on, if a formula transforms its own response."""

import ast
from typing import Literal, TypeAlias

from .errors import InvalidInput

Scale: TypeAlias = Literal["formula"]
OF_REGIONS = "a region's mean of it cannot be turned into the mean value"


def is_linear(node: ast.expr) -> bool:
    """Whether an expression only adds columns and changes their units, so that it commutes with taking a mean."""
    match node:
        case ast.Call(func=ast.Name("I" | "Q"), args=[inner]) | ast.UnaryOp(ast.USub() | ast.UAdd(), inner):
            return is_linear(inner)
        case ast.BinOp(left, ast.Add() | ast.Sub(), right):
            return is_linear(left) and is_linear(right)
        case ast.BinOp(left, ast.Mult() | ast.Div(), right) if _is_number(right):
            return is_linear(left)
        case ast.BinOp(left, ast.Mult(), right) if _is_number(left):
            return is_linear(right)
    return isinstance(node, ast.Name) or _is_number(node)


def _is_number(node: ast.expr) -> bool:
    return not any(isinstance(part, ast.Name) for part in ast.walk(node))


def check(response: str | None, scale: Scale | None, danger: str) -> None:
    """Under a transformed `response`, the user must say that they mean its scale."""
    if scale not in (None, "formula"):
        raise InvalidInput('`scale` can only be "formula"; for the value\'s own units, fit with transform="log"')
    if response is not None and scale is None:
        raise InvalidInput(
            f"this is a prediction of {response}, so {danger}. For the value's own units, model the plain value with "
            f'transform="log". If you mean the scale of {response}, say scale="formula"'
        )
