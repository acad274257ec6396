"""A fitted model."""

from collections.abc import Mapping
from os import PathLike
from typing import TYPE_CHECKING, Any

import pandas as pd
from numpy.typing import ArrayLike

from . import meanings
from .cluster import Cluster
from .errors import NotFound
from .prediction import Prediction
from .reader import Codes
from .records import Estimates, Interval, Precision, RatioTest
from .sources import Table
from .validation import Validation

if TYPE_CHECKING:
    from matplotlib.axes import Axes

    from .model import Model


class Summary(str):
    """Text that a prompt or a notebook shows as it is."""

    def __repr__(self) -> str:
        return str(self)


class Fit:
    """The maximum of the likelihood, as `Model.fit` found it.

    Attributes:
        parameters: Of the covariance.
        uncertainty: Of those parameters that are free and not on a bound, from the `information`.
        intervals: The profile likelihood intervals that were asked for. An end that was not found is NaN.
        test: The likelihood-ratio test, if one was asked for.
        coefficients: Of the mean, by generalized least squares.
        surplus: What the fit adds to `loglik` before it maximizes it, under a transform. `aic` includes it.
        warnings: What to know before trusting the estimates.
    """

    def __init__(self, model: "Model", json: Any, cluster: str | None) -> None:
        self.model, self._json, self._cluster = model, json, cluster
        self.id: str = json["id"]
        self.parameters = model.covariance.parameters(json["parameters"])
        self._label()
        self.uncertainty = Estimates.from_json(json.get("uncertainty"))
        self.coefficients = Estimates.from_json(json.get("coefficients"), model.coefficient_names)
        self.information: str | None = json.get("information")
        ends = pd.DataFrame(json.get("intervals", []), columns=["name", "lower", "upper", "level"])
        self.intervals = ends.set_index("name").rename_axis(None).astype(float)
        self.test = RatioTest(**json["test"]) if "test" in json else None
        self.loglik: float = json.get("loglik", float("nan"))
        self.surplus: float = json.get("surplus", 0.0)
        self.aic: float = json.get("aic", float("nan"))
        self.degrees_of_freedom: int | None = json.get("degrees_of_freedom")
        self.converged: bool = json["converged"]
        self.evaluations: int = json["evaluations"]
        self.warnings: list[str] = json.get("warnings", [])

    def __repr__(self) -> str:
        return f"Fit({self.parameters}, loglik={self.loglik}, converged={self.converged})"

    def __getstate__(self) -> dict[str, Any]:
        """A pickle of a fit may be passed around, so it holds no shared cluster's token."""
        return self.__dict__ | {"model": self.model._without_token()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self._label()

    @property
    def meaning(self) -> meanings.Meaning:
        """The cluster's record of what the parameters mean. They carry it, and another model checks it before it uses them."""
        # Its model has the same numbers, in this user's terms. That also serves a fit of an earlier release, which has no record.
        known = {name: self._json[name] for name in ("centre", "converged") if name in self._json}
        return dict(self._json.get("meaning", {}) | self.model._record | known)

    @property
    def notes(self) -> list[str]:
        """What to know of the coefficients, such as that a standard error may be too small."""
        return list(self._json.get("notes", []))

    def _label(self) -> None:
        meanings.remember(self.model._labelled(self.parameters, meaning := self.meaning)._asdict(), meaning)

    def save(self, path: str | PathLike[str]) -> None:
        """Writes the estimates and the data to one file, which `cholla.load` reads on any machine."""
        from . import saving

        saving.save(self, path)

    def summary(self) -> Summary:
        """The estimates and their standard errors, as text."""
        covariance = pd.Series(self.parameters._asdict(), name="estimate").to_frame()
        covariance["std. error"] = self.uncertainty.standard_errors
        tables = {f"Covariance (range in {self.model.unit})": covariance}
        if self.model.coefficient_names:
            tables["Mean"] = self.coefficients.table()
        if len(self.intervals):
            tables["Profile likelihood intervals"] = self.intervals
        name = self.model.covariance.name.capitalize().replace("Matern", "Matérn")
        lines = [f"{name} model of {self.model.n:,} sites, fitted by {'REML' if self.model.reml else 'ML'}"]
        lines += [f"({self.model.dropped:,} rows were dropped for missing values)"] * bool(self.model.dropped)
        lines += ["The covariance and the mean are those of log(value + shift)."] * bool(self.model.transform)
        levels = ", ".join(map(repr, self.model.nugget_levels))
        lines += [f"The nuggets are those of the levels {levels}, in turn."] * bool(levels)
        for title, table in tables.items():
            lines += ["", title, table.to_string(float_format="{:.5g}".format, na_rep="-")]
        outcome = "converged" if self.converged else "NOT converged"
        lines += ["", f"loglik {self.loglik:.3f}, AIC {self.aic:.3f}; {outcome} after {self.evaluations} evaluations"]
        lines += [f"The covariance's standard errors are from the {self.information} information."] * bool(
            self.information
        )
        lines += self.notes
        lines += [repr(self.test)] * bool(self.test)
        return Summary("\n".join(lines + [f"warning: {warning}" for warning in self.warnings]))

    def predict(
        self,
        sites: Table | ArrayLike,
        covariates: ArrayLike | None = None,
        *,
        interval: Interval | None = None,
        level: float = 0.95,
        draws: int = 0,
        seed: int | None = None,
        precision: Precision = "mixed",
        progress: bool | None = None,
        missing: Codes = None,
        reading: Mapping[str, str] | None = None,
    ) -> Prediction:
        """Kriging at the estimates; see `Model.predict`."""
        return self.model.predict(
            self.parameters,
            sites,
            covariates,
            missing=missing,
            reading=reading,
            interval=interval,
            level=level,
            draws=draws,
            seed=seed,
            precision=precision,
            progress=progress,
        )

    def predict_regions(self, sites: Table, labels: str | ArrayLike, weights: str | ArrayLike = 1, **options: Any) -> pd.DataFrame:
        """Means, days over a limit and percentiles at the estimates; see `Model.predict_regions`."""
        return self.model.predict_regions(self.parameters, sites, labels, weights, **options)

    def validate(self, folds: int | None = None, **options: Any) -> Validation:
        """Cross-validation at the estimates; see `Model.validate`."""
        return self.model.validate(self.parameters, folds, **options)

    def history(self) -> pd.DataFrame:
        """Every point that the search tried, in order. One that was refused has no log-likelihood."""
        evaluations = self._home().request("GET", f"/v1/fits/{self.id}/evaluations")["evaluations"]
        return pd.DataFrame([each["parameters"] | {"loglik": each.get("loglik")} for each in evaluations])

    def delete(self) -> None:
        """Removes the fit and its `history` from the cluster. The estimates here stay, and can still predict."""
        self._home().delete_fit(self.id)

    def plot_convergence(self, ax: "Axes | None" = None) -> "Axes":
        """Shows how the search approached the maximum."""
        from . import plots

        return plots.convergence(self.history(), ax)

    def _home(self) -> Cluster:
        """On any other cluster, the same id is another fit's."""
        if self._cluster is None or self.model.cluster.identity != self._cluster:
            raise NotFound(f"fit {self.id} ran on a cluster that this copy does not know; ask that cluster for it")
        return self.model.cluster
