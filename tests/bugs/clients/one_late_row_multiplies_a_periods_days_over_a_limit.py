"""`--period` takes the least gap between any two rows for the data's spacing, though every station measures once a day.

One row that is stamped 07:05 among 299 at 07:00 gives ten days 2,880 times, and over 1,000 "days over a limit".
Stations that are read at 07:00 beside others at 09:00 give 120. P99 and maps.md: the times are spaced as the data's
are. A right program counts ten, or asks for `--step`.
"""

import csv
import random
import tempfile
from pathlib import Path

from cluster import as_flags, cholla
from samples import POINT
from verdict import verdict


def days_above(hour_of):
    """Of ten days, over a limit that every day exceeds."""
    draw = random.Random(1)
    stations = [f"{draw.random()},{draw.random()}" for _ in range(20)]
    rows = [
        f"{site},2024-01-{day:02} {hour_of(nth, day)},{draw.gauss(0, 1)}\n"
        for day in range(1, 16)
        for nth, site in enumerate(stations)
    ]
    data, cells = Path(folder, "data.csv"), Path(folder, "cells.csv")
    data.write_text("x,y,time,value\n" + "".join(rows))
    cells.write_text("x,y\n0.5,0.5\n")
    model = [*as_flags(POINT), "--covariance=separable", "--with=time_range=1,effect_variance=0.1", "--threads=1"]
    done = cholla("predict", data, *model, "--at", cells, "--period=2024-01-02,2024-01-11", "--limit=-50")
    if done.returncode:
        assert "--step" in done.stderr, done.stderr
        return None
    return round(float(next(csv.DictReader(done.stdout.splitlines()))["times_above"]))


with tempfile.TemporaryDirectory() as folder:
    assert days_above(lambda nth, day: "07:00") == 10, "the control"
    late = days_above(lambda nth, day: "07:05" if (nth, day) == (3, 4) else "07:00")
    rounds = days_above(lambda nth, day: "07:00" if nth < 10 else "09:00")
    rows = (f"{nth % 4},{nth % 5},2024-{7 + nth // 20:02}-01,{nth % 7}\n" for nth in range(60))
    (data := Path(folder, "months.csv")).write_text("x,y,time,value\n" + "".join(rows))
    model = *as_flags(POINT), "--covariance=spacetime", "--with=time_range=30", "--at", Path(folder, "cells.csv")
    assert cholla("predict", data, *model, "--period=2024-07-01,2024-09-30").returncode == 0
    months = cholla("predict", data, *model, "--period=2024-07-01,2024-12-01").stderr.strip()
is_right = {late, rounds} <= {10, None} and "may be months apart" in months
verdict(not is_right, f"of ten days, {late} with one late row and {rounds} with two hours of reading; months: {months}")
