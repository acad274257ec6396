"""Searches combinations of features for wrong answers. Exits with 1 if it finds one. See README.md."""

import argparse
import itertools
import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

import archives
from cluster import BINARY, Cluster

from . import case
from .doors.python import Python
from .doors.r import R
from .doors.shell import Shell

# Each batch has a new cluster, so that its datasets and fits stay within the quotas.
LONGEST_BATCH = 12


def run_batch(seed, indices, library, deadline, keep):
    with tempfile.TemporaryDirectory() as scratch, Cluster(2, scratch) as cluster:
        folder = Path(keep or scratch).resolve()
        doors = {"shell": Shell(cluster, folder), "python": Python(cluster, folder), "r": R(cluster, folder, library)}

        def run(index):
            outcome = case.run(seed, index, doors)
            outcome.faults += archives.faults(seed, index, cluster, library, keep)
            outcome.counts.append("archives")
            return outcome

        return [run(index) for index in indices if time.time() < deadline]


def search(options, library):
    """Yields the outcome of each case."""
    deadline = time.time() + 60 * options.minutes if options.minutes else float("inf")
    indices = iter(options.case or (itertools.count() if options.minutes else range(options.cases)))
    size = LONGEST_BATCH if options.minutes else min(LONGEST_BATCH, -(-len(options.case or range(options.cases)) // options.jobs))
    with ProcessPoolExecutor(options.jobs) as pool:
        running = set()
        while True:
            while len(running) < options.jobs and time.time() < deadline and (batch := list(itertools.islice(indices, size))):
                running.add(pool.submit(run_batch, options.seed, batch, library, deadline, options.keep))
            if not running:
                return
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for batch in done:
                yield from batch.result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="by default a fresh one")
    parser.add_argument("--cases", type=int, default=60, help="run so many cases")
    parser.add_argument("--minutes", type=float, help="or run for so long")
    parser.add_argument("--case", type=int, nargs="+", help="or replay these")
    parser.add_argument("--jobs", type=int, default=min(4, len(os.sched_getaffinity(0))), help="cases side by side")
    parser.add_argument("--clients", type=Path, default=Path(__file__).parents[2] / "clients", help="the folder with both packages")
    parser.add_argument("--keep", type=Path, help="with one --case: a folder for the files that the doors write")
    options, counts, start = parser.parse_args(), Counter(), time.monotonic()
    sys.path.insert(0, str(options.clients / "python/src"))
    print(f"seed {options.seed}, program {BINARY}, clients {options.clients}", flush=True)
    with tempfile.TemporaryDirectory() as library:
        subprocess.run(["R", "CMD", "INSTALL", f"--library={library}", options.clients / "r"], check=True, capture_output=True)
        for outcome in search(options, library):
            print("WRONG" if outcome.faults else "ok", f"{outcome.title} ({outcome.seconds:.1f} s)", flush=True)
            for line in outcome.faults + [f"warned: {warning}" for warning in sorted(outcome.warnings)]:
                print("   ", line, flush=True)
            counts.update(outcome.counts + ["cases"] + ["wrong"] * bool(outcome.faults))
    wrong, cases = counts.pop("wrong", 0), counts.pop("cases", 0)
    print(", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    print(f"{wrong} of {cases} cases were wrong, in {(time.monotonic() - start) / 60:.1f} minutes")
    raise SystemExit(bool(wrong))


if __name__ == "__main__":
    main()
