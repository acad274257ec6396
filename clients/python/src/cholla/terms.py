"""The response and the terms of the mean: from a list of columns, or from a formula."""

import warnings
from collections.abc import Sequence
from typing import Any

import formulaic  # type: ignore[import-untyped]
import numpy as np
import pandas as pd
from formulaic.errors import DataMismatchWarning, FormulaicError  # type: ignore[import-untyped]

from .errors import InvalidInput
from .table import numeric


class Columns:
    """A value and covariates by name. A covariate that is not numeric is a factor.

    Attributes:
        response: The columns that the value is made of.
        predictors: Those that the mean is made of.
    """

    def __init__(self, value: str, covariates: Sequence[str], intercept: bool) -> None:
        self.response, self.predictors, self.intercept = [value], list(covariates), intercept
        self._levels: dict[str, list[Any]] = {}
        if value in self.predictors:
            raise InvalidInput(f"{value!r} is what the mean explains, so it cannot be a covariate")

    def learn(self, frame: pd.DataFrame) -> "pd.Series[float]":
        """Takes the factors' levels from the data, and returns its values."""
        for name in self.predictors:
            if not pd.api.types.is_numeric_dtype(frame[name]):
                self._levels[name] = list(frame[name].astype("category").cat.remove_unused_categories().cat.categories)
        return numeric(frame[self.response]).iloc[:, 0]

    def design(self, frame: pd.DataFrame) -> pd.DataFrame:
        """A column for each coefficient but the intercept. A factor's levels are compared with its first."""
        columns, has_constant = {}, self.intercept
        for name in self.predictors:
            if name not in self._levels:
                columns[name] = frame[name]
                continue
            levels = self._levels[name]
            if len(unknown := frame[name][~frame[name].isin(levels)]):
                raise InvalidInput(f"{unknown.iloc[0]!r} is not among the levels of {name!r} in the data, {levels}")
            columns |= {f"{name}={level}": frame[name] == level for level in levels[has_constant:]}
            has_constant = True
        return numeric(pd.DataFrame(columns, frame.index))


class Formula:
    """As `Columns`, from a formula such as `log(zinc) ~ soil + poly(elevation, 2)`."""

    def __init__(self, text: str, frame: pd.DataFrame) -> None:
        # Only evaluating it shows which names are columns.
        trial = _evaluate(text, frame, na_action="drop").model_spec
        if not (
            hasattr(trial, "lhs") and all(isinstance(side, formulaic.ModelSpec) for side in (trial.lhs, trial.rhs))
        ):
            raise InvalidInput(f"{text!r} is not a formula such as 'zinc ~ soil + elevation'")
        self._left, self._right = trial.lhs.formula, trial.rhs.formula
        self.response, self.predictors = (
            [str(it) for it in frame if it in side.required_variables] for side in (trial.lhs, trial.rhs)
        )
        self.intercept = any(term == "1" for term in self._right)

    def learn(self, frame: pd.DataFrame) -> "pd.Series[float]":
        """Takes the factors' levels and the bases of polynomials and splines from the data, and returns its values."""
        frame = frame.apply(lambda it: it.cat.remove_unused_categories() if it.dtype == "category" else it)
        self._spec = _matrix(self._right, frame).model_spec
        values = _matrix(self._left, frame)
        if values.shape[1] != 1 or values.model_spec.factor_contrasts:
            raise InvalidInput("the formula needs one numeric response")
        return numeric(pd.DataFrame(values)).iloc[:, 0]

    def design(self, frame: pd.DataFrame) -> pd.DataFrame:
        design = pd.DataFrame(_matrix(self._spec, frame))
        return numeric(design.iloc[:, 1:] if self.intercept else design)


def _matrix(terms: Any, frame: pd.DataFrame) -> Any:
    matrix = _evaluate(terms, frame, na_action="ignore")
    matrix.index = frame.index
    return matrix


def _evaluate(terms: Any, frame: pd.DataFrame, na_action: str) -> Any:
    try:
        with warnings.catch_warnings(), np.errstate(all="ignore"):
            # A level that the data did not have would be taken for the first.
            warnings.simplefilter("error", DataMismatchWarning)
            return formulaic.model_matrix(terms, frame.reset_index(drop=True), context={}, na_action=na_action)
    except DataMismatchWarning as warning:
        raise InvalidInput(f"a factor has a value that is not among its levels in the data: {warning}") from None
    except (FormulaicError, SyntaxError) as error:
        raise InvalidInput(f"the formula cannot be evaluated on the columns {list(frame.columns)}: {error}") from None
