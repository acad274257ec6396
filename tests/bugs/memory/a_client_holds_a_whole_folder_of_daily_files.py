"""A thousand daily files of 300 kB have mostly unused columns. Joined into one file, they take Python 180 MB and R 140.
As a folder they take 460 and 470: about the whole folder more. The shell takes the same little for both.

A right program takes about as much for the folder as for the one file.
"""

import subprocess
import sys

from _maps_common import node, sites
from r_package import r_library
from verdict import needs, verdict

needs("R")
DAYS, ROWS = 1000, 100
PEAK = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""
day = sites(ROWS, 1).assign(value=lambda it: it.x % 7, **{f"note{nth}": "0.123456789012345" for nth in range(165)})
header, rows = day.to_csv(index=False).split("\n", 1)
with node() as folder:
    (folder / "days").mkdir()
    with open(folder / "one.csv", "w") as one:
        one.write(f"{header}\n")
        for nth in range(DAYS):
            (folder / "days" / f"{nth:04}.csv").write_text(f"{header}\n{rows}")
            one.write(rows)

    def megabytes(client, name):
        command = {
            "Python": [
                sys.executable,
                "-c",
                f"import cholla; assert cholla.Model('{folder / name}').n == {DAYS * ROWS}",
            ],
            "R": [
                "Rscript",
                "-e",
                f"library(cholla, lib.loc = '{r_library()}'); f <- cholla_likelihood(value ~ 1, '{folder / name}')",
            ],
        }[client]
        return int(subprocess.check_output([sys.executable, "-c", PEAK, *command])) // 1000

    peaks = {client: [megabytes(client, name) for name in ("one.csv", "days")] for client in ("Python", "R")}
size = DAYS * len(rows) // 10**6
assert all(one < size for one, _ in peaks.values()), peaks
verdict(
    any(many - one > size / 2 for one, many in peaks.values()),
    f"peak MB for {size} MB as one file and as a folder: {peaks}",
)
