"""Bounds for a user's own optimizer, from the scales of the data.

The domain will not do. Optimizers step to the corners of their bounds, and there its matrix is singular. Some also
scale their steps by the bounds. The factors here were chosen by trial: see journal/bugs/own-optimizers.md.
"""

import re
from collections.abc import Sequence

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .data import Data
from .marks import SENT
from .records import Transform

EARTH_RADIUS_KM = 6371.0
# The median of the square of a standard normal variable.
MEDIAN_SQUARE = 0.455
SAMPLED_GAPS = 1000
# The cluster refuses a scale beyond the exponential of this.
MOST_EXPONENT = 100


def by_name(
    data: Data, transform: Transform | None, slopes: Sequence[str], names: tuple[str, ...]
) -> dict[str, tuple[float, float]]:
    """For the parameters that have a unit, or too wide a domain. An end that the data cannot give is NaN or 0."""
    table = data.table()
    rows, values = len(table), table["value"].to_numpy(float)
    known = {"smoothness": (0.1, 10.0), "ratio": (1e-3, 1.0)}
    if transform:
        least, gap = values.min(), np.median(values) - values.min() or np.ptp(values)
        known["shift"] = min(1e-3 * gap - least, 0 if least > 0 else np.inf), max(100 * gap - least, 0)
        values = np.log(values if least > 0 else values - least + gap)
    squares = pd.Series(_residuals(data, table, values) ** 2)
    by_kind = squares.groupby(table[SENT["pollutant"]].to_numpy() if data.marks.pollutant else np.zeros(rows))
    # A few wild values must not raise the lower ends. And with a large shift the logarithms vary far less.
    low = (by_kind.median().min() / MEDIAN_SQUARE or by_kind.mean().min()) / (100 if transform else 1)
    high = by_kind.mean().max()
    known |= {"variance": (1e-3 * low, 1e3 * high), "nugget": (1e-6 * low, 4 * high)}
    known["range"] = _ranges(_sites(table, data.axes.geographic))
    known |= dict.fromkeys(("effect_variance", "static_variance", "drift_variance"), (0.0, 100 * high))
    if data.marks.time:
        known |= dict.fromkeys(("time_range", "drift_range"), _ranges(table[["time"]].to_numpy(float)))
    known["scale"] = 1e-2 * np.sqrt(low / high), 1e2 * np.sqrt(high / low)
    found = {name: known[stem] for name in names if (stem := re.sub(r"\d+$", "", name)) in known}
    for nth, name in enumerate(slopes, 1):
        column = table[data.sent_covariates[data.covariates.index(name)]].to_numpy(float)
        found[f"slope_variance{nth if nth > 1 else ''}"] = 0.0, 100 * high / np.mean(column[column != 0] ** 2)
    # A term's standard deviation may change the scale by a factor of e^2 at most. A local term is a logarithm already.
    terms = data.spread.names if data.spread else []
    most = {f"scale_{term}": 2 / table[term].std() if term in table else 2.0 for term in terms}
    # The variances are those at the centre. Away from the terms' means, the scale alone can make them far
    # larger or smaller.
    centres = zip(terms, data.spread.centre if data.spread else (), strict=True)
    aside = sum(most[f"scale_{term}"] * abs(table[term].mean() - centre) for term, centre in centres if term in table)
    widening = np.exp(2 * min(aside, MOST_EXPONENT)) if aside > 1e-6 else 1
    for name in (it for it in found if re.search("variance|nugget", it)):
        found[name] = found[name][0] / widening, found[name][1] * widening
    return found | {name: (-it, it) for name, it in most.items()}


def _residuals(data: Data, table: pd.DataFrame, values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Of the mean's fit by ordinary least squares."""
    design = table[data.sent_covariates].to_numpy(float)
    if data.terms.intercept:
        design, values = design - design.mean(0), values - values.mean()
    design = design / np.linalg.norm(design, axis=0).clip(np.finfo(float).tiny)
    residuals: NDArray[np.float64] = values - design @ np.linalg.lstsq(design, values, rcond=None)[0]
    return residuals


def _ranges(places: NDArray[np.float64]) -> tuple[float, float]:
    """The least and the greatest range for rows at these places. In tight clusters, the least follows their spacing."""
    from scipy.spatial import KDTree  # type: ignore[import-untyped, unused-ignore]  # slow to import

    diameter = float(np.linalg.norm(np.ptp(places, axis=0)))
    distinct = pd.DataFrame(places).drop_duplicates().to_numpy()
    gaps, _ = KDTree(distinct).query(distinct[:: len(distinct) // SAMPLED_GAPS + 1], k=[2])
    return min(diameter / len(places), float(np.median(gaps)) / 4), 100 * diameter


def _sites(table: pd.DataFrame, is_geographic: bool) -> NDArray[np.float64]:
    """As points in space."""
    sites: NDArray[np.float64]
    if is_geographic:
        lon, lat = np.radians(table[["lon", "lat"]].to_numpy(float)).T
        sites = EARTH_RADIUS_KM * np.c_[np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]
    else:
        sites = table.filter(["x", "y", "z"]).to_numpy(float)
    return sites
