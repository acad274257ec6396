"""Searches for files, frames and formulas that are misread. Exits with 1 if it finds one. See README.md."""

import argparse
import contextlib
import os
import secrets
import subprocess
import sys
import tempfile
import warnings
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

import archives
from cluster import BINARY, Cluster

from .case import Case
from .doors import Doors
from .exports import Export

# Each batch has a new cluster, so that its datasets and fits stay within the quotas.
LONGEST_BATCH = 100
ARCHIVE_EVERY = 10


def run_batch(options, library, indices):
    warnings.simplefilter("ignore")
    counts = Counter()
    with tempfile.TemporaryDirectory() as scratch, Cluster(1, scratch) as cluster, contextlib.closing(Doors(cluster, library)) as doors:
        for index in indices:
            folder = Path(options.keep or scratch, str(index)).resolve()
            folder.mkdir(parents=True, exist_ok=True)
            case = (Export if options.exports else Case)(options.seed, index, folder)
            answers = {door: getattr(doors, door)(case) for door in case.doors}
            faults = [f"{door} {fault}" for door, answer in answers.items() if (fault := case.fault(door, answer))]
            if index % ARCHIVE_EVERY == 0 and not options.exports:
                faults += archives.faults(options.seed, index, cluster, library, folder)
                counts["archives"] += 1
            counts.update(f"{door} {'answered' if 'means' in answer else 'refused'}" for door, answer in answers.items())
            counts.update(["cases"] + ["wrong"] * bool(faults) + ["with a wrong number"] * any("WRONG" in fault for fault in faults))
            if faults:
                print("\n    ".join([f"case {options.seed}:{index}", *faults, *(f"| {note}" for note in case.notes)]), flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="by default a fresh one")
    parser.add_argument("--cases", type=int, default=200, help="run so many cases")
    parser.add_argument("--case", type=int, nargs="+", help="or replay these")
    parser.add_argument("--exports", action="store_true", help="draw workbooks, local times, periods and rows that are no sites")
    parser.add_argument("--jobs", type=int, default=min(4, len(os.sched_getaffinity(0))), help="cases side by side")
    parser.add_argument("--clients", type=Path, default=Path(__file__).parents[2] / "clients", help="the folder with both packages")
    parser.add_argument("--keep", type=Path, help="a folder for the cases' files")
    options = parser.parse_args()
    sys.path.insert(0, str(options.clients / "python/src"))
    print(f"seed {options.seed}, program {BINARY}, clients {options.clients}", flush=True)
    indices = options.case or range(options.cases)
    size = min(LONGEST_BATCH, -(-len(indices) // options.jobs))
    with tempfile.TemporaryDirectory() as library, ProcessPoolExecutor(options.jobs) as pool:
        subprocess.run(["R", "CMD", "INSTALL", f"--library={library}", options.clients / "r"], check=True, capture_output=True)
        batches = [indices[start : start + size] for start in range(0, len(indices), size)]
        counts = sum(pool.map(partial(run_batch, options, library), batches), Counter())
    wrong, cases = counts.pop("wrong", 0), counts.pop("cases")
    print(", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    print(f"{wrong} of {cases} cases were wrong")
    raise SystemExit(bool(wrong))


if __name__ == "__main__":
    main()
