"""Runs the lints and all tests side by side. Arguments that are not listed here go to pytest."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import psutil

from . import demands, jobs, report, scheduler

PARTS = ["lints", "rust", "simulator", "pytest"]


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser("scripts/test", description=__doc__, allow_abbrev=False)
    parser.add_argument("--cores", type=float, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--gibibytes", type=float, default=0.75 * psutil.virtual_memory().available / 2**30)
    parser.add_argument("--only", action="append", choices=PARTS)
    parser.add_argument("--profile", default="release", choices=["release", "quick"], help="Cargo's profile")
    parser.add_argument("--record", action="store_true", help="write what each job took into demands.tsv")
    return parser.parse_known_args()


def first_jobs(options: argparse.Namespace, for_pytest: list[str], scratch: Path) -> list[scheduler.Job]:
    parts, earlier = options.only or PARTS, jobs.EarlierRelease()
    # Rust's tests are built after the program, since Cargo builds one thing at a time in a profile's folder.
    later = {
        "rust": jobs.build_rust_tests(options.profile, threads=max(1, min(8, int(options.cores)))),
        "pytest": jobs.collect_pytests(for_pytest, scratch, earlier),
    }
    first = [jobs.lints()] if "lints" in parts else []
    if "simulator" in parts:
        first.append(jobs.build_simulator())
    if then := [job for part, job in later.items() if part in parts]:
        first.append(jobs.build_program(options.profile, then))
    if "pytest" in parts:
        first.append(earlier.build())
    return first


def main() -> int:
    options, for_pytest = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.setdefault("CHOLLA_BIN", str(jobs.PROGRAM))
    logs, scratch = jobs.ROOT / "target/test-logs", Path(tempfile.mkdtemp(prefix="cholla-tests-"))
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)

    declared, began = demands.read(), time.monotonic()
    ended: list[scheduler.Outcome] = []
    totals: Counter[str] = Counter()
    queue = scheduler.run(first_jobs(options, for_pytest, scratch), declared, options.cores, options.gibibytes, logs)
    with closing(queue):
        for outcome in queue:
            ended.append(outcome)
            totals += report.count(outcome.output, outcome.status)
            verdict = "FAILED" if outcome.status else "ok"
            line = f"[{time.monotonic() - began:4.0f} s] {verdict} in {outcome.used.seconds} s: {outcome.job.name}"
            skips = [f"    {it}" for it in outcome.output.splitlines() if it.startswith("SKIPPED")]
            print(line, *skips, sep="\n", flush=True)

    if options.record:
        used = {it.job.name: declared.get(it.job.name, it.used) if it.status else it.used for it in ended}
        is_whole = not (options.only or for_pytest or totals["failed"])
        demands.write(used if is_whole else declared | used)
    failures = [it for it in ended if it.status]
    for failure in failures:
        print(f"\n===== {failure.job.name} =====\n{failure.output[-20_000:]}")
    for failure in failures:
        print(f"FAILED: {failure.job.name}")
    if failures:
        print(f"The logs are in {logs}, and the tests' files in {scratch}.")
    else:
        shutil.rmtree(scratch, ignore_errors=True)
    print(f"{len(ended)} jobs took {time.monotonic() - began:.0f} s. {totals['known']} tests showed known issues.")
    print(f"{totals['passed']} passed, {totals['failed']} failed, {totals['skipped']} skipped")
    return 1 if failures else 0


sys.exit(main())
