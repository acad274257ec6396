#!/usr/bin/env python3
"""Evaluates cases one by one, each on a fresh cluster, and prints a line for each. Exits with 1 if an answer is wrong.

    bench/survey.py cliffs real drawn-7-0..19 medium@200000 --data FOLDER

A case is a name from `workload`, perhaps with @SITES. `cliffs` and `real` stand for all of theirs, and 0..19 for twenty indices.
`gap` is the largest distance to the answers that other programs or options left in the cache, divided by the sum of
the two bounds; in brackets is how many there were. Core-seconds are the processor time of the nodes, retries included.
"""

import argparse
import collections
import dataclasses
import json
import math
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
import workload
from workload.answers import TURNED, Answers, fingerprint

HEADER = f"{'case':18}{'sites':>8} {'method':11}{'tries':>5}{'core-s':>8}{'us/site':>8}{'wall s':>7}{'GB':>5}{'loglik/n':>10}{'bound':>8}  {'gap':11} about"


def expand(text, sites):
    """The names and sizes that one argument stands for."""
    name, _, size = text.partition("@")
    names = {"cliffs": ["medium", *workload.CLIFFS], "real": workload.REAL}.get(name, [name])
    if ".." in name:
        stem, _, indices = name.rpartition("-")
        first, last = map(int, indices.split(".."))
        names = [f"{stem}-{index}" for index in range(first, last + 1)]
    return [(name, int(size) if size else sites) for name in names]


def evaluate(case, points, binary, request, options, most_core_seconds=math.inf, in_one_fit=True):
    """A run for each point, on one fresh cluster. Once a point has run out of time, the rest are skipped."""
    runs, fit = [], None
    with harness.local_cluster(binary, options.nodes, options.threads, options.up) as cluster:
        client = cluster.client()
        dataset = client.upload(case.csv())

        def spent():
            return {"seconds": time.monotonic() - began, "core_seconds": cluster.core_seconds() - used}

        def is_late():
            return spent()["seconds"] > options.timeout or spent()["core_seconds"] > most_core_seconds

        for point in points:
            fit = fit if fit and in_one_fit else client.open_fit(dataset)
            used, began, evaluation = cluster.core_seconds(), time.monotonic(), {"state": "skipped"}
            if not runs or runs[-1]["evaluation"]["state"] in ("saved", "failed"):
                evaluation = client.outcome(fit, client.submit(fit, point, **case.request, **request), is_late, poll=1)
            about = {"case": case.name, "sites": case.sites, "parameters": point, "about": str(dataclasses.replace(case, parameters=point))}
            runs.append(about | spent() | {"evaluation": evaluation, "gaps": {}, "wrong": []})
    return runs


def survey(name, sites, options):
    case = workload.load(name, sites, options.cache, options.data)
    case = (case.standardized() if options.standardize else case).scaled(options.scale)
    if options.write:
        Path(options.write, f"{name}@{case.sites}.csv").write_bytes(case.csv())
        return {"line": f"{options.write}/{name}@{case.sites}.csv " + " ".join(f"--{k}={v}" for k, v in case.parameters.items())}
    answers, request = Answers(options.cache, case), dict(options.request)
    if options.against and (source := fingerprint(options.against)) not in answers.at(case.parameters):
        if (other := evaluate(case, [case.parameters], options.against, {}, options)[0]["evaluation"])["state"] == "saved":
            answers.add(source, other)
    [run] = evaluate(case.turned() if options.turn else case, [case.parameters], options.binary, request, options)
    if (evaluation := run["evaluation"])["state"] == "saved":
        source = " ".join([fingerprint(options.binary), *(f"{k}={v}" for k, v in request.items())]) + TURNED * options.turn
        run["gaps"] = answers.gaps(source, evaluation)
        run["wrong"] = harness.flaws(evaluation, case.parameters, case.sites)
        run["wrong"] += [f"{gap:.2g} times the bounds from {other}" for other, gap in run["gaps"].items() if not gap <= 1]
        answers.add(source, evaluation)
    return run | {"line": describe(run)}


def describe(run):
    evaluation, gaps = run["evaluation"], run["gaps"].values()
    report = evaluation.get("report") or {}
    agreement = f"{max(gaps):.1g} ({len(gaps)})" if gaps else "-"
    return (
        f"{run['case']:18}{run['sites']:8} {harness.ending(evaluation):11}{report.get('attempts', '-'):>5}{run['core_seconds']:8.1f}"
        f"{1e6 * run['core_seconds'] / run['sites']:8.0f}{run['seconds']:7.1f}{report.get('peak_rss_bytes', math.nan) / 1e9:5.1f}"
        f"{evaluation.get('loglik', math.nan) / run['sites']:10.4f}{evaluation.get('error_bound', math.nan):8.0e}  {agreement:11} {run['about']}"
        + "".join(f"  WRONG: {flaw}" for flaw in run["wrong"])
    )


def summarize(runs):
    saved = [run["evaluation"] for run in runs if run["evaluation"]["state"] == "saved"]
    costs = [1e6 * run["core_seconds"] / run["sites"] for run in runs]
    return (
        f"{len(runs)} cases: {dict(collections.Counter(harness.ending(run['evaluation']) for run in runs))};"
        f" {sum(evaluation['report']['attempts'] == 1 for evaluation in saved)} at the first attempt;"
        f" {sum(bool(run['gaps']) for run in runs)} compared, {sum(bool(run['wrong']) for run in runs)} wrong;"
        f" us a site: median {statistics.median(costs):.0f}, mean {statistics.fmean(costs):.0f}, most {max(costs):.0f}"
    )


def field_of_request(text):
    name, value = text.split("=", 1)
    try:
        return name, json.loads(value)
    except ValueError:
        return name, value


def add_arguments(parser, threads):
    parser.add_argument("--binary", default=harness.BINARY)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=threads)
    parser.add_argument("--up", action="append", default=[], metavar="FLAG", help="for `cholla up`, such as --up=--memory=16GiB")
    parser.add_argument("--jobs", type=int, default=1, help="cases at a time")
    parser.add_argument("--timeout", type=float, default=math.inf, metavar="SECONDS", help="give up on an evaluation after so long")
    parser.add_argument("--json", metavar="FILE", help="also write the evaluations here")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+")
    workload.add_arguments(parser)
    parser.add_argument("--sites", type=int, help=f"default: {workload.DEFAULT_SITES}, or all of the real data")
    parser.add_argument("--standardize", action="store_true", help="give the values mean 0 and variance 1")
    parser.add_argument("--scale", type=float, default=1, help="multiply the values by this")
    parser.add_argument("--turn", action="store_true", help="rotate the sites, for a second opinion from the same program")
    parser.add_argument("--against", metavar="BINARY", help="a program to compare with; it is run unless its answer is in the cache")
    parser.add_argument("--request", type=field_of_request, action="append", default=[], metavar="FIELD=VALUE", help="such as method=cholesky")
    parser.add_argument("--write", metavar="FOLDER", help="only write each case's CSV there, and print its parameters as flags")
    add_arguments(parser, threads=4)
    return parser.parse_args()


def main():
    options, runs = parse_arguments(), []
    cases = [case for text in options.cases for case in expand(text, options.sites)]
    if not options.write:
        print(HEADER, flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        for run in pool.map(lambda case: survey(*case, options), cases):
            print(run.pop("line"), flush=True)
            runs.append(run)
    if options.write:
        return 0
    harness.write_json(options.json, runs)
    print(summarize(runs))
    return int(any(run["wrong"] for run in runs))


if __name__ == "__main__":
    sys.exit(main())
