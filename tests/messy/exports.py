"""Cases as networks and spreadsheets export them: typed cells, sheets, rows that are no sites, and local times."""

import zipfile
from datetime import timedelta, timezone
from decimal import Decimal

import numpy as np
import pandas as pd

from . import truth
from .case import NEW, ROWS, Excuses, Part
from .maps import Map
from .truth import Column, Dice

CLOCKS = [None, "UTC", "Europe/Berlin", "Europe/Berlin", *(timezone(timedelta(hours=it)) for it in (1, -7, 5.5))]
UNITS = {"x": "m", "y": "m", "day": "local", "height": "m", "zinc": "ppm", "other": "1"}
UNUSED = [["7.02"], ["2,5", "3"], ["1", "0.25"], ["ok", ""], ["1.234", "1,234"]]


class Export:
    """To the doors it is a case like any other, with options for `reading` and further `commands` for the shell."""

    axes, system, intercept, names_axes, flags = ["x", "y"], None, True, False, ["--covariates", "height"]
    point = {"variance": 1.0, "range": 15.0, "smoothness": 0.5, "nugget": 0.1, "time_range": 0.5}
    doors, columns = ["shell", "python", "r"], []

    def __init__(self, seed, index, folder):
        self.dice = dice = Dice(seed, index)
        self.folder, self.notes, self.excuses, self.reading = folder, [], Excuses(), {}
        self.marks = {"time": Column("day", "moment", [])}
        self.data, self.new = (
            Part(self, name, dice.pick(["csv", "german", "zip", "xlsx", "parquet"]), None, None, None, None)
            for name in ("data", "new")
        )
        # Workbooks have no zones. Summer time lasts from 26 March to 29 October.
        self.clock = None if self.data.holder == "xlsx" else dice.pick(CLOCKS)
        hourly = dice.pick(["2023-03-25 21:00", "2023-10-28 22:00"])
        start, self.step = dice.pick([(hourly, "1h"), ("2023-07-13", "6h"), ("2023-01-13", "24h")])
        self.times = pd.date_range(start, periods=9, freq=self.step, tz=self.clock)
        self.measured = self.times[: dice.pick([4, 7])]
        offsets = {it.utcoffset() for it in self.measured}
        self.is_clock_in_doubt = self.data.holder != "parquet" and len(offsets) > 1
        if self.clock and self.data.holder != "parquet" and len(offsets) == 1:
            # Text tells an offset, and no zone.
            self.clock = timezone(offsets.pop())
            self.times, self.measured = self.times.tz_convert(self.clock), self.measured.tz_convert(self.clock)
        self.rows = self._draw_rows()
        self.notes.append(f"every {self.step} from {self.times[0]}")
        self._write(self.data, self.rows[:ROWS])
        self._write(self.new, self.rows[ROWS:].drop(columns="zinc"))
        if "decimal" in self.reading and self.data.holder in ("csv", "zip") and self.rows["height"].max() < 1000:
            self.data.doubt("it has decimal points, and the option says commas")
        self._draw_period()
        self.map = Map(dice, folder)
        self.commands = {"period": ["predict", *self.period, "--at", folder / "place.parquet"]}
        self.commands |= self.map.commands(*self.period, f"--set=height={self.rows['height'].iloc[-1]}")
        self.notes.append(f"reading {self.reading}, {self.period}")

    def formula(self, _language):
        return "zinc ~ height"

    def _draw_rows(self):
        dice, count = self.dice, ROWS + NEW
        rows = pd.DataFrame((dice.rng.integers(400, size=(count, 2)) / 10 + 1.01).round(2), columns=self.axes)
        rows["day"] = [*(list(self.measured) * ROWS)[:ROWS], *(dice.pick(self.times) for _ in range(NEW))]
        # Each has three digits after its mark, whether that parts thousands or decimals.
        rows["height"] = (1125 + 250 * dice.rng.choice(60, count, replace=False)) / dice.pick([1, 1000])
        rows["zinc"] = (dice.rng.integers(150, 400, count) / 10 + 0.01).round(2)
        if dice.chance(0.3):
            rows.loc[ROWS, ["x", "y", "day", "height"]] = None
        if dice.chance(0.08):
            rows.loc[3:8, "zinc"], rows.loc[9, "zinc"] = np.nan, -0.3
        return rows

    def _doubt_the_clock(self, doors, times):
        if self.is_clock_in_doubt:
            self.new.doubt("it names no zone, and the data has several offsets", doors)
        elif self.clock == "Europe/Berlin" and any(f"{it:%F %H}" == "2023-10-29 02" for it in times):
            self.new.doubt("it names no zone, and the clock shows it twice", doors)

    def _write(self, part, rows):
        dice, rows = self.dice, rows.reset_index(drop=True)
        if part.is_data and rows["zinc"].hasnans:
            part.doubt("a code for gaps, beside a true negative reading")
            rows["zinc"] = rows["zinc"].fillna(dice.pick([-1, -10000]))
        if self.clock and not part.is_data:
            zone = None if part.holder == "xlsx" else dice.pick([None, None, self.clock, "UTC", "Asia/Tokyo"])
            rows["day"] = rows["day"].dt.tz_convert(zone) if zone else rows["day"].dt.tz_localize(None)
            part.note(f"times in {zone}")
            if not zone:
                self._doubt_the_clock(self.doors, rows["day"].dropna())
        if part.is_data and dice.chance(0.06):
            part.doubt("a row of sums or means, without a name")
            summary = rows.select_dtypes("number").agg(dice.pick(["sum", "mean"]))
            rows = pd.concat([rows, rows[-1:].assign(**summary)], ignore_index=True)
        rows.insert(0, "station", [dice.pick(["S", ""] if part.is_data else ["S"])] * len(rows))
        rows["station"] += [str(101 + row) for row in rows.index]
        cells = dice.pick(UNUSED)
        rows["other"] = [dice.pick(cells) for _ in rows.index]
        path = {"parquet": self._parquet, "xlsx": self._workbook}.get(part.holder, self._text)(part, rows)
        part.ways = {"shell": path, "python": path, "r": {"path": str(path), "by": "path"}}
        part.note(part.holder)

    def _parquet(self, part, rows):
        exact = [None if np.isnan(it) else Decimal(f"{it:.3f}") for it in rows["height"]]
        days = rows["day"].dt.as_unit(self.dice.pick(["s", "ms", "ns"]))
        rows.assign(height=exact, day=days).to_parquet(part.path("parquet"))
        return part.path("parquet")

    def _with_other_rows(self, part, rows):
        """Rows that are no sites. A door that answers must have passed over them."""
        dice, rows = self.dice, rows.astype(object)
        if dice.chance(0.12):
            name = dice.pick(["Total", "Grand total", "Mean value", "Summe", f"#{rows['station'][2]}"])
            part.doubt(f"a row named {name}")
            rows.loc[2.5 if "#" in name else len(rows)] = {**rows.loc[2], "station": name}
        if dice.chance(0.3):
            part.note("with units")
            rows.loc[-1] = [UNITS.get(name, "") for name in rows]
        return rows.sort_index()

    def _workbook(self, part, rows):
        dice, own = self.dice, self._with_other_rows(part, rows)
        sheets = {"Notes": pd.DataFrame({"Source": ["the city"]}), "Zinc" if part.is_data else "Sites": own}
        if part.is_data and dice.chance(0.5):
            self.reading["table"], sheets["Lead"] = "Zinc", rows.assign(zinc=2 * rows["zinc"])
            if dice.chance(0.3):
                part.doubt("the named sheet is lacking")
                del sheets["Zinc"]
        with pd.ExcelWriter(part.path("xlsx")) as workbook:
            for name in dice.shuffled(list(sheets)):
                sheets[name].to_excel(workbook, sheet_name=name, index=False, startcol=dice.pick([0, 1]))
        return part.path("xlsx")

    def _text(self, part, rows):
        is_german = part.holder == "german"
        if is_german:
            self.reading["decimal"] = "comma"
        marks = str.maketrans(",.", self.dice.pick(". '\u00a0\u202f") + "," if is_german else "'.")
        for name in rows.select_dtypes("number"):
            rows[name] = ["" if np.isnan(it) else f"{it:,.10g}".translate(marks) for it in rows[name]]
        text = self._with_other_rows(part, rows).to_csv(index=False, sep=";" if is_german else ",")
        if part.holder != "zip":
            part.path("csv").write_text(text)
            return part.path("csv")
        with zipfile.ZipFile(part.path("zip"), "w") as archive:
            archive.writestr("LICENSE.txt", "Free to use")
            archive.writestr("licensed_sensors.csv", text)
        return part.path("zip")

    def _draw_period(self):
        """Of the last new site. Its ends are dates, or times in any spelling."""
        first, last = sorted(self.dice.pick(self.times) for _ in range(2))
        form = self.dice.pick(["%F", "%F %R", "%Y%m%d%H%M", "%FT%H", "%F %I %p", "%F %T%z"])
        if form != "%F %T%z":
            self._doubt_the_clock(["shell"], [first, last])
        around = pd.date_range(self.times[0] - pd.Timedelta(days=2), periods=200, freq=self.step)
        key = (lambda it: it.date()) if form == "%F" else (lambda it: it)
        self.days = [it for it in around if key(first) <= key(it) <= key(last)]
        self.rows[-1:][["x", "y", "height"]].to_parquet(self.folder / "place.parquet")
        self.period = [f"--period={first:{form}},{last:{form}}"]
        if form == "%F" and self.dice.chance(0.5):
            self.days = [it for it in self.days if it.hour == 0]
            self.period.append("--step=1")
        elif self.dice.chance(0.3):
            self.period.append(f"--step={pd.Timedelta(self.step) / pd.Timedelta(days=1):.6g}")

    def fault(self, door, answer):
        """What is wrong with a door's answer, if anything."""
        if "crash" in answer:
            return f"crashed: {answer['crash']}"
        cells = self.map.cells[self.axes].assign(**self.rows.iloc[-1][["height", "zinc"]])
        places = pd.concat([self.rows[-1:], cells])
        rows = pd.concat([self.rows, *(places.assign(day=it) for it in self.days)], ignore_index=True)
        is_old, is_given = rows.index < ROWS, rows.notna().all(axis=1).to_numpy()
        marks = {"time": Column("day", "number", (rows["day"] - self.times[0]) / pd.Timedelta(days=1))}
        sites, values, design = rows[self.axes].to_numpy(), rows["zinc"].to_numpy(), np.vander(rows["height"], 2)
        old, new = is_given & is_old, is_given & ~is_old
        loglik, means = truth.solve(sites, False, self.point, values, design, marks, old, new)
        in_period = means[ROWS + NEW :].reshape(len(self.days), -1).mean(axis=0)
        right = {"loglik": loglik, "means": means[ROWS : ROWS + NEW], "period": in_period[:1]}
        for name in filter(answer.__contains__, right):
            found = np.array(answer[name], float)
            if found.shape != np.shape(right[name]) or not np.allclose(found, right[name], 1e-6, 1e-4, True):
                return f"WRONG {name}: {found} for {right[name]}"
        refusal = answer.get("refusal")
        if "refusal" in answer and not self.excuses.cover(door, refusal) and not self.map.explains(refusal):
            return f"refused: {answer['refusal']}"
        return self.map.fault(answer, in_period[1:])
