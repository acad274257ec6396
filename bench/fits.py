#!/usr/bin/env python3
"""Fits cases one by one, with standard errors, and prints a line for each. Cases are named as for `survey.py`.

    bench/fits.py drawn-7-0..99@4000 real --data FOLDER --against OLD_BINARY

`ahead` is how far the maximum is above the other program's, whose fits are kept in the cache. Core-seconds are the
processor time of the nodes, with the warm start.
"""

import argparse
import hashlib
import json
import math
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
import workload
from survey import expand, field_of_request
from workload.answers import fingerprint

HEADER = f"{'case':18}{'sites':>8}{'evals':>6}{'core-s':>8}{'start s':>8}{'wall s':>8}{'loglik':>14} |{'evals':>6}{'core-s':>8}{'ahead':>10}  about"


def fit(case, binary, options):
    optimize = {"standard_errors": True, "mean": {}} | case.request | dict(options.optimize)
    with harness.local_cluster(binary, options.nodes, options.threads, []) as cluster:
        client = cluster.client()
        dataset = client.upload(case.csv())
        used, began = cluster.core_seconds(), time.monotonic()
        reply = client.call("POST", "/v1/fits", {"dataset": dataset, "optimize": optimize})
        while reply["state"] == "running" and time.monotonic() - began < options.timeout:
            reply = client.call("GET", f"/v1/fits/{reply['id']}?wait=2")
        costs = {"seconds": time.monotonic() - began, "core_seconds": cluster.core_seconds() - used}
        return reply | costs | {"path": client.call("GET", f"/v1/fits/{reply['id']}/evaluations")["evaluations"]}


def compare(name, sites, options):
    case = workload.load(name, sites, options.cache, options.data)
    run = {"case": name, "about": str(case), "truth": case.parameters, "fit": fit(case, options.binary, options), "other": {}}
    if options.against:
        key = hashlib.sha256(repr([fingerprint(options.against), options.optimize, options.nodes, options.threads]).encode()).hexdigest()[:12]
        if not (kept := Path(options.cache, f"{name}@{case.sites}.fit-{key}.json")).exists():
            harness.write_json(kept, fit(case, options.against, options))
        run["other"] = json.loads(kept.read_text())
    run["ahead"] = run["fit"].get("loglik", -math.inf) - run["other"].get("loglik", math.nan)
    return run


def describe(run):
    ours, other = run["fit"], run["other"]
    evaluating = sum(each.get("report", {}).get("seconds", 0) for each in ours["path"])
    remarks = [] if ours.get("converged") else ["NOT CONVERGED" if ours["state"] == "done" else ours["state"].upper()]
    return (
        f"{run['case']:18}{ours['n']:8}{ours['evaluations']:6}{ours['core_seconds']:8.1f}{ours['seconds'] - evaluating:8.1f}"
        f"{ours['seconds']:8.1f}{ours.get('loglik', math.nan):14.3f} |{other.get('evaluations', '-'):>6}"
        f"{other.get('core_seconds', math.nan):8.1f}{run['ahead']:10.4f}  {'; '.join([*remarks, run['about']])}"
    )


def summarize(runs):
    counts = sorted(run["fit"]["evaluations"] for run in runs)
    text = (
        f"{len(runs)} fits, {sum(bool(run['fit'].get('converged')) for run in runs)} converged; evaluations: median {statistics.median(counts)},"
        f" mean {statistics.fmean(counts):.2f}, 95% at most {counts[math.ceil(0.95 * len(counts)) - 1]}, most {counts[-1]}"
    )
    if compared := [run for run in runs if not math.isnan(run["ahead"])]:
        faster = statistics.median(run["other"]["core_seconds"] / run["fit"]["core_seconds"] for run in compared)
        text += (
            f"; against the other: median {statistics.median(run['other']['evaluations'] for run in compared)} evaluations,"
            f" {faster:.1f} times the core-seconds; {sum(run['ahead'] < -0.01 for run in compared)} more than 0.01 behind,"
            f" {sum(run['ahead'] > 0.01 for run in compared)} more than 0.01 ahead"
        )
    return text


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+")
    workload.add_arguments(parser)
    parser.add_argument("--binary", default=harness.BINARY)
    parser.add_argument("--against", metavar="BINARY", help="a program to compare with")
    parser.add_argument("--optimize", type=field_of_request, action="append", default=[], metavar="FIELD=JSON", help="such as mean=null")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=1, help="cases at a time")
    parser.add_argument("--timeout", type=float, default=math.inf, metavar="SECONDS", help="give up on a fit after so long")
    parser.add_argument("--json", metavar="FILE", help="also write the fits here, with all their evaluations")
    options, runs = parser.parse_args(), []
    print(HEADER, flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        for run in pool.map(lambda case: compare(*case, options), [case for text in options.cases for case in expand(text, None)]):
            print(describe(run), flush=True)
            runs.append(run)
    harness.write_json(options.json, runs)
    print(summarize(runs))


if __name__ == "__main__":
    main()
