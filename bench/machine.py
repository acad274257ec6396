#!/usr/bin/env python3
"""What a machine's processors do while a benchmark runs. Linux only.

    bench/machine.py record PID > NAME.jsonl          on each machine, beside the node with that process id
    bench/machine.py report FROM TO *.jsonl           between two Unix times, as `analysts.py --json` gives them

The node's threads are counted by their names. The rest is the kernel's work on packets, and other programs.
"""

import argparse
import collections
import json
import os
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
STATES = "user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"
Counters = dict[str, float]


def threads(pid: int) -> Iterator[tuple[str, str, float]]:
    """Each thread's id, name without its number, and processor seconds."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, nanoseconds = (task / "comm").read_text(), (task / "schedstat").read_text().split()[0]
        except OSError:
            continue
        yield task.name, name.rstrip("-0123456789\n"), int(nanoseconds) / 1e9


def machine() -> Counters:
    stat = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    counters = {state: int(ticks) / TICKS for state, ticks in zip(STATES, stat["cpu"], strict=False)}
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    segments = dict(zip(*tcp, strict=True))
    counts = {"switches": stat["ctxt"][0], "segments": segments["OutSegs"], "resent": segments["RetransSegs"]}
    return counters | {name: float(count) for name, count in counts.items()}


def record(pid: int) -> None:
    # A thread that has ended keeps its last reading.
    seen: dict[str, tuple[str, float]] = {}
    while Path(f"/proc/{pid}").exists():
        seen |= {thread: (name, seconds) for thread, name, seconds in threads(pid)}
        counters: Counters = collections.defaultdict(float, machine())
        for name, seconds in seen.values():
            counters[f"thread {name}"] += seconds
        print(json.dumps({"time": round(time.time(), 2)} | counters), flush=True)
        time.sleep(5)


def rates(path: Path, start: float, end: float) -> Counters:
    """Seconds as shares of the machine's time, and counts for each second."""
    samples = [it for it in map(json.loads, path.read_text().splitlines()) if start <= it["time"] <= end]
    if len(samples) < 2:
        return {}
    grown = {name: value - samples[0].get(name, 0) for name, value in samples[-1].items()}
    seconds, own = sum(grown[state] for state in STATES), [name for name in grown if name.startswith("thread")]
    shares = {name: grown[name] / seconds for name in [*own, "idle", "disk", "stolen"]}
    shares["the kernel and others"] = 1 - sum(shares.values())
    return shares | {f"{name} a second": grown[name] / grown["time"] for name in ("switches", "segments", "resent")}


def report(paths: list[Path], start: float, end: float) -> None:
    machines = [found for path in paths if (found := rates(path, start, end))]
    print(f"{len(machines)} machines\n{'':28}{'mean':>9}{'10%':>9}{'90%':>9}{'most':>9}")
    for name in dict.fromkeys(name for each in machines for name in each):
        values = sorted(each.get(name, 0) for each in machines)
        figures = statistics.fmean(values), values[len(values) // 10], values[len(values) * 9 // 10], values[-1]
        if values[-1] >= 0.005 or name == "disk":
            print(f"{name:28}", *(f"{it:8.0f}" if name.endswith("a second") else f"{it:8.1%}" for it in figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("record").add_argument("pid", type=int)
    reporting = verbs.add_parser("report")
    reporting.add_argument("window", type=float, nargs=2)
    reporting.add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    if options.verb == "record":
        record(options.pid)
    else:
        report(options.files, *options.window)


if __name__ == "__main__":
    main()
