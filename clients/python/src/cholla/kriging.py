"""One evaluation that predicts, with its sites and its result in files if they are large."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from . import errors
from .files import as_csv, from_csv
from .placement import Placement
from .series import Series

# A request may list this many sites, and this many numbers.
LISTED_SITES = 4096
LISTED_NUMBERS = 27 * 4096
# The columns that a prediction may have between its variance and its draws, in order.
FURTHER = ("lower", "upper", "log_mean", "log_variance", "scale")


@dataclass(frozen=True)
class Kriged:
    """`rows` has the mean, the variance and then any draws of each site. `further` has any other columns, by name."""

    rows: NDArray[np.float64]
    mean_error_bound: float
    variance_error_bound: float
    further: dict[str, NDArray[np.float64]]
    sites_repeat: bool = False
    withholds_period_errors: bool = False
    warnings: tuple[str, ...] = ()

    def gaussian(self) -> NDArray[np.float64]:
        """The mean and the variance of each site, on the scale where the model is Gaussian."""
        if "log_mean" not in self.further:
            return self.rows
        return np.column_stack([self.further["log_mean"], self.further["log_variance"]])


def krige(placement: Placement, request: dict[str, Any], sites: pd.DataFrame | None, progress: bool | None) -> Kriged:
    """At `sites`, which have the cluster's columns. Without them, each row of the data is left out in turn."""
    try:
        with placement.cluster.loan() as loan:
            return _krige(placement, request, sites, progress, loan)
    except (errors.Inaccurate, errors.NotPositiveDefinite):
        if sites is None or len(sites) <= _most_listed(sites) or "draws" in request or "regions" in request:
            raise
    # Only listed sites can be kriged in double-double.
    most = _most_listed(sites)
    parts = [krige(placement, request, sites[first : first + most], progress) for first in range(0, len(sites), most)]
    bounds = max(part.mean_error_bound for part in parts), max(part.variance_error_bound for part in parts)
    further = {name: np.concatenate([part.further[name] for part in parts]) for name in parts[0].further}
    return Kriged(np.vstack([part.rows for part in parts]), *bounds, further, warnings=tuple(dict.fromkeys(it for part in parts for it in part.warnings)))


def _most_listed(sites: pd.DataFrame) -> int:
    return min(LISTED_SITES, LISTED_NUMBERS // sites.shape[1])


def _krige(
    placement: Placement, request: dict[str, Any], sites: pd.DataFrame | None, progress: bool | None, loan: str
) -> Kriged:
    if sites is None:
        request = request | {"leave_one_out": "leave_sites_out" not in request}
    elif len(sites) <= _most_listed(sites):
        request = request | {"predict": sites.to_dict("list")}
    else:
        # A dataset must have values, though those of new sites are never read.
        csv = as_csv(pd.concat([sites.drop(columns="value", errors="ignore"), pd.Series(0, sites.index, name="value")], axis=1))
        request = request | {"predict_at": placement.cluster.upload(csv, loan, missing="none")}
    (evaluation,) = Series(placement.cluster, placement.dataset, loan).run([request | {"map_only": True}], 1, progress)
    if "error" in evaluation:
        raise errors.from_json(evaluation["error"])
    found = evaluation["prediction"]
    for warning in found.get("warnings", []):
        errors.warn(warning, errors.PredictionWarning)
    if "file" in found:
        columns = from_csv(placement.cluster.download(found["file"]))
        further = {name: columns.pop(name).copy() for name in list(columns)[2:] if not name.startswith("draw")}
        rows = np.array(list(columns.values())).T
    else:
        rows = np.column_stack([found["mean"], found["variance"]])
        further = {name: np.array(found[name]) for name in FURTHER if name in found}
    of_mean, of_variance = (found.get(f"{name}_error_bound", np.inf) for name in ("mean", "variance"))
    return Kriged(rows, of_mean, of_variance, further, "sites_repeat" in found, "withholds_period_errors" in found, tuple(found.get("warnings", ())))
