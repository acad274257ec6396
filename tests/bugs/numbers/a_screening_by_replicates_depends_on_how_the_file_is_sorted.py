"""With `--replicate day`, what a screening flags depends on how the file is sorted (P112).

That model is the one that logs.md gives for daily PM10. One monitor reads too high on twelve days in a row: 2.4
standard errors a day, and so 8.3 as a stretch, where the limit is 6. In a file that is sorted by day, the stretch is
flagged. In the same rows sorted by station and then by day, as archives deliver them, it is mostly missed, without a
warning. All it takes is that the file's first station has gaps; here it samples every second day. A shuffled file is
worse.

Cause: `moment` in crates/queries/src/screening/series.rs:106 orders a sensor's rows by the *number* of their replicate,
and `Labels` (crates/geometry/src/marks/labels.rs:13) numbers replicates "in the order in which they first appear". So
the days come as 1, 3, 5, ..., 2, 4, 6, ..., and a stretch "in the order of time" is torn apart. The clients number them
in the same way (clients/python/src/cholla/marks.py, `sent`; clients/r/R/marks.R:100).

A right program orders replicates by their labels, if those are numbers or dates, and flags the same rows in any order
of the file. The control is the file sorted by day, with its stations in reverse.
"""

import numpy as np
import pandas as pd
from _maps_common import node, shell
from scipy.spatial.distance import cdist
from verdict import verdict

STATIONS, DAYS, NETWORKS = 25, 60, 5
FLAGS = "--variance 1 --range 40 --smoothness 0.5 --nugget 0.2 --replicate day --screen".split()


def network(seed):
    random = np.random.default_rng(seed)
    sites = 100 * random.random((STATIONS, 2))
    matrix = np.exp(-cdist(sites, sites) / 40) + 0.2 * np.eye(STATIONS)
    table = pd.DataFrame(np.tile(sites, (DAYS, 1)), columns=["x", "y"])
    table["station"], table["day"] = np.tile(np.arange(STATIONS), DAYS), np.repeat(np.arange(1, DAYS + 1), STATIONS)
    table["value"] = 20 + (np.linalg.cholesky(matrix) @ random.standard_normal((STATIONS, DAYS))).T.ravel()
    table["is_faulty"] = (table["station"] == 7) & table["day"].between(21, 32)
    table.loc[table["is_faulty"], "value"] += 2.4 / np.linalg.inv(matrix)[7, 7] ** 0.5
    return table[(table["station"] > 0) | (table["day"] % 2 == 1)]


def flagged(folder, rows):
    rows.drop(columns="is_faulty").to_csv(folder / "data.csv", index=False)
    found = shell("validate", folder / "data.csv", *FLAGS)
    print(found.get("warnings"))
    return set(rows.index[np.array(found["flagged"], int) - 1])


counts, differ = np.zeros(2, int), 0
with node() as folder:
    for table in map(network, range(NETWORKS)):
        by_day, by_station = flagged(folder, table), flagged(folder, table.sort_values(["station", "day"]))
        assert flagged(folder, table.sort_values(["day", "station"], ascending=[True, False])) == by_day
        counts += [len(it & set(table.index[table["is_faulty"]])) for it in (by_day, by_station)]
        differ += by_day != by_station
verdict(
    differ > 0,
    f"of {12 * NETWORKS} faulty rows, {counts[0]} are flagged in files sorted by day, and {counts[1]} in the same "
    f"files sorted by station; the flags differ in {differ} of {NETWORKS} networks",
)
