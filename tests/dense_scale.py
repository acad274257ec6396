"""A model whose standard deviation varies, by dense algebra. Unlike Cholla, it puts the scale in the matrix."""

from collections.abc import Mapping
from typing import Any

import dense_models
import numpy as np
import pandas as pd
from dense_effects import Mixed
from numpy.typing import NDArray

Numbers = NDArray[np.float64]


def scales(rows: pd.DataFrame, parameters: Mapping[str, float], data: pd.DataFrame) -> Numbers:
    """Each term is centred at its mean over the `data`."""
    slopes = {name.removeprefix("scale_"): value for name, value in parameters.items() if name.startswith("scale_")}
    exponents = [slope * (rows[term].to_numpy(float) - data[term].mean()) for term, slope in slopes.items()]
    return np.exp(sum(exponents, np.zeros(len(rows))))


class Scaled(Mixed):
    def between(self, a: pd.DataFrame, b: pd.DataFrame, parameters: Any = None) -> Numbers:
        parameters = parameters or self.parameters
        return super().between(a, b, parameters) * np.outer(*(scales(it, parameters, self.data) for it in (a, b)))

    def matrix(self, parameters: Mapping[str, float]) -> Numbers:
        nuggets = (
            dense_models.nuggets(self.data, parameters).astype(float) * scales(self.data, parameters, self.data) ** 2
        )
        return self.between(self.data, self.data, parameters) + np.diag(nuggets + self.data.get("noise", 0))
