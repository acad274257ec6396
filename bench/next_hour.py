"""Times a map, and then the map of new values at the same sites, as the shell makes them. Exits with 1 if one is wrong.

    python bench/next_hour.py cities:800000 --grid 500 --threads 4

The second map is held against one of the same values from a factor. Seconds are those of all the command's processes.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pandas as pd

CHOLLA = os.environ.get("CHOLLA_BIN", "cholla")


def timed_map(data: Path, flags: list[str], cache: str) -> tuple[str, float, "pd.Series[float]", float]:
    """What it took, in words and in core-seconds; its means; and their bound."""
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    command = [CHOLLA, "predict", str(data), *flags, "--out", str(data.with_name("map.csv")), "--json"]
    printed = subprocess.check_output(command, env=os.environ | {"CHOLLA_CACHE": cache}, stderr=subprocess.DEVNULL)
    after, wall = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic() - began
    seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    means = pd.read_csv(data.with_name("map.csv"))["mean"]
    return f"{seconds:.1f} core-seconds in {wall:.1f} s", seconds, means, json.loads(printed)["mean_error_bound"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", metavar="LAYOUT:SITES")
    for name, usual in {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}.items():
        parser.add_argument(f"--{name}", default=usual)
    for name, usual in {"grid": 500, "threads": 4, "seed": 1}.items():
        parser.add_argument(f"--{name}", default=usual)
    options = vars(parser.parse_args())
    layout, sites = options["run"].split(":")
    model = [f"--{name}={options[name]}" for name in ("variance", "range", "smoothness", "nugget")]
    flags = model + [f"--{name}={options[name]}" for name in ("grid", "threads")]
    with tempfile.TemporaryDirectory() as folder:
        first, second = Path(folder, "first.csv"), Path(folder, "second.csv")
        simulate = [CHOLLA, "simulate", *model, f"--seed={options['seed']}"]
        subprocess.run([*simulate, f"--layout={layout}", f"--sites={sites}", f"-o{first}"], check=True)
        second.write_bytes(subprocess.check_output([*simulate, f"--like={first}"]))
        pd.read_csv(first, dtype=str).assign(value=pd.read_csv(second)["draw1"]).to_csv(second, index=False)
        cold, warm = (timed_map(data, flags, folder) for data in (first, second))
        control = timed_map(second, flags, "")
    gap = (warm[2] - control[2]).abs().max(skipna=False) / (warm[3] + control[3])
    print(f"first: {cold[0]}; next: {warm[0]}; next from a factor: {control[0]}")
    print(f"the next costs {warm[1] / min(cold[1], control[1]):.2f} of those, and is off by {gap:.1g} of the bounds")
    return int(not gap <= 1)


if __name__ == "__main__":
    sys.exit(main())
