"""Twelve stations measure on Mondays, and one row of 108 is a day late. Seven weeks must not get 49 times."""

import csv
import datetime
import random
import tempfile
from pathlib import Path

from cluster import as_flags, cholla
from samples import POINT
from verdict import verdict


def times_above(delay):
    draw, first = random.Random(1), datetime.date(2024, 3, 4)
    stations = [f"{draw.random()},{draw.random()}" for _ in range(12)]
    rows = [
        f"{site},{first + datetime.timedelta(7 * week + delay * (nth == week == 3))},{draw.gauss(0, 1)}\n"
        for week in range(9)
        for nth, site in enumerate(stations)
    ]
    data, cells = Path(folder, "data.csv"), Path(folder, "cells.csv")
    data.write_text("x,y,time,value\n" + "".join(rows))
    cells.write_text("x,y\n0.5,0.5\n")
    model = [*as_flags(POINT), "--covariance=separable", "--with=time_range=1,effect_variance=0.1", "--threads=1"]
    done = cholla("predict", data, *model, "--at", cells, "--period=2024-03-04,2024-04-21", "--limit=-50")
    if done.returncode:
        assert "--step" in done.stderr, done.stderr
        return None
    return round(float(next(csv.DictReader(done.stdout.splitlines()))["times_above"]))


with tempfile.TemporaryDirectory() as folder:
    assert times_above(0) == 7, "the control"
    late = times_above(1)
verdict(late not in (7, None), f"of seven Mondays, {late} are over the limit if one row is a day late")
