"""The user's data, and how it and new sites become the columns that the cluster reads."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .errors import InvalidInput
from .marks import SENT, Marks
from .sites import EUCLIDEAN, GEOGRAPHIC, Axes
from .sources import Source
from .table import complete_rows, numeric, require
from .terms import Columns, Formula

# A covariate under one of these names would be read as something else.
RESERVED = {*GEOGRAPHIC, *EUCLIDEAN, "value", "intercept"}


class Data:
    """The complete rows of the columns that a model uses.

    Attributes:
        frame: The columns of the value, the mean and the marks, as they were given.
        covariates: The names of the mean's terms but the intercept.
    """

    def __init__(
        self, frame: pd.DataFrame, sites: pd.DataFrame, axes: Axes, terms: Columns | Formula, marks: Marks
    ) -> None:
        self.marks = marks
        self.frame, self.sites, self.axes, self.terms = frame, numeric(sites), axes, terms
        self.values = terms.learn(frame)
        self.covariates = list(terms.design(frame).columns)

    @property
    def sent_covariates(self) -> list[str]:
        """The cluster's names for the covariates. Brackets set one apart from any column that it would be taken for."""
        taken, sent = RESERVED | {SENT[role] for role in self.marks.columns()}, []
        for covariate in self.covariates:
            name = str(covariate).strip()
            while name.lower() in taken or name in sent:
                name = f"({name})"
            sent.append(name)
        return sent

    def table(self) -> pd.DataFrame:
        """The cluster's columns."""
        return self._columns(self.sites, self.frame, of_new_sites=False).assign(value=self.values.to_numpy())

    def csv(self) -> bytes:
        return self.table().to_csv(index=False).encode()

    def new_sites(self, source: Source) -> tuple[pd.DataFrame, NDArray[np.bool_]]:
        """The cluster's columns for the complete rows, and which rows those are."""
        sites = self.axes.locate(source)
        if sites.empty:
            raise InvalidInput("give at least one site to predict at")
        # A trend in the coordinates is a trend in the model's own coordinates.
        own = [name for name in sites.columns if name in self.frame and self.frame[name].equals(self.sites[name])]
        frame = require(
            source.frame.assign(**{name: sites[name] for name in own if source.sites is not None}),
            [*self.terms.predictors, *self.marks.columns(of_new_sites=True).values()],
        )
        self._check_terms_are_by_row()
        complete = complete_rows([sites, frame], "are predicted as NaN")
        return self._columns(numeric(sites[complete]), frame[complete], of_new_sites=True), complete

    def _check_terms_are_by_row(self) -> None:
        """A term such as `I(x - x.mean())` would be centred anew on the new sites. It shows on a few rows of the data."""
        whole = self.terms.design(self.frame)
        for rows in (slice(2), slice(-2, None)):
            gaps = (self.terms.design(self.frame.iloc[rows]) - whole.iloc[rows].to_numpy()).abs().max()
            if len(tied := gaps.index[gaps > 1e-10 * whole.abs().max()]):
                raise InvalidInput(
                    f"the term {tied[0]!r} depends on the other rows, so it would mean something else at new sites; "
                    "make it a column of the data, or use center() or scale()"
                )

    def _columns(self, sites: pd.DataFrame, frame: pd.DataFrame, *, of_new_sites: bool) -> pd.DataFrame:
        marks = self.marks.sent(frame, self.frame, of_new_sites=of_new_sites)
        numbers = np.column_stack([sites, marks, self.terms.design(frame)])
        return pd.DataFrame(numbers, columns=[*self.axes.sent, *marks.columns, *self.sent_covariates])


def choose_terms(source: Source, value: str | None, covariates: Sequence[str], intercept: bool) -> Columns | Formula:
    if isinstance(value, str) and "~" in value and value not in source.frame:
        if len(covariates) or not intercept:
            raise InvalidInput(
                "the formula says what the mean is; drop `covariates` and `intercept`, or write `~ 0 + ...`"
            )
        return Formula(value, source.frame)
    if value is None:
        layers = [name for name in source.frame.columns if source.sites is not None and name not in source.sites]
        value = layers[0] if len(layers) == 1 else "value"
    return Columns(value, [covariates] if isinstance(covariates, str) else covariates, intercept)


def prepare(source: Source, terms: Columns | Formula, marks: Marks, drop_missing: bool, **axes: Any) -> Data:
    """`axes` are the names, `geographic` and `crs` that the user gave."""
    frame = require(source.frame, [*terms.response, *terms.predictors, *marks.columns().values()])
    found = Axes.find(source, **axes, others=list(frame.columns))
    is_geometry = axes["names"] is None and source.sites is not None
    sites = source.sites if is_geometry and source.sites is not None else require(source.frame, found.names)
    # A raster's empty cells are no mistake.
    complete = complete_rows([frame, sites], "are dropped" if drop_missing or source.raster else None)
    return Data(frame[complete], sites[complete], found, terms, marks)
