"""How a user puts a problem: the order of the rows, the names of the columns, the units. None of it may matter."""

from dataclasses import dataclass

import dense_knots
import numpy as np
import pandas as pd

from . import logs
from .problem import pick

CHANGES = "shuffled", "renamed", "unused", "units", "labels", "gaps", "near", "far"
# Names that Cholla itself reads or writes, and some that are hard to parse.
AWKWARD = [
    *("x", "y", "z", "lon", "lat", "value", "noise", "replicate", "intercept", "mean", "variance", "day", "fold"),
    *("(noise)", "(replicate)", "(time)", "(x)", "Time", "X", "VALUE", "pm 2.5", "höhe", "a=b"),
]
EUCLIDEAN_NAMES = ("x", "y", "z"), ("east", "north", "up"), ("y", "x", "depth"), ("X", "Y", "Z"), ("z", "x", "y")
GEOGRAPHIC_NAMES = ("lon", "lat"), ("longitude", "latitude"), ("x", "y")
# Each has few bits, so that its products with the problem's numbers are exact.
UNITS = 1000, 3, 60, 1 / 1024, 5 / 2**20, 2**20
LABELS = (
    lambda k: 7.5 * k - 9,
    lambda k: 20240131 - k,
    lambda k: 2024013100000001 + k,
    lambda k: ["mon", "tue", "a b", "Wed", "é"][k],
)
# In rising order, from 1.
KINDS = None, "-3", "20", "cheap", "reference"
FACTOR_LEVELS = ["clay", "sand", "peat"], ["z", "none", "A"], [30, 4, 100]


@dataclass
class Call:
    """What a door is given: the user's tables, and the options by the user's names and in the user's units."""

    data: pd.DataFrame
    new: pd.DataFrame | None
    options: dict


class Wording:
    """With no `changes`, the problem is put as it was drawn. Any door can be given any wording."""

    def __init__(self, rng, problem, new, changes):
        self.problem, self.changes, axes = problem, changes, problem.surface.axes
        self.length, self.value, self.time, self.height = (pick(rng, *UNITS) if "units" in changes else 1 for _ in range(4))
        self.value = logs.unit(problem) if "logs" in changes else self.value
        self.length = 1 if problem.surface.geographic else self.length
        self.noise_is_sd, self.has_dates = ("units" in changes and bool(rng.random() < 0.5) for _ in range(2))
        self.has_dates &= "time" in problem.data and "time" not in problem.covariates and not (problem.data.time % 1).any()
        self.time = 1 if self.has_dates else self.time
        self.label = pick(rng, *LABELS) if "labels" in changes else int
        self.levels = pick(rng, *FACTOR_LEVELS) if "labels" in changes else FACTOR_LEVELS[0]
        self.names = self.draw_names(rng) if "renamed" in changes else {name: name for name in problem.data}
        free = [name for name in AWKWARD + ["time"] * 8 if name not in self.names.values()]
        self.unused = sorted({pick(rng, *free) for _ in range(4)}) if "unused" in changes else []
        # Unless another column could be taken for a coordinate, the usual names need not be stated.
        others = {*self.unused, *(name for role, name in self.names.items() if role not in axes)}
        self.states_axes = [self.names[axis] for axis in axes] != axes or bool(others & {"x", "y", "z", "lon", "lat"})

        self.order = self.draw_order(rng, len(problem.data))
        self.data = self.worded(rng, problem.data.iloc[self.order])
        if "gaps" in changes:
            self.data = self.with_gaps(rng, self.data)
        self.new = self.new_order = None
        if new is not None:
            added = pd.concat([new, *(self.outside(rng, change) for change in ("near", "far") if change in changes)])
            self.new_count, self.new_order = len(new), self.draw_order(rng, len(added))
            self.new = self.worded(rng, added.iloc[self.new_order].drop(columns=["value", "noise", "kind"], errors="ignore"))

    def draw_names(self, rng):
        surface = self.problem.surface
        names = dict(zip(surface.axes, pick(rng, *GEOGRAPHIC_NAMES if surface.geographic else EUCLIDEAN_NAMES)))
        # A term of the scale gives its name to a parameter.
        names |= {name: name for name in self.problem.data.filter(["upland", "year"])}
        for role in rng.permutation([role for role in self.problem.data if role not in names]):
            names[str(role)] = pick(rng, *(name for name in AWKWARD + ["time"] * 12 if name not in names.values()))
        return names

    def draw_order(self, rng, count):
        return rng.permutation(count) if "shuffled" in self.changes else np.arange(count)

    def outside(self, rng, distance):
        """A few more new sites, beyond the data's box. Far ones are far in time too."""
        reach = 10 ** (rng.uniform(-2, 0, (3, 1)) if distance == "near" else rng.uniform(0, 3, (3, 1)))
        sites = self.problem.sites_at(rng, 0.5 + (0.5 + reach) * rng.choice([-1, 1], (3, 3))).assign(region=0, weight=0.0)
        return sites.assign(time=sites.time + np.round(12 * reach[:, 0])) if "time" in sites else sites

    def worded(self, rng, table):
        table = table.reset_index(drop=True)
        units = dict.fromkeys(self.problem.surface.axes, self.length)
        for name, unit in (units | {"value": self.value, "noise": self.value**2, "time": self.time, "height": self.height, "year": self.height}).items():
            if name in table:
                table[name] = table[name] * float(unit)
        if self.noise_is_sd and "noise" in table:
            table["noise"] = np.sqrt(table.noise)
        if "day" in table:
            table["day"] = table.day.map(self.label)
        if "group" in table and "labels" in self.changes:
            table["group"] = "sensor " + table.group.astype(str)
        if "kind" in table and "labels" in self.changes:
            table["kind"] = table.kind.map(KINDS.__getitem__)
        table = table.assign(soil=table.soil.map(self.levels.__getitem__)).rename(columns=self.names)
        for name in self.unused:
            table[name] = pick(rng, rng.random(len(table)), rng.integers(2, size=len(table)), "text", np.nan)
        return table[rng.permutation(table.columns)] if "shuffled" in self.changes else table

    def with_gaps(self, rng, table):
        """Rows that lack their value, to be dropped."""
        extra = table.iloc[rng.integers(len(table), size=5)].assign(**{self.names["value"]: np.nan})
        return pd.concat([table, extra]).sort_index(kind="stable").reset_index(drop=True)

    def unit_of(self, parameter):
        units = {"variance": self.value**2, "nugget": self.value**2, "effect_variance": self.value**2, "range": self.length, "time_range": self.time}
        units["slope_variance"] = (self.value / (self.height if parameter == "slope_variance" else 1)) ** 2
        units["scale_year"] = 1 / self.height
        return units.get(parameter.rstrip("234"), 1)

    def call(self, asked):
        """`asked` has the question's own options, in the problem's names and units."""
        problem, names = self.problem, self.names
        options = asked | {
            "coordinates": [names[axis] for axis in problem.surface.axes],
            "states_axes": self.states_axes,
            "geographic": problem.surface.geographic,
            "value": names["value"],
            "time": names.get("time"),
            "has_dates": self.has_dates,
            "noise": names.get("noise"),
            "noise_is_sd": self.noise_is_sd,
            "nugget_by": names.get("kind"),
            "slopes": [names[it] for name, it in dense_knots.SLOPES.items() if name in problem.parameters],
            "knots": problem.knots and problem.knots * self.length,
            "scale": [name[6:] for name in problem.parameters if name.startswith("scale_")],
            "replicate": names.get("day"),
            "effects": names.get("group", "(site)" if "effect_variance" in problem.parameters else "none"),
            "covariates": [names[name] for name in problem.covariates if name != "soil"],
            "factors": [names["soil"]] * ("soil" in problem.covariates),
            "intercept": problem.intercept,
            "reml": problem.reml,
            "drop_missing": "gaps" in self.changes,
            "covariance": problem.covariance,
            "transform": None,
            "parameters": problem.parameters,
            "group": names.get(asked.get("group")),
            "blocks": asked.get("blocks") and asked["blocks"] * self.length,
            "limit": asked.get("limit", 0) * self.value,
        }
        for key in {"parameters", "fixed", "test"} & set(options):
            options[key] = {name: value * self.unit_of(name) for name, value in options[key].items()}
        return Call(self.data, self.new, options)

    def restore(self, answer, terms):
        """A door's answer in the problem's units and order, without the added sites. The mean has so many `terms`."""
        answer, counted = answer | {"unit": float(self.value)}, len(self.problem.data) - self.problem.reml * terms
        if "loglik" in answer:
            answer["loglik"] += counted * np.log(self.value)
        for key, power in ("parameters", -1), ("null_parameters", -1), ("gradient", 1):
            if key in answer:
                answer[key] = {name: value * float(self.unit_of(name)) ** power for name, value in answer[key].items()}
        powers = dict.fromkeys(["mean", "mean_bound", "upper", "draws", "region_means", "region_errors", "rmse"], 1)
        for key, power in (powers | {"variance": 2, "variance_bound": 2}).items():
            if key in answer:
                answer[key] = np.asarray(answer[key], float) / float(self.value) ** power
        rows = np.argsort(self.order) if self.new is None else np.argsort(self.new_order)[: self.new_count]
        for key in {"mean", "variance", "upper", "exceedance", "draws", "fold"} & set(answer):
            answer[key] = np.asarray(answer[key])[rows]
        return answer
