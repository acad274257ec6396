"""What a seed draws: a term in each client's words, its roles, a use, and the tables."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import pandas as pd

CLIENTS = "shell", "python", "r"
FIXED = {"variance": 1.0, "range": 400.0, "smoothness": 0.5, "nugget": 0.2}
TIME_RANGE, KNOTS, DAYS = 4.0, 900.0, 5
NOON = "2024-02-15 12:00"


def plain(function):
    return lambda learnt, rows: np.asarray(function(rows), float)[:, None]


def indicators(column):
    return lambda learnt, rows: np.equal.outer(rows[column].to_numpy(), np.unique(learnt[column])[1:]) + 0.0


def standardized(learnt, rows):
    return ((rows[["h"]] - learnt.h.mean()) / learnt.h.std()).to_numpy()


def orthogonal(learnt, rows):
    own, other = (np.vander(it.h - learnt.h.mean(), 3, increasing=True) for it in (learnt, rows))
    triangle = np.linalg.qr(own)[1]
    return (other @ np.linalg.inv(triangle) * np.sign(np.diag(triangle)))[:, 1:]


def hats(learnt, rows):
    return np.column_stack([np.interp(rows.h, learnt.h.quantile([0, 0.5, 1]), it) for it in np.eye(3)[1:]])


@dataclass(frozen=True)
class Term:
    """`columns` gives its numbers on some rows, from the rows that it is learnt from."""

    python: str
    r: str
    columns: Callable
    shell: str | None = None
    factor: str | None = None


TERMS = {
    **{it: Term(it, it, plain(lambda rows, it=it: rows[it]), it) for it in ("h", "lon", "lat", "t")},
    "kind": Term("kind", "kind", indicators("kind"), "kind", "kind"),
    "zone": Term("C(zone)", "factor(zone)", indicators("zone"), "zone", "zone"),
    "code": Term("C(code)", "factor(code)", indicators("code"), "code", "code"),
    "square": Term("I(lon**2 / 500)", "I(lon^2 / 500)", plain(lambda rows: rows.lon**2 / 500)),
    "late": Term(f'I(at >= "{NOON}")', f'I(at >= "{NOON}")', plain(lambda rows: pd.to_datetime(rows["at"]) >= NOON)),
    "standardized": Term("scale(h)", "scale(h)", standardized),
    "polynomial": Term("poly(h, 2)", "poly(h, 2)", orthogonal),
    "spline": Term("bs(h, df=2, degree=1)", "splines::bs(h, df = 2, degree = 1)", hats),
}
LEVELS = {"kind": ["b", "m", "t"], "zone": [2, 5, 7], "code": ["02", "05", "11"]}
NEW_LEVEL = {"kind": "a", "zone": 1, "code": "01"}
ROLES = [("mean",), ("scale",), ("scale",), ("mean", "scale"), ("mean", "slope"), ("mean", "slope", "scale")]
USES = "fit", "sites", "later", "later", "later", "reordered", "folds", "period", "saved", "foreign"


def rows_of(draw, count, west):
    levels = draw.permutation(count) % 3
    moments = pd.Timestamp("2024-02-14") + pd.to_timedelta(draw.integers(1, 72, count), "h")
    table = pd.DataFrame({"lon": west + 24 * draw.random(count), "lat": 40 + 12 * draw.random(count)})
    table = table.assign(h=draw.uniform(100, 900, count), g=draw.normal(size=count), t=np.arange(count) % DAYS + 1)
    table = table.assign(at=moments.strftime("%Y-%m-%dT%H:%M:%S"), soil="clay", fold=np.arange(count) % 3)
    return table.assign(**{name: np.array(labels)[levels] for name, labels in LEVELS.items()})


class Case:
    """`first` is fitted, and `rows` are those that the answer is made from. Both have the fit's longitudes.

    `turn` and `turn_of_sites` say where the files of the `rows` and of the new `sites` begin to count those.
    """

    def __init__(self, seed):
        draw = self.draw = np.random.default_rng(seed)
        self.seed, self.client, self.use = seed, CLIENTS[seed % 3], self.pick(USES)
        if self.use == "foreign" and self.client == "shell" or self.use == "period" and self.client != "shell":
            self.use = "later"
        names = [name for name, it in TERMS.items() if it.shell or self.client != "shell"]
        names = ["h", "lon", "lat", "t"] if self.use == "foreign" else names + ["lon"]
        self.name = "t" if self.use == "period" and draw.random() < 0.6 else self.pick(names)
        self.term = TERMS[self.name]
        self.roles = set(self.pick(ROLES + [("effects",), ("nugget_by",)] * bool(self.term.factor)))
        if self.client == "shell" and self.term.factor:
            # The shell's slopes are numbers, and the factors that it is told of are in its mean.
            self.roles = self.roles - {"slope"} | ({"mean"} if self.name != "kind" and "scale" in self.roles else set())
        self.has_time = self.use == "period" or self.name == "t" and draw.random() < 0.5
        self.has_bar, self.is_pickled = draw.random(2) < 0.5
        self.has_rare_soil = self.use == "folds" and draw.random() < 0.7
        self.west = self.pick([-110, 240, -12, 335])
        self.first, self.sites = self.measured(rows_of(draw, 90, self.west)), rows_of(draw, 9, self.west + 2)
        self.first.loc[:1, "h"] = 50, 950
        if self.has_rare_soil:
            self.first.loc[(self.first.fold == 2) & (self.first.lat > 48), "soil"] = "peat"
        self.rows, self.change, self.turn, self.turn_of_sites = self.first, None, None, self.pick([None, -180, 0])
        if self.use == "reordered":
            self.rows = self.first.sample(frac=1, random_state=seed)
        if self.use == "later":
            self.draw_later_rows()

    def pick(self, options):
        return options[self.draw.integers(len(options))]

    def measured(self, rows):
        wave = np.sin(rows.lon / 3) * np.cos(rows.lat / 2) + rows.h / 500 * np.sin(rows.lat / 4)
        errors = self.draw.normal(0, 0.6, len(rows)) * np.exp((rows.h - 500) / 900 + (rows.lon - self.west - 12) / 30)
        # A dataset's longitudes end at 360.
        return rows.assign(value=3 + wave + errors * np.where(rows.kind == "t", 1.5, 1), lon=rows.lon.clip(upper=359.9))

    def draw_later_rows(self):
        rows = self.measured(rows_of(self.draw, 70, self.west + 1))
        rows["h"] = 100 + (rows.h - 100) ** 2 / 1000
        self.turn = self.pick([None, -180, 0])
        if factor := self.term.factor:
            self.change, level = self.pick([None, "lacking", "lacking", "new"]), self.pick(LEVELS[factor])
            if self.change == "lacking":
                rows = rows[rows[factor] != level].reset_index(drop=True)
            if self.change == "new":
                rows[factor] = rows[factor].replace(level, NEW_LEVEL[factor])
            # The mean has coefficients only for the levels of its own rows.
            if self.change and (self.change == "new" or "mean" in self.roles):
                self.sites = self.sites[self.sites[factor] != level].reset_index(drop=True)
        elif self.client == "r" and self.name == "h" and self.draw.random() < 0.7:
            self.change = "km"
        rows.loc[:1, "h"] = 50, 950
        self.rows = rows
        if self.client == "python" and self.roles == {"mean"}:
            # Such a model of later rows takes nothing from the fit, so its trend is in its own numbers.
            self.turn = None

    @property
    def must_be_refused(self):
        return self.change == "new" and bool(self.roles & {"scale", "nugget_by"})

    @property
    def may_be_refused(self):
        """The mean of later rows may lack the coefficient of a level that varies."""
        if "slope" not in self.roles or not (factor := self.term.factor):
            return self.must_be_refused
        return self.must_be_refused or LEVELS[factor][1] not in np.unique(self.rows[factor])[1:]

    def write(self, folder):
        tables = {
            "first": (self.first, None),
            "rows": (self.rows, self.turn),
            "sites": (self.sites, self.turn_of_sites),
        }
        for name, (table, start) in tables.items():
            if start is None and name == "sites":
                table = table.assign(lon=table.lon - 360 * (table.lon > 360))
            elif start is not None:
                table = table.assign(lon=table.lon - 360 * ((table.lon - start) // 360))
            table.to_csv(folder / f"{name}.csv", index=False)

    def __str__(self):
        details = f"later rows: {self.change}, from {self.turn}; sites from {self.turn_of_sites}; west {self.west}"
        return f"seed {self.seed}: {self.client}, {self.use}, {self.name} as {sorted(self.roles)} ({details})"
