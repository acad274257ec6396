"""What a row may have besides its site, its value and its covariates."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import pandas as pd
from pandas.api.types import is_datetime64_any_dtype as _has_dates

from .cells import Use, numbered
from .errors import InvalidInput
from .reader import Reader
from .table import numeric

# The covariances whose rows have times.
IN_TIME = ("network", "separable", "spacetime")
# The cluster's names for the columns.
SENT = {"time": "time", "replicate": "(replicate)", "effects": "(effects)", "noise": "(noise)", "nugget_by": "(nugget_by)"}
SENT["pollutant"] = SENT["nugget_by"]
USES = {"time": Use.TIME, "replicate": Use.REPLICATE, "effects": Use.REPLICATE, "noise": Use.NOISE, "nugget_by": Use.REPLICATE}
USES["pollutant"] = Use.REPLICATE
# What is predicted is the field, so new sites have none of these.
OF_ERRORS = ("noise", "nugget_by")


@dataclass(frozen=True)
class Marks:
    """The user's names for the columns with times, replicates, known error variances, levels of effects and of nuggets, if any.

    Attributes:
        in_utc: Whether the data's moments are in UTC even without a time zone, as those of a file are.
        pollutant: As `nugget_by`, but its labels are in the order of their first rows, and new sites have one too.
        replicate_order: The order in which the replicates are numbered, if not that of their first rows.
        own_kinds: Each label of `nugget_by` that a formula has respelt, with the spelling that it was read in.
    """

    time: str | None = None
    replicate: str | None = None
    noise: str | None = None
    in_utc: bool = False
    effects: str | None = None
    nugget_by: str | None = None
    pollutant: str | None = None
    replicate_order: Sequence[int] = ()
    own_kinds: Sequence[tuple[str, str]] = ()

    def in_order(self, data: pd.DataFrame, reader: Reader) -> tuple["Marks", bool]:
        """The same with the `data`'s replicates in rising order, in which a screening takes them. And whether they have one."""
        if self.replicate is None:
            return self, True
        labels = data[self.replicate].drop_duplicates()
        has_order = labels.dtype.kind in "biufmM" or getattr(labels.dtype, "ordered", False)
        order, is_known = (labels.array.argsort().tolist(), True) if has_order else reader.order(labels.tolist())
        return replace(self, replicate_order=tuple(order)), is_known

    def with_own_kinds(self, as_read: pd.DataFrame, data: pd.DataFrame) -> "Marks":
        """The same for `data` that formulas have respelt. Nuggets are numbered by their labels, so those stay `as_read`."""
        if self.nugget_by is None or data[self.nugget_by].equals(as_read[self.nugget_by]):
            return self
        is_first = ~data[self.nugget_by].duplicated().to_numpy()
        pairs = zip(data[self.nugget_by][is_first], as_read[self.nugget_by][is_first], strict=True)
        return replace(self, own_kinds=tuple(it for it in pairs if it[0] != it[1]))

    def _kinds(self, labels: "pd.Series[Any]") -> "pd.Series[Any]":
        return labels.astype(object).map(dict(self.own_kinds)).fillna(labels.astype(object)) if self.own_kinds else labels

    def columns(self, *, of_new_sites: bool = False) -> dict[str, str]:
        """By role."""
        given = {role: name for role in SENT if (name := getattr(self, role)) is not None}
        return {role: name for role, name in given.items() if not (of_new_sites and role in OF_ERRORS)}

    def uses(self, *, of_new_sites: bool = False) -> list[tuple[str, Use]]:
        roles = self.columns(of_new_sites=of_new_sites).items()
        return [(name, USES[role]) for role, name in roles]

    @property
    def fields(self) -> dict[str, str]:
        """Of a request."""
        return {role.replace("pollutant", "nugget_by"): SENT[role] for role in self.columns() if role != "time"}

    def nugget_levels(self, data: pd.DataFrame) -> list[object]:
        """The labels that have a nugget each, in rising order: numbers by value, and then text."""
        if self.pollutant is not None:
            return list(data[self.pollutant].unique())
        labels = pd.Series([] if self.nugget_by is None else self._kinds(data[self.nugget_by].drop_duplicates()).tolist(), dtype=object)
        keys = pd.DataFrame({"value": pd.to_numeric(labels, errors="coerce"), "text": labels.map(str)})
        return list(labels[keys.sort_values(["value", "text"]).index])

    def zoned_alike(self, rows: pd.DataFrame, data: pd.DataFrame) -> pd.DataFrame:
        """New sites whose moments have no time zone if the `data`'s have none, unless that would take a guess."""
        zoned = (name for name, it in rows.items() if isinstance(it.dtype, pd.DatetimeTZDtype))
        for name in [it for it in zoned if _has_dates(data[it]) and data[it].dt.tz is None]:
            if not self.in_utc:
                raise InvalidInput(f"give {name!r} a time zone both in the data and at the new sites, or in neither")
            rows = rows.copy()
            rows[name] = rows[name].dt.tz_convert(None)
        return rows

    def sent(self, rows: pd.DataFrame, data: pd.DataFrame, *, of_new_sites: bool) -> pd.DataFrame:
        """The cluster's columns for some rows. Dates become days, and replicates are numbered as in the `data`."""
        columns = {}
        for role, name in self.columns(of_new_sites=of_new_sites).items():
            column = rows[name]
            if role == "replicate":
                labels = pd.Index(data[name].unique())[list(self.replicate_order) or slice(None)]
                column = pd.Series(labels.get_indexer(pd.Index(column)), rows.index)
            elif role == "effects":
                column = numbered(column, data[name])
            elif role in ("nugget_by", "pollutant"):
                column = numbered(self._kinds(column), pd.Series(self.nugget_levels(data), dtype=object)) + 1
            elif role == "time" and _has_dates(column) != _has_dates(data[name]):
                kind = "dates" if _has_dates(data[name]) else "numbers"
                raise InvalidInput(f"the data has {kind} in {name!r}, so the new sites need {kind} too")
            elif role == "time" and _has_dates(column):
                if (column.dt.tz is None) != (data[name].dt.tz is None):
                    raise InvalidInput(f"give {name!r} a time zone both in the data and at the new sites, or in neither")
                column = (column - data[name].min()) / pd.Timedelta(days=1)
            columns[SENT[role]] = numeric(column.to_frame(name))[name].to_numpy()
        return pd.DataFrame(columns, range(len(rows)))
