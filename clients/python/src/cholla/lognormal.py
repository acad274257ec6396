"""A validation's rows in the value's own units, for a model of `log(value + shift)`."""

import numpy as np
import pandas as pd
from numpy.typing import NDArray

Numbers = NDArray[np.float64]


def rows(value: Numbers, log_mean: Numbers, log_variance: Numbers, shift: float) -> pd.DataFrame:
    """From the predictions of the measurements' logarithms. A row has no mean if its variance is infinite."""
    with np.errstate(over="ignore"):
        variance = -np.expm1(-log_variance) * np.exp(2 * (np.nan_to_num(log_mean) + log_variance))
    log_mean = np.where(np.isinf(variance), np.nan, log_mean)
    mean, z = np.exp(log_mean + log_variance / 2) - shift, (np.log(value + shift) - log_mean) / np.sqrt(log_variance)
    columns = {"value": value, "mean": mean, "variance": variance, "z": z}
    return pd.DataFrame(columns).assign(log_mean=log_mean, log_variance=log_variance)
