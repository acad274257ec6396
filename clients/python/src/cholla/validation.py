"""How well a model predicts measurements that it has not seen."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from . import lognormal
from .cluster import Cluster, default_cluster
from .errors import DataWarning, InvalidInput, PredictionWarning, TooLarge, renumbering, warn
from .files import as_csv
from .kriging import krige
from .placement import Placement
from .table import check_digits

if TYPE_CHECKING:
    from matplotlib.axes import Axes

USUAL_FOLDS = 10
SCORES = ("rmse", "mae", "crps", "interval_score", "coverage", "mean_squared_z")
GROUP_SCORES = ["n", "rmse", "crps", "interval_score", "coverage", "mean_squared_z"]
# What the earlier terms leave of a covariate is only rounding below the first share of its length, and sets a row apart
# above the second.
ROUNDING, APART = 1e-12, 1e-9


@dataclass(frozen=True, eq=False)
class Validation:
    """Each measurement beside its prediction from other data.

    Attributes:
        rows: The coordinates, `value`, `mean`, the `variance` of the measurement, the standardized residual `z`, and
            perhaps the `fold`. A row that alone, or with its fold, determines a coefficient has no mean, and is not
            scored. A coordinate with one of those names is put in brackets, as in `(z)`. Under a transform all are in
            the value's own units, but `z` is that of its logarithm, whose `log_mean` and `log_variance` follow.
            After a screening, `flagged` is the length of the fault that a row is in, or 0.
            If a huge known noise sets some rows aside, `set_aside` marks them, and they are not scored.
        by_site: Where sites repeat and no folds were asked for, the same with each whole site left out. That shows how
            well the model maps, whereas a row that is left out alone is mostly predicted by its own site.
        warnings: What to know before trusting it, such as that coverage differs between regions by more than chance.
        by: If `validate` was given `by`, the scores of each of its levels, for intervals of 95%.
    """

    rows: pd.DataFrame = field(repr=False)
    geographic: bool = field(repr=False)
    by_site: "Validation | None" = None
    warnings: tuple[str, ...] = ()
    _cluster: Cluster | None = field(default=None, repr=False)
    # The cluster's scores, by their level and the hash of their rows.
    _answers: dict[tuple[float, bytes], Any] = field(default_factory=dict, repr=False)
    by: pd.DataFrame | None = field(default=None, repr=False)

    def __repr__(self) -> str:
        aside = self.rows["set_aside"].sum() if "set_aside" in self.rows else 0
        note = f"\nRows set aside by their noise, and not scored: {aside:,}" if aside else ""
        note += "" if self.by is None else f"\n\n{self.by.to_string()}"
        if self.by_site is None:
            return self.scores().to_string() + note
        both = {"whole sites left out": self.by_site.scores(), "single rows left out": self.scores()}
        return pd.DataFrame(both).to_string() + note

    def scores(self, level: float = 0.95) -> "pd.Series[float]":
        """RMSE, MAE and CRPS, and the interval score and coverage of the central intervals at `level`. The cluster works them out."""
        if not 0 < level < 1:
            raise InvalidInput("`level` must lie between 0 and 1")
        answer = self._ask(level)
        return pd.Series({name: answer[name] for name in SCORES}, dtype=float)

    def _examined(self, labels: "pd.Series[Any] | None", places: NDArray[np.float64] | None) -> "Validation":
        """With the scores of the rows that have each of the `labels`, and a warning if coverage depends on their `places`.

        Those are two coordinates, after the number of any group or block that was held out.
        """
        further, query = list[Any](), ""
        if labels is not None:
            numbers, levels = pd.factorize(labels, sort=True, use_na_sentinel=False)
            further, query = [numbers], "&by=true"
        if places is not None:
            further, query = [*further, *places.T], f"{query}&sites=true" + "&held=true" * (places.shape[1] > 2)
        answer = self._ask(0.95, query, [column[self._is_scored] for column in further])
        for warning in (uneven := tuple(answer.get("warnings", ()))):
            warn(warning, PredictionWarning)
        by = None
        if labels is not None:
            groups = [answer.get("by", {}).get(str(number), {"n": 0}) for number in range(len(levels))]
            by = pd.DataFrame(groups, pd.Index(levels, name=labels.name), GROUP_SCORES).astype(dict.fromkeys(GROUP_SCORES[1:], float))
        return replace(self, by=by, warnings=self.warnings + uneven)

    def _ask(self, level: float, query: str = "", further: Sequence[ArrayLike] = ()) -> Any:
        rows = self._scored
        if is_log := "log_variance" in rows:
            mean, variance = rows["log_mean"], rows["log_variance"]
            value = mean + rows["z"] * np.sqrt(variance)
        else:
            value, mean, variance = rows["value"], rows["mean"], rows["variance"]
        body = _as_doubles(value, mean, variance, 0, *further)
        if (key := (level, hashlib.sha256(body).digest())) not in self._answers:
            cluster = self._cluster if self._cluster and not self._cluster.stopped else default_cluster()
            self._answers[key] = cluster.request("POST", f"/v1/scores?level={float(level)}" + "&transform=log" * is_log + query, body)
        return self._answers[key]

    def __getstate__(self) -> dict[str, Any]:
        """A pickle holds no token."""
        return self.__dict__ | {"_cluster": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update({"_answers": {}} | state)

    def outliers(self, count: int = 10) -> pd.DataFrame:
        """The rows that disagree most with the others."""
        return self._scored.sort_values("z", key=abs, ascending=False).head(count)

    def plot(self, ax: "Axes | None" = None, **style: Any) -> "Axes":
        """Maps the standardized residuals."""
        from . import plots

        style = {"cmap": "BrBG", "vmin": -4, "vmax": 4} | style
        return plots.surface(self.rows.iloc[:, :2], self.rows["z"].to_numpy(), "z", self.geographic, ax, style)

    @property
    def _is_scored(self) -> NDArray[np.bool_]:
        return np.asarray(self.rows["z"].notna() & ~np.asarray(self.rows.get("set_aside", False), bool), bool)

    @property
    def _scored(self) -> pd.DataFrame:
        return self.rows[self._is_scored]


def _as_doubles(*columns: ArrayLike) -> bytes:
    return np.column_stack(np.broadcast_arrays(*columns)).astype("<f8").tobytes()


def deal(
    sites: pd.DataFrame, folds: int | None, groups: "pd.Series[Any] | None", blocks: float | None, seed: int
) -> tuple[NDArray[np.intp] | None, NDArray[np.float64]]:
    """The fold of each site, from 0, or nothing for leave-one-out. And the places by which coverage is examined."""
    places = sites.iloc[:, :2].to_numpy(float)
    if blocks is not None:
        if groups is not None or not blocks > 0:
            raise InvalidInput("`blocks` must be a positive length, and excludes `groups`")
        units = np.unique(np.floor(sites.to_numpy() / blocks), axis=0, return_inverse=True)[1].ravel()
    elif groups is not None:
        check_digits(groups)
        units = pd.factorize(groups, use_na_sentinel=False)[0]
        if len(units) != len(sites):
            raise InvalidInput(f"`groups` must have a label for each of the {len(sites)} rows")
    elif folds is not None:
        units = np.arange(len(sites))
    else:
        return None, places
    count = min(USUAL_FOLDS if folds is None else folds, units.max() + 1)
    if count < 2:
        raise InvalidInput("all rows would be held out together; use more folds, or smaller blocks")
    if blocks is not None or groups is not None:
        places = np.column_stack([units, places])
    return np.asarray(np.random.default_rng(seed).permutation(units.max() + 1)[units] % count), places


def hold_out(
    placement: Placement, request: Any, table: pd.DataFrame, folds: NDArray[np.intp] | None, progress: bool | None
) -> tuple[pd.DataFrame, pd.DataFrame | None]:
    """The columns of a validation but the coordinates, and of any by site. The `table` is the data as the cluster has it."""

    def columns(rows: NDArray[np.float64]) -> pd.DataFrame:
        return _columns(rows, request, table).assign(**_set_aside(placement.cluster, rows, request, table))

    by_site = None
    if folds is None:
        kriged = krige(placement, request, None, progress)
        rows = kriged.gaussian()
        try:
            if kriged.sites_repeat:
                by_site = columns(krige(placement, request | {"leave_sites_out": True, "screen": None}, None, progress).gaussian())
        except TooLarge as error:
            warn(f"whole sites could not be left out: {error}", PredictionWarning)
    else:
        rows, scales, cluster = np.empty((len(table), 2)), np.ones(len(table)), placement.cluster
        # A fold may hold all the rows of a replicate.
        request = request | ({"new_replicates": True} if "replicate" in request else {})
        for fold in range(folds.max() + 1):
            narrowed, unknown = _narrowed(request, table, folds == fold)
            with cluster.loan() as loan, renumbering(np.flatnonzero(folds != fold)):
                rest = Placement(cluster, cluster.upload(as_csv(table[folds != fold]), loan, missing="none"))
                kriged = krige(rest, narrowed, table[folds == fold], progress)
            rows[folds == fold], scales[folds == fold] = kriged.gaussian(), kriged.further.get("scale", 1)
            rows[unknown, 1] = np.inf
        if (unscored := np.isinf(rows[:, 1]).sum()) == len(rows):
            raise InvalidInput("no row can be predicted from the other folds; use other folds, or fewer covariates")
        if unscored:
            warn(f"{unscored:,} of {len(rows):,} rows are not scored, as their fold alone determines a coefficient", DataWarning)
        known = table[request["noise"]].to_numpy() if "noise" in request else 0
        nuggets = np.array([value for name, value in sorted(request["parameters"].items()) if name.startswith("nugget")])
        kinds = table[request["nugget_by"]].to_numpy(int) if "nugget_by" in request else 1
        rows[:, 1] += nuggets[kinds - 1] * scales**2 + known
    found = columns(rows)
    if "screen" in request:
        found["flagged"] = kriged.further["flagged"].astype(int)
    return found if folds is None else found.assign(fold=folds + 1), by_site


def _set_aside(
    cluster: Cluster, rows: NDArray[np.float64], request: Any, table: pd.DataFrame
) -> dict[str, NDArray[np.bool_]]:
    """The column that marks such rows, if the cluster finds any."""
    if "noise" not in request:
        return {}
    value, noise = table["value"].to_numpy(), table[request["noise"]].to_numpy()
    gaussian = np.log(value + request["parameters"]["shift"]) if "transform" in request else value
    aside = cluster.request("POST", "/v1/scores", _as_doubles(gaussian, *rows.T, noise)).get("set_aside")
    return {"set_aside": noise >= aside["least_noise"]} if aside else {}


def _columns(rows: NDArray[np.float64], request: Any, table: pd.DataFrame) -> pd.DataFrame:
    """From the mean and the variance of each measurement, on the scale where the model is Gaussian."""
    value, mean, variance = table["value"].to_numpy(), np.where(np.isinf(rows[:, 1]), np.nan, rows[:, 0]), rows[:, 1]
    found = pd.DataFrame({"value": value, "mean": mean, "variance": variance, "z": (value - mean) / np.sqrt(variance)})
    if "transform" in request:
        found = lognormal.rows(value, mean, variance, request["parameters"]["shift"])
    return found


def _narrowed(request: Any, table: pd.DataFrame, is_held: NDArray[np.bool_]) -> tuple[Any, NDArray[np.bool_]]:
    """The request without each covariate that only the held rows tell from the terms before it, such as a level that
    the other rows lack. And the rows that need those, and so cannot be predicted."""
    is_kept, unknown, covariates = ~is_held, np.zeros(len(table), bool), []
    if "mean" not in request:
        return request, unknown
    basis = [np.full(len(table), is_kept.sum() ** -0.5)] * request["mean"]["intercept"]
    for name in request["mean"]["covariates"]:
        rest = table[name].to_numpy()
        length = np.linalg.norm(rest * is_kept)
        for unit in basis * 2:
            rest = rest - unit * (unit @ (rest * is_kept))
        if (left := np.linalg.norm(rest * is_kept)) > ROUNDING * length:
            basis.append(rest / left)
        elif (apart := is_held & (abs(rest) > APART * length)).any():
            unknown |= apart
            continue
        covariates.append(name)
    return request | {"mean": request["mean"] | {"covariates": covariates}}, unknown
