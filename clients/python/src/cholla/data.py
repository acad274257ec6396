"""The user's data, and how it and new sites become the columns that the cluster reads."""

import copy
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from . import bases, cells, longitudes, operands, pollutants, spellings
from .bases import Bases, Learnt, Variable
from .bodies import Parts
from .cells import Use
from .errors import InvalidInput
from .files import as_csv
from .marks import SENT, Marks
from .reader import as_text
from .sites import EUCLIDEAN, GEOGRAPHIC, Axes, as_coordinates
from .sources import DEGREES, Source
from .spread import RESPONSE, Centre, Spread
from .table import complete_rows, numeric
from .terms import Columns, Formula

# A covariate under one of these names would be read as something else.
RESERVED = {*GEOGRAPHIC, *EUCLIDEAN, "value", "intercept"}


class NewSites(NamedTuple):
    """The `sites` in the model's coordinates, their `marks`, and the cluster's `columns` for the `complete` rows."""

    sites: pd.DataFrame
    marks: pd.DataFrame
    columns: pd.DataFrame
    complete: NDArray[np.bool_]


class Data:
    """The complete rows of the columns that a model uses.

    Attributes:
        frame: The columns of the value, the mean and the marks, as numbers or labels.
        covariates: The names of the mean's terms but the intercept.
        spread: The model's scale, if it has one.
    """

    spread: Spread | None = None
    # If its terms are those of a fit on other rows: the middle of that fit's longitudes, and its names for the scale's terms.
    _meridian: float | None = None
    _names_of_scale: Sequence[str] = ()
    # If the covariates came as a frame beside arrays, and so were renamed: that frame's names for them.
    given_names: Sequence[str] = ()

    def __init__(
        self, frame: pd.DataFrame, sites: pd.DataFrame, axes: Axes, terms: Columns | Formula, marks: Marks, spread: Spread | None = None
    ) -> None:
        self.marks = marks
        self.frame, self.sites, self.axes, self.terms = frame, numeric(sites), axes, terms
        if spread and (shared := set(spread.terms.predictors) & set(terms.response)):
            raise InvalidInput(f"{shared.pop()!r} is what the model explains, so it cannot be in `scale`; use `local(KM)`")
        self._learn(spread, Learnt(), Learnt())

    def _learn(self, spread: Spread | None, of_mean: Learnt, of_scale: Learnt) -> None:
        frame, self.spread = self._turned(self.frame), None
        self.values = self.terms.learn(frame, of_mean)
        self.covariates = list(self.terms.design(frame).columns)
        if spread:
            spread.learn(frame, self._columns(self.sites, self.frame, of_new_sites=False), RESERVED, of_scale)
            self.spread = spread

    def with_terms_of(self, fit: Mapping[str, Any], slopes: Sequence[str], centre: Centre, places: bases.Places) -> "Data":
        """The same rows, with the bases that the record of a `fit` has for the scale and the `slopes`, as far as these
        rows can take them. The scale is 1 at the `centre`."""
        frame, data = self._turned(self.frame), copy.copy(self)
        of_scale, of_slopes, state = fit.get("scale_bases", {}), fit.get("slope_bases", []), dict[str, Any]()
        # A level without rows would leave the mean a coefficient that nothing determines, so a slope keeps no levels.
        for slope, of_slope in zip(slopes, of_slopes, strict=False):
            state |= bases.to_keep(of_slope, self.terms.variables(frame, slope), places).state
        if any(it.get("reads_longitude") for each in (of_scale, *of_slopes) for it in each.values()):
            data._meridian = sum(fit["longitudes"]) / 2
        data.terms, data._names_of_scale = copy.copy(self.terms), fit.get("scale", ())
        kept = bases.to_keep(of_scale, self.spread.terms.variables(frame), places) if self.spread else Learnt()
        data._learn(self.spread and self.spread.unlearnt(centre), Learnt(state=state), kept)
        return data

    def record_of_terms(self, slopes: Sequence[str]) -> dict[str, Any]:
        """The fields of a fit's record that say what the scale and the `slopes` are on these rows."""
        frame, longitude = self._turned(self.frame), self._longitude
        # A projected coordinate has other numbers in another system.
        system = self.axes.projection.get("system")
        systems = {name: system for name in self.sites.columns[:2] if system and name in frame and self._is_coordinate(name)}

        def of_slope(name: str) -> Bases:
            variables: list[Variable] = self.terms.variables(frame, name)
            return bases.described([replace(it, levels=()) if it.has_indicators else it for it in variables], frame, longitude, systems)

        record: dict[str, Any] = {"slope_bases": of_slopes if any(of_slopes := list(map(of_slope, slopes))) else None}
        if self.terms.divisors:
            record["mark_bases"] = {"response": {"settings": {"the spread": ", ".join(f"{it:.10g}" for it in self.terms.divisors)}}}
        if longitude in self.predictors:
            record["longitudes"] = [float(frame[longitude].min()), float(frame[longitude].max())]
        if spread := self.spread:
            record |= {"scale": spread.names, "scale_centre": spread.centre, "scale_basis": spread.basis}
            record["scale_deviations"] = spread.terms.design(frame).std(ddof=0).tolist()
            record["scale_bases"] = bases.described(spread.terms.variables(frame), frame, longitude, systems)
        return {field: it for field, it in record.items() if it}

    @property
    def _longitude(self) -> str | None:
        """The column of the sites' longitude, if the model reads it."""
        name = self.sites.columns[0]
        return name if self.axes.geographic and name in self.frame and self._is_coordinate(name) else None

    def _turned(self, frame: pd.DataFrame) -> pd.DataFrame:
        """Some rows, with the numbers for the longitude that a fit's terms had."""
        if self._meridian is None or (name := self._longitude) is None:
            return frame
        turned = longitudes.nearest(frame[name], self._meridian)
        return frame if (turned == frame[name]).all() else frame.assign(**{name: turned})

    @property
    def all_terms(self) -> list[Columns | Formula]:
        """Those of the mean, and of any scale."""
        return [self.terms, *([self.spread.terms] if self.spread else [])]

    @property
    def predictors(self) -> list[str]:
        """The columns that the mean and the scale are made of."""
        return list(dict.fromkeys(name for terms in self.all_terms for name in terms.predictors))

    def _uses_of_new_sites(self, marks: Marks) -> dict[str, set[Use]]:
        return _by_column([use for each in (*self.all_terms, marks) for use in each.uses(of_new_sites=True)])

    def _labels(self, name: str, cells: "pd.Series[Any]") -> "pd.Series[Any]":
        """The data's `cells` in a column. A factor of a fit's scale may have further levels, if nothing else needs rows of those."""
        is_of_scale_alone = self._names_of_scale and name not in [*self.terms.predictors, *self.marks.columns(of_new_sites=True).values()]
        if not (self.spread and is_of_scale_alone and len(levels := self.spread.terms.levels_of(name))):
            return cells
        return pd.Series(pd.Categorical(levels, levels) if cells.dtype == "category" else levels, name=name)

    @property
    def sent_covariates(self) -> list[str]:
        """The cluster's names for the covariates. Brackets set one apart from any column that it would be taken for."""
        taken, sent = RESERVED | {SENT[role] for role in self.marks.columns()}, []
        for covariate in self.covariates:
            name = str(covariate).strip()
            while name.lower() in taken or name in sent or name in self._names_of_scale:
                name = f"({name})"
            sent.append(name)
        return sent

    def table(self) -> pd.DataFrame:
        """The cluster's columns."""
        columns = self._columns(self.sites, self.frame, of_new_sites=False)
        return pd.concat([columns, pd.Series(self.values.to_numpy(), name="value")], axis=1)

    def csv(self) -> Parts:
        return as_csv(self.table())

    def new_sites(self, source: Source) -> NewSites:
        """Reads them as the data was read. Their codes may lack its leading zeros, if those make no difference."""
        try:
            return self._new_sites(source, {})
        except InvalidInput:
            uses = self._uses_of_new_sites(self.marks)
            codes = [name for name, use in uses.items() if use == {Use.OPERAND} and operands.are_codes(self.frame[name])]
            if codes:
                with suppress(InvalidInput):
                    bare = self._new_sites(source, dict.fromkeys(codes, 0))
                    padded = self._new_sites(source, {name: len(max(self.frame[name], key=len)) for name in codes})
                    if bare.columns.equals(padded.columns):
                        return padded
            raise

    def _new_sites(self, source: Source, widths: Mapping[str, int]) -> NewSites:
        """The codes that have `widths` are read as numbers, and get zeros up to those."""
        data = self.frame.assign(**dict.fromkeys(widths, 0)) if widths else self.frame
        sites = self.axes.locate(source, self.sites)
        if sites.empty:
            raise InvalidInput("give at least one site to predict at")
        # New sites may lack the labels of the effects, or have ones that the data lacks.
        needed = replace(self.marks, effects=None)
        if isinstance(self.marks.effects, str) and self.marks.effects not in source.frame.columns:
            for name in source.reader.spellings(source.frame.columns, [self.marks.effects]):
                raise InvalidInput(f"the new sites have the column {name!r}, and the effects are those of {self.marks.effects!r}; rename or drop it")
        marks = self.marks if self.marks.effects in source.frame.columns else needed
        known, uses = map(self._uses_of_new_sites, (needed, marks))
        # A trend in the coordinates is a trend in the model's own coordinates.
        own = {name for name in sites.columns if name in uses and self._is_coordinate(name)}
        # Any other `x` or `y` of the data may be in any system, so the new geometry cannot stand in for it.
        table = replace(source, frame=source.frame.drop(columns=list(source.added & set(EUCLIDEAN))))
        given = {name: use for name, use in uses.items() if name not in own}
        read, arrays = dict(zip(given, cells.of_new_sites(table, data, given, self.axes.names), strict=True)), {}
        for name in uses:
            column = sites[name] if name in own else read[name]
            if name in own and name == sites.columns[0] and self.axes.geographic:
                # New sites may have longitudes from -180 or from 0, whatever the data's are.
                middle = (self.sites[name].min() + self.sites[name].max()) / 2
                column = longitudes.nearest(column, middle if self._meridian is None else self._meridian)
            arrays[name] = column.array
        frame = pd.DataFrame(arrays, sites.index)
        complete = complete_rows([sites, frame], "are predicted as NaN")
        rows = self.marks.zoned_alike(frame[complete], self.frame).copy()
        for name, use in uses.items():
            rows[name] = cells.matched(rows[name], self._labels(name, data[name]), use, source.reader, is_open=name not in known).array
        for name, width in widths.items():
            rows[name] = operands.spelt(rows[name], width)
        formulas = [it for it in self.all_terms if isinstance(it, Formula)]
        rows = spellings.chosen(rows, formulas, table, np.flatnonzero(complete), data)
        for terms in formulas:
            terms.check_is_by_row()
            # Where the data had numbers, truth values would be computed with in half precision.
            truths = [name for name in rows.select_dtypes(bool) if self.frame[name].dtype.kind in "iuf"]
            rows = rows.astype({name: self.frame[name].dtype for name in truths})
            terms.check_arithmetic(rows)
        columns = self._columns(numeric(sites[complete]), rows, of_new_sites=True)
        return NewSites(sites, frame.filter([*needed.columns(of_new_sites=True).values()]), columns, complete)

    def _is_coordinate(self, name: str) -> bool:
        column = self.frame[name]
        return pd.api.types.is_numeric_dtype(column) and bool((column.to_numpy(float) == self.sites[name]).all())

    def _columns(self, sites: pd.DataFrame, frame: pd.DataFrame, *, of_new_sites: bool) -> pd.DataFrame:
        given = self.marks if self.marks.effects in frame.columns else replace(self.marks, effects=None)
        marks = given.sent(frame, self.frame, of_new_sites=of_new_sites)
        frame = self._turned(frame)
        numbers = pd.concat([it.reset_index(drop=True) for it in (sites, marks, self.terms.design(frame))], axis=1)
        numbers = numbers.set_axis([*self.axes.sent, *marks.columns, *self.sent_covariates], axis=1)
        return self.spread.added_to(numbers, frame) if self.spread else numbers


def _by_column(uses: Sequence[tuple[str, Use]]) -> dict[str, set[Use]]:
    return {name: {use for other, use in uses if other == name} for name, _ in uses}


def choose_terms(source: Source, value: str | None, covariates: Sequence[str], intercept: bool) -> Columns | Formula:
    if isinstance(value, str) and "~" in value and value not in source.frame:
        if len(covariates) or not intercept:
            raise InvalidInput(
                "the formula says what the mean is; drop `covariates` and `intercept`, or write `~ 0 + ...`"
            )
        return Formula(value, source.frame, source.geometry)
    if value is None:
        layers = [name for name in source.frame.columns if source.sites is not None and name not in source.sites]
        layers = [name for name in layers if name not in source.added and not (source.raster and name in DEGREES)]
        value = layers[0] if len(layers) == 1 else "value"
    return Columns(value, [covariates] if isinstance(covariates, str) else covariates, intercept)


def _with_sites(source: Source, uses: dict[str, set[Use]], axes: Axes, typed: Set[str] = frozenset()) -> tuple[pd.DataFrame, pd.DataFrame]:
    sites = {"names": list(map(as_text, axes.names)), "geographic": axes.geographic}
    columns = pd.concat(cells.of_data(source, [*uses.items(), *as_coordinates(axes.names)], typed, sites=sites), axis=1)
    return columns.iloc[:, : len(uses)], columns.iloc[:, len(uses) :]


def prepare(
    source: Source, terms: Columns | Formula, marks: Marks, drop_missing: bool, pair: Sequence[str], spread: Spread | None, **axes: Any
) -> tuple[Data, NDArray[np.intp], int]:
    """The data, the row that each value is from, and how many were dropped. `pair` names any two pollutants.
    `axes` are the names, `geographic` and `crs` that the user gave."""
    uses = _by_column([*terms.uses(), *(spread.uses() if spread else []), *marks.uses()])
    # The value is a measurement, however it is written.
    typed = {name for name, use in uses.items() if Use.OPERAND in use and [name] != terms.response}
    formulas = [it for it in (terms, spread and spread.terms) if isinstance(it, Formula)]
    for formula in formulas:
        formula.check_what_is_taken_out()
    if pair:
        # Each is read as a column of its own, since a code for gaps stands apart only from its own pollutant's numbers.
        uses = {name: {Use.NUMBER} for name in pair} | {name: it for name, it in uses.items() if name not in ("value", pollutants.COLUMN)}
    if source.sites is None:
        # A table's sites are known by their names alone, so its file is sent only once.
        found = Axes.find(source, **axes, others=pd.DataFrame(columns=list(uses)))
        frame, sites = _with_sites(source, uses, found, typed)
    else:
        frame = pd.concat(cells.of_data(source, list(uses.items()), typed), axis=1)
        found = Axes.find(source, **axes, others=frame)
        own = replace(source, frame=source.sites.assign(z=source.heights), refusals={})
        _, sites = _with_sites(own if found.origin == "geometry" else source, {}, found)
    # A raster's empty cells are no mistake.
    fate, total = "are dropped" if drop_missing or source.raster else None, len(frame)
    if pair:
        rows = pollutants.measured(frame, pair)
        rows = rows[complete_rows([frame.iloc[rows, 2:], sites.iloc[rows]], fate)]
        frame, places = pollutants.stacked(frame.iloc[rows], pair)
        sites = sites.iloc[rows := rows[places]]
    else:
        complete = complete_rows([frame, sites], fate)
        frame, sites, rows = frame[complete], sites[complete], np.flatnonzero(complete)
    as_read, frame = frame, spellings.chosen(frame, formulas, source, rows)
    marks = marks.in_order(frame, source.reader)[0].with_own_kinds(as_read, frame)
    data = Data(frame, sites, found, terms, marks, spread)
    # Not in `Data`, for a fit that was saved with such a term must still be loaded.
    dated = [name for name in frame.select_dtypes(["datetime", "datetimetz"]) if name in typed]
    for formula in formulas:
        formula.check_arithmetic(data.frame.assign(**{RESPONSE: 0.0}), lambda: cells.as_written(source, dated, rows))
    return data, rows, total - int(np.count_nonzero(np.bincount(rows)))
