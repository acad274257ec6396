"""Drawing. Imported on first use, because Matplotlib is slow to load."""

from typing import Any

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd
from matplotlib.axes import Axes
from matplotlib.collections import Collection
from numpy.typing import NDArray

from . import longitudes
from .errors import InvalidInput


def _axes(ax: Axes | None) -> Axes:
    return ax or plt.subplots(layout="constrained")[1]


def surface(
    sites: pd.DataFrame, values: NDArray[np.float64], label: str, geographic: bool, ax: Axes | None, style: Any
) -> Axes:
    if sites.shape[1] == 3 and sites.iloc[:, 2].nunique() > 1:
        raise InvalidInput("a map shows one level; predict at a single value of the third coordinate")
    ax = _axes(ax)
    x, y = sites.iloc[:, 0].to_numpy(), sites.iloc[:, 1].to_numpy()
    x = longitudes.contiguous(x.astype(float), y.astype(float)) if geographic else x
    (xs, column), (ys, row) = np.unique(x, return_inverse=True), np.unique(y, return_inverse=True)
    drawn: Collection
    if min(len(xs), len(ys)) > 1 and len(xs) * len(ys) == len(values):
        image = np.full((len(ys), len(xs)), np.nan)
        image[row, column] = values
        drawn = ax.pcolormesh(xs, ys, image, **style)
    else:
        drawn = ax.scatter(x, y, c=values, **{"s": 8, "linewidths": 0} | style)
    ax.set(xlabel=sites.columns[0], ylabel=sites.columns[1])
    ax.set_aspect(1 / max(np.cos(np.radians((ys[0] + ys[-1]) / 2)), 0.1) if geographic else 1)
    ax.figure.colorbar(drawn, cax=ax.inset_axes((1.03, 0, 0.04, 1)), label=label)
    return ax


def convergence(history: pd.DataFrame, ax: Axes | None) -> Axes:
    ax = _axes(ax)
    shortfall = history["loglik"].max() - history["loglik"]
    ax.plot(shortfall, ".", color="0.6", label="each evaluation")
    ax.plot(shortfall.cummin().ffill(), drawstyle="steps-post", label="best so far")
    ax.set_yscale("symlog", linthresh=0.01)
    ax.set(xlabel="evaluation", ylabel="log-likelihood below the best")
    ax.legend()
    return ax
