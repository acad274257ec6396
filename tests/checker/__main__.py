"""Starts a cluster on this machine, loads it, harms it, and judges the record."""

import argparse
import itertools
import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import nemesis, network, racks
from .judge import judge_folder
from .lab import Lab, default_binary
from .load import ANALYST_HELP, STORED_HELP, Run


def parse_arguments():
    known = ", ".join(sorted(set(nemesis.schedule(0, zones=3))))
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--threads", type=int, default=1, help="of each node; with one, a blocked thread silences it")
    parser.add_argument("--zones", type=int, default=0, help="name so many; the faults of a whole zone need three")
    parser.add_argument("--faults", type=lambda names: names.split(","), help=f"in order, with commas; default: all of {known}")
    parser.add_argument("--wide-sites", type=int, default=8000, help="size of the cluster-wide evaluations")
    parser.add_argument("--analyst-sites", type=int, default=0, help=ANALYST_HELP)
    parser.add_argument("--stored-sites", type=int, default=0, help=STORED_HELP)
    parser.add_argument("--minutes", type=float, help="draw faults, or those of --faults, for this long, and not each once")
    parser.add_argument("--grow", action="store_true", help="begin as one node, which the fault first_disk needs")
    parser.add_argument("--binary", default=default_binary())
    parser.add_argument("--upgrade-from", help="an earlier release's program, which runs until rolling_upgrade")
    parser.add_argument("--out", type=Path, help="new folder for the record, the logs and the disks")
    parser.add_argument("flags", nargs="*", help="after --: more flags for every node")
    options = parser.parse_args()
    if not 0 <= options.zones <= options.nodes:
        parser.error("--zones must be between 0 and --nodes")
    if options.zones < 3 and set(options.faults or []) & set(racks.OF_ZONES):
        parser.error("the faults of a whole zone need --zones 3 or more")
    return options


def with_twins_of_one_release(faults, run):
    """Two releases need not agree in a factor's last bits, so what the earlier one computed gets no twin."""
    for fault in faults:
        yield fault
        if fault == "rolling_upgrade":
            run.survivors.clear()


def main():
    options = parse_arguments()
    wiring = network.isolate(options.nodes)
    folder = options.out or Path(tempfile.mkdtemp(prefix="cholla-checker-"))
    if options.faults and options.minutes:
        faults = nemesis.rounds(options.faults, options.seed, options.minutes)
    else:
        faults = options.faults or nemesis.schedule(options.seed, options.nodes, options.minutes, options.zones)
    faults = itertools.chain(["grow"] * options.grow, faults)
    print(f"seed {options.seed}, record in {folder}", flush=True)
    lab = Lab(options.binary, folder, wiring, options.flags, options.grow, options.zones, options.threads)
    if options.upgrade_from:
        lab.begin_with(options.upgrade_from)
    with lab, ThreadPoolExecutor(1) as pool:
        sites = {"analyst_sites": options.analyst_sites, "stored_sites": options.stored_sites}
        run = Run(lab.urls, lab.token, folder, options.seed, options.wide_sites, **sites)
        harm = nemesis.Nemesis(lab, options.seed, folder / "faults.jsonl")
        run.gone = harm.gone
        working = pool.submit(run.work)
        while not run.started.wait(0.1) and not working.done():
            pass
        try:
            if not working.done():
                harm.inflict(with_twins_of_one_release(faults, run) if options.upgrade_from else faults)
        finally:
            run.stop()
        working.result()
        harm.look_for_crashes()
        harm.look_for_panics()

    broken, covered = judge_folder(folder, folder / "faults.jsonl")
    (folder / "verdict.json").write_text(json.dumps({"broken": broken, "covered": covered}, indent=2))
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
