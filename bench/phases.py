#!/usr/bin/env python3
"""Where the time of some evaluations by the multiscale method goes, by their traces.

    bench/phases.py TRACE.json.gz ...          as `analysts.py --traces FOLDER` keeps them

For each phase: when half of the nodes, nine in ten, and the last had ended it; how long a node had a task of it in
hand; and how long a node waited before such tasks. All are means over the traces, whose nodes must have one worker.

A node is *late* if it ends a phase after nine in ten. Its work is its time in that phase's tasks, over the gang's mean,
and its wait is its time without a task before them.
"""

import argparse
import collections
import gzip
import json
import re
import statistics
from pathlib import Path
from typing import NamedTuple

# The first pattern that matches the description of a tile names its phase.
PHASES = {
    "basis": r"kriging weights|the basis",
    "regressions": r"regressions of|near pairs|coarse matrix$",
    "probes": r"probes|far patches|^tile|(whiten|back|check) sweep",
    "packages": r"package|reads of part|pairs of part|tolerances|solution|the mean|sample of",
    "products": r"product",
    "check": r"",
}
# A second pass goes through several phases again, and the ending only collects.
APART = {"second pass": r"second pass", "ending": r"^subtotal|check's sums|counters|result|the end|predictors"}


class Stint(NamedTuple):
    start: float
    end: float
    phase: str


def load(path: Path) -> list[list[Stint]]:
    """The stints of each node, in order."""
    nodes = collections.defaultdict(list)
    for event in json.loads(gzip.decompress(path.read_bytes()))["traceEvents"]:
        if event["ph"] == "X":
            phase = next(name for name, it in (APART | PHASES).items() if re.search(it, event["args"]["tile"]))
            nodes[event["pid"]].append(Stint(event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6, phase))
    return [sorted(stints) for stints in nodes.values()]


def measure(nodes: list[list[Stint]], phase: str) -> dict[str, float]:
    """Nothing if no node took part in the phase."""
    parts = []
    for stints in nodes:
        befores = [0.0, *(stint.end for stint in stints)]
        if own := [(it, before) for it, before in zip(stints, befores, strict=False) if it.phase == phase]:
            work, wait = sum(it.end - it.start for it, _ in own), sum(max(0, it.start - end) for it, end in own)
            parts.append((own[-1][0].end, work, wait))
    if not parts:
        return {}
    ends, works, waits = zip(*sorted(parts), strict=True)
    late = len(ends) * 9 // 10
    return {
        "half": ends[len(ends) // 2],
        "90%": ends[max(late - 1, 0)],
        "last": ends[-1],
        "tasks": sum(works) / len(nodes),
        "waits": sum(waits) / len(nodes),
        "late work": statistics.fmean(works[late:]) / statistics.fmean(works),
        "late wait": statistics.fmean(waits[late:]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("traces", type=Path, nargs="+")
    traces = [load(path) for path in parser.parse_args().traces]
    table = {phase: [found for nodes in traces if (found := measure(nodes, phase))] for phase in [*PHASES, *APART]}
    columns = list(table["regressions"][0])
    print(f"{'seconds':12}{'traces':>7}", *(f"{column:>9}" for column in columns))
    for phase, rows in table.items():
        if rows:
            print(f"{phase:12}{len(rows):7}", *(f"{statistics.fmean(row[it] for row in rows):9.2f}" for it in columns))


if __name__ == "__main__":
    main()
