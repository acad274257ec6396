"""One case: a model, its data and new sites, what holds each of them, and what every door must then answer."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from . import frames, places, tables, truth
from .truth import Column, Dice, Term, as_floats, indicators

DATA_SHAPE, NEW_SHAPE = (6, 7), (2, 3)
ROWS, NEW = np.prod(DATA_SHAPE), np.prod(NEW_SHAPE)
HOLDERS = {
    "csv": tables.csv, "parquet": tables.parquet, "frame": frames.frame,
    "points": places.points, "geotiff": places.geotiff, "netcdf": places.netcdf,
}  # fmt: skip
DOORS = "shell", "python", "r"
RASTERS, PLACED = ("geotiff", "netcdf"), ("points", "geotiff", "netcdf")


class Excuses(list):
    """The refusals that a case in doubt accepts."""

    def allow(self, doors, saying=""):
        self.append((doors, saying))

    def cover(self, door, refusal):
        return any(door in doors and saying in str(refusal) for doors, saying in self)


class Part:
    """The data or the new sites. A holder fills in the `ways` in which each door is given it."""

    def __init__(self, case, name, holder, sites, system, shape, rows):
        self.case, self.dice, self.name, self.holder = case, case.dice, name, holder
        self.sites, self.system, self.shape = sites, system, shape
        self.is_data, self.ways, self.has_zone = name == "data", {}, False
        # The zone that its moments name, by door. A frame of R has other types than one of pandas.
        self.zones = dict.fromkeys(DOORS)
        self.columns = [replace(it, cells=it.cells[rows]) for it in case.columns if self.is_data or it.name not in ("zinc", "error")]

    @property
    def table(self):
        """With the coordinates as columns."""
        axes = [Column(name, "number", self.sites[:, axis].tolist()) for axis, name in enumerate(self.case.axes)]
        return self.dice.shuffled(axes + self.columns)

    def path(self, ending):
        return self.case.folder / f"{self.name}.{ending}"

    def note(self, words):
        self.case.notes.append(f"{self.name}: {words}")

    def doubt(self, words, doors=DOORS, saying=""):
        """These doors may refuse the case, saying that. If they answer, it must still be rightly."""
        self.note(f"in doubt: {words}")
        self.case.excuses.allow(doors, saying)

    def zone(self):
        """Draws a time zone, or none."""
        zone = self.dice.pick([None, None, "UTC", "Asia/Tokyo"])
        self.has_zone, self.zones = zone is not None, dict.fromkeys(DOORS, zone)
        return zone

    def storage(self, column):
        """Draws whether labels are stored as "text", or as "integer", "double" or "truth" if those tell them apart."""
        options = ["text"]
        if column.labels == truth.TRUTHS:
            options += ["truth"] * 2
        elif column.labels in truth.NUMERALS and "3b" not in column.labels and (column.declared or not self.is_data):
            if all(label.lstrip("-").isdigit() for label in column.labels) and len(set(map(int, column.labels))) == 3:
                options += ["integer"] * 2
            if len(set(map(float, column.labels))) == 3 and max(map(float, column.labels)) < 2**53:
                options += ["double"]
            elif not self.is_data and self.dice.chance(0.3):
                self.doubt(f"doubles do not tell the labels of {column.name} apart")
                options = ["double"]
        return self.dice.pick(options)


class Case:
    reading, commands = {}, {}

    def __init__(self, seed, index, folder):
        self.dice = dice = Dice(seed, index)
        self.folder, self.notes, self.excuses = folder, [], Excuses()
        # The shell reads only tables in files, and has no expressions.
        self.suits_shell = dice.chance(0.3)
        self.holders = [dice.pick(["csv", "csv", "parquet"] if self.suits_shell else ["frame", *HOLDERS]) for _ in range(2)]
        self.has_raster = bool(set(self.holders) & set(RASTERS))
        own, new_system, sites = self._draw_sites()
        self._draw_model(own)
        self.data = Part(self, "data", self.holders[0], sites[0], self.system, DATA_SHAPE, slice(ROWS))
        self.new = Part(self, "new", self.holders[1], sites[1], new_system, NEW_SHAPE, slice(ROWS, None))
        for part in self.data, self.new:
            HOLDERS[part.holder](part)
        for part, other in (self.data, self.new), (self.new, self.data):
            if other.has_zone and not part.has_zone and not isinstance(part.ways["python"], Path):
                part.doubt("a frame's moments have no zone, and the others do", ["python"])
        self.doors = [door for door in self.data.ways if door in self.new.ways and (door != "shell" or self.flags is not None)]
        self.sites = own

    def _draw_sites(self):
        """Both parts' sites in the model's system, the system of the new ones, and each part's sites in its own."""
        dice, small = self.dice, self.dice.chance(0.5)
        self.system = dice.pick([None, None, *truth.SYSTEMS])
        new_system = dice.pick(truth.SYSTEMS) if self.system and self.holders[1] in PLACED else self.system
        sites = [
            truth.grid(dice, shape, system, small) if holder in RASTERS else truth.scatter(dice, np.prod(shape), system, small)
            for holder, shape, system in zip(self.holders, (DATA_SHAPE, NEW_SHAPE), (self.system, new_system))
        ]
        self.is_geographic = self.system == truth.DEGREES
        usual = ["lon", "lat"] if self.is_geographic else ["x", "y"]
        others = [["longitude", "latitude"], ["E", "N"]] if self.is_geographic else [["east", "north"], ["y", "x"]]
        self.axes = usual if self.holders[0] in PLACED else dice.pick([usual, usual, *others])
        self.names_axes = self.holders[0] not in PLACED and (self.axes != usual or dice.chance(0.3))
        if self.axes == ["y", "x"] and self.holders[1] in PLACED:
            self.axes = usual
        self.ignores_geometry = self.holders[0] == "points" and not self.system and not self.has_raster and dice.chance(0.7)
        if self.ignores_geometry:
            self.axes, self.names_axes = ["east", "north"], True
        own = np.vstack([sites[0], truth.project(sites[1], new_system, self.system)])
        reach = 30 if self.is_geographic else float(np.ptp(own[:, 0]) / 3)
        self.point = {"variance": 1.0, "range": reach, "smoothness": 0.5, "nugget": 0.1}
        return own, new_system, sites

    def _column(self, name, kind, cells, **more):
        self.columns.append(column := Column(name, kind, cells, **more))
        return column

    def _labels(self, name, may_be_implied):
        dice = self.dice
        labels = dice.pick(truth.CODES if self.has_raster else [truth.TRUTHS] * 2 + truth.WORDS + truth.NUMERALS)
        if labels in truth.ALIKE:
            self.notes.append("in doubt: labels that differ only in case or spacing")
            self.excuses.allow(DOORS, "write them alike")
        # Only a type makes a factor of numerals.
        is_evident = labels not in truth.NUMERALS or self.holders[0] in ("parquet", "frame", "points")
        cells = dice.shuffled((labels * ROWS)[:ROWS]) + [dice.pick(labels[dice.pick([0, 1]) :]) for _ in range(NEW)]
        return self._column(name, "label", cells, labels=labels, declared=not (may_be_implied and is_evident and dice.chance(0.6)))

    def _draw_model(self, sites):
        dice, count = self.dice, ROWS + NEW
        self.columns, self.marks, self.terms, self.intercept = [], {}, [], dice.chance(0.8)
        self.value, self.takes_log = self._column("zinc", "number", [float(it) for it in dice.rng.integers(8, 60, count) / 8]), dice.chance(0.1)
        if dice.chance(0.6):
            self.terms.append(self._numeric_term(self._column(self._name("height", "depth (m)", "höhe"), "number", truth.numbers(dice, count))))
        if dice.chance(0.6):
            self.terms.append(self._factor_term(self._labels(self._name("soil", "soil type", "value"), True)))
        if dice.chance(0.15):
            name = self.axes[axis := dice.pick([0, 1])]
            self.terms.append(Term(name, name, lambda: sites[:, [axis]], ("--covariates", name)))
        if dice.chance(0.3):
            self.marks["replicate"] = self._labels("run", False)
        if dice.chance(0.2):
            is_dated = not self.has_raster and dice.chance(0.7)
            cells = truth.moments(dice, count) if is_dated else [float(it) for it in dice.rng.integers(9, size=count)]
            self.marks["time"] = self._column("day", "moment" if is_dated else "number", cells)
            self.point["time_range"] = 3.0
        if dice.chance(0.1):
            self.marks["noise"] = self._column("error", "number", [float(it) for it in dice.rng.integers(5, size=count) / 8])
        # R's poly() takes no gaps, and its median is of the rows that are dropped too.
        takes_gaps = not any("poly" in term.r or "median" in term.r for term in self.terms)
        for column in self.columns if takes_gaps and dice.chance(0.5) else []:
            for row in dice.rng.choice(np.r_[: ROWS, ROWS + 2 : count], dice.pick([0, 1, 2]), replace=False):
                column.cells[row] = None
        self.terms = dice.shuffled(self.terms)
        is_plain = all(term.flag for term in self.terms) and not self.takes_log
        self.flags = [word for term in self.terms for word in term.flag] if is_plain else None
        self.notes.append(f"{self.formula('python')}, marks {list(self.marks)}, system {self.system}, axes {self.axes}")
        self.notes += [f"{column.name}: {column.labels}" for column in self.columns if column.labels]

    def _name(self, usual, *awkward):
        is_table = not set(self.holders) & set(PLACED)
        return self.dice.pick(awkward) if is_table and self.dice.chance(0.3) else usual

    def _numeric_term(self, column):
        name, h = f"`{column.name}`", lambda: as_floats(column)[:, None]
        if self.suits_shell or self.dice.chance(0.4):
            return Term(name, name, h, ("--covariates", column.name))
        middle = float(np.median(column.cells))
        terms = [
            Term(f"log({name})", f"log({name})", lambda: np.log(h())),
            Term(f"I({name} * {name} * {name})", f"I({name} * {name} * {name})", lambda: h() ** 3),
            Term(f"I(1.0 * ({name} > {middle}))", f"as.numeric({name} > {middle})", lambda: 1.0 * (h() > middle)),
            Term(f"poly({name}, degree=2)", f"poly({name}, 2)", lambda: np.hstack([h(), h() ** 2])),
            Term(f"scale({name})", f"scale({name})", h),
        ]
        if self.dice.chance(0.15):
            self.excuses.allow(["python", "r"])
            terms = [
                Term(f"I(1.0 * ({name} > {name}.median()))", f"I({name} > median({name}))", lambda: 1.0 * (h() > np.median(h()[:ROWS]))),
                Term(f"I({name} - {name}.mean())", f"I({name} - mean({name}))", h),
                Term(f"I({name} / {name}.max())", f"I({name} / max({name}))", h),
            ]
        term = self.dice.pick(terms)
        self.intercept |= term not in terms[:3] or len(terms) == 3
        return term

    def _factor_term(self, column):
        dice, name, each = self.dice, f"`{column.name}`", lambda: indicators(column)
        if not column.declared:
            # A frame's truth values are 0 and 1 to Python, and two labels to R.
            self.intercept |= column.labels == truth.TRUTHS
            return Term(name, name, each, ("--covariates", column.name))
        if self.suits_shell or dice.chance(0.4):
            return Term(f"C({name})", f"factor({name})", each, ("--factors", column.name))
        terms = [Term(f"C({name}, contr.sum)", f"ordered({name})", each)]
        terms.append(Term(f"C({name}, contr.treatment)", f"factor({name}, labels = LETTERS[1:{len(column.labels)}])", each))
        if column.labels in truth.CODES + truth.WORDS[:3]:
            first = column.labels[0]
            quoted = first if column.labels in truth.CODES else repr(first)
            is_first = lambda: each()[:, :1]  # noqa: E731
            terms.append(Term(f"C({name})", f"relevel(factor({name}), '{first}')", each))
            if column.labels in truth.WORDS:
                terms.append(Term(f"I(1.0 * ({name} == {quoted}))", f"as.numeric({name} == {quoted})", is_first))
        slope = self._column("slope", "number", truth.numbers(dice, ROWS + NEW))
        terms.append(Term(f"C({name}) * slope", f"factor({name}) * slope", lambda: np.hstack([each(), each() * as_floats(slope)[:, None]])))
        if (term := dice.pick(terms)) is not terms[-1]:
            self.columns.remove(slope)
        return term

    def formula(self, language):
        terms = ["1" if self.intercept else "0", *(getattr(term, language) for term in self.terms)]
        return f"{'log(zinc)' if self.takes_log else 'zinc'} ~ {' + '.join(terms)}"

    def _complete(self):
        def is_given(column):
            return [cell is not None or (row >= ROWS and column.name in ("zinc", "error")) for row, cell in enumerate(column.cells)]

        return np.all([is_given(column) for column in self.columns], axis=0)

    def _solve(self, door):
        """The log-likelihood and the means. New moments that name no zone are on the data's clock."""
        sites, marks = self.sites, self.marks
        if self.data.zones[door] == "Asia/Tokyo" and not self.new.zones[door]:
            cells = marks["time"].cells
            marks = marks | {"time": replace(marks["time"], cells=cells[:ROWS] + [it and it - truth.TOKYO for it in cells[ROWS:]])}
        complete, is_old = self._complete(), np.arange(ROWS + NEW) < ROWS
        design = np.hstack([np.ones((len(sites), int(self.intercept))), *(term.design() for term in self.terms)])
        values = (np.log if self.takes_log else np.asarray)(as_floats(self.value))
        loglik, means = truth.solve(sites, self.is_geographic, self.point, values, design, marks, complete & is_old, complete & ~is_old)
        return loglik, means[ROWS:]

    def fault(self, door, answer):
        """What is wrong with a door's answer, if anything."""
        if "crash" in answer:
            return f"crashed: {answer['crash']}"
        loglik, right = self._solve(door)
        if "loglik" in answer and not abs(answer["loglik"] - loglik) < 1e-6 * abs(loglik):
            return f"WRONG log-likelihood: {answer['loglik']} for {loglik}"
        if "refusal" in answer:
            return None if self.excuses.cover(door, answer["refusal"]) else f"refused: {answer['refusal']}"
        means = np.array(answer["means"], float)
        if self.new.holder in RASTERS:
            # A map may list its cells in any order, but must say where they are.
            gaps = np.linalg.norm(self.new.sites[:, None] - np.array(answer["sites"], float).reshape(2, -1).T, axis=2)
            if gaps.min(axis=1).max() > 1e-5 * np.ptp(self.new.sites[:, 0]):
                return "WRONG places of the map's cells"
            means = means[gaps.argmin(axis=1)]
        if means.shape != right.shape or not np.allclose(means, right, rtol=1e-4, atol=1e-4, equal_nan=True):
            return f"WRONG means: {means} for {right}"
        return None
