"""A validation's rows and scores in the value's own units, for a model of `log(value + shift)`."""

from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .prediction import exceedance

Numbers = NDArray[np.float64]


def rows(value: Numbers, log_mean: Numbers, log_variance: Numbers, shift: float) -> pd.DataFrame:
    """From the predictions of the measurements' logarithms. A row has no mean if its variance is infinite."""
    with np.errstate(over="ignore"):
        variance = -np.expm1(-log_variance) * np.exp(2 * (np.nan_to_num(log_mean) + log_variance))
    log_mean = np.where(np.isinf(variance), np.nan, log_mean)
    mean, z = np.exp(log_mean + log_variance / 2) - shift, (np.log(value + shift) - log_mean) / np.sqrt(log_variance)
    columns = {"value": value, "mean": mean, "variance": variance, "z": z}
    return pd.DataFrame(columns).assign(log_mean=log_mean, log_variance=log_variance)


def scores(scored: pd.DataFrame, half: float, level: float) -> dict[str, Any]:
    """Those that have units. `half` is the normal quantile of `level`. The CRPS is that of Baran and Lerch (2015)."""
    z, deviation = scored["z"].to_numpy(), np.sqrt(scored["log_variance"].to_numpy())
    value, mean, lower, upper = (np.exp(scored["log_mean"] + it * deviation) for it in (z, deviation / 2, -half, half))
    tails = exceedance(z - deviation, 1, 0) - exceedance(-deviation, 2, 0)
    return {
        "rmse": np.sqrt(np.mean((value - mean) ** 2)),
        "mae": np.mean(abs(value - mean)),
        "crps": np.mean(value * (2 * exceedance(z, 1, 0) - 1) - 2 * mean * tails),
        "interval_score": np.mean(upper - lower + 2 / (1 - level) * abs(value - np.clip(value, lower, upper))),
    }
