#!/usr/bin/env python3
"""Times single evaluations on gangs of given sizes, and prints a line of CSV for each. Exits with 1 if an answer is wrong.

A run is CASE:SITES:GANG, or CASE:SITES:GANG:HOW, where HOW is `gradient`, `double`, `cholesky`, or a coarse tile size for the
multiscale method. CASE may change parameters, as in `medium+smoothness=1.5`, or be real data. GANG may be `auto`.
Every run of one case and size has the same data and the same fit, so only the first evaluation of all is cold.
"""

import argparse
import collections
import csv
import functools
import random
import re
import statistics
import sys
import time

import harness
import referee
from datasets import Data

FROM_REPORT = "method tile nodes attempts nodes_lost idle_fraction task_seconds peak_receive_bytes peak_rss_bytes".split()
CORES = {"tasks_core_seconds": "tasks", "traffic_core_seconds": "traffic", "idle_core_seconds": "idle"}
COLUMNS = ["case", "sites", "gang", "how", "repeat", "outcome", "seconds", *FROM_REPORT, *CORES, "bytes_moved", "loglik", "error_bound", "setbacks"]
REQUESTS = {"": {}, "gradient": {"gradient": True}, "double": {"precision": "double"}, "cholesky": {"method": "cholesky"}}


def parse_run(text, seed):
    """The data, the gang and how."""
    case, sites, gang, how = (text + ":").split(":")[:4]
    return Data(case, int(sites), seed), gang, how


def request_for(gang, how):
    request = {} if gang == "auto" else {"nodes": int(gang)}
    return request | ({"method": "multiscale", "tile": int(how)} if how.isdigit() else REQUESTS[how])


def moved(parameters, share, rng):
    """Each by up to `share` of itself, either way."""
    return {name: value * (1 + share * rng.uniform(-1, 1)) for name, value in parameters.items()}


def measure(client, fit, data, parameters, request, figures, timeout):
    """The evaluation, and its row of the table. Its answer and its flaws are added to `figures`."""
    began = time.monotonic()
    evaluation = client.evaluate(fit, parameters, timeout, **request)
    row = {"case": data.case, "sites": data.sites, "seconds": round(time.monotonic() - began, 2), "setbacks": harness.setbacks(evaluation)}
    if evaluation["state"] != "saved":
        return evaluation, row | {"outcome": harness.ending(evaluation)}
    figures["wrong"] += harness.flaws(evaluation, parameters, data.sites)
    figures["answers"].append(referee.answer(data, parameters, evaluation))
    report = evaluation["report"]
    row |= {name: round(report[name], 3) if isinstance(report[name], float) else report[name] for name in FROM_REPORT}
    row |= {column: round(report["core_seconds"][name], 1) for column, name in CORES.items() if "core_seconds" in report}
    row |= {"outcome": "saved", "bytes_moved": sum(report["bytes_moved"].values())}
    return evaluation, row | {"loglik": evaluation["loglik"], "error_bound": f"{evaluation['error_bound']:.1e}"}


def profile(trace):
    """Yields a line for each class of tiles that took any time to speak of: its core-seconds, and when it began and ended."""
    classes, busy = collections.defaultdict(list), collections.Counter()
    for event in (event for event in trace["traceEvents"] if event["ph"] == "X"):
        classes[re.sub(r"\d+", "#", re.sub(r"matrix [1-9]", "derivative", event["args"]["tile"]))].append(event)
        busy[event["pid"]] += event["dur"] / 1e6
    spans = [
        (max(event["ts"] + event["dur"] for event in events) / 1e6, min(event["ts"] for event in events) / 1e6, sum(event["dur"] for event in events) / 1e6, name)
        for name, events in classes.items()
    ]
    for ended, began, seconds, name in sorted(spans):
        if seconds > 0.001 * sum(busy.values()):
            yield f"{seconds:9.2f} core-s from {began:6.2f} to {ended:6.2f} s: {name}"
    yield f"a node was busy for {min(busy.values()):.2f} to {max(busy.values()):.2f} s, at the median {statistics.median(busy.values()):.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    referee.add_arguments(parser)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--repeats", type=int, default=2, help="the first spreads the data and orders the sites")
    parser.add_argument("--move", type=float, default=0, metavar="SHARE", help="after the first, each parameter is off the case's by up to this")
    parser.add_argument("--profile", action="store_true", help="trace the last repeat, and print where its time went to standard error")
    options, figures = parser.parse_args(), {"rows": [], "answers": [], "wrong": []}
    table = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n")
    table.writeheader()
    with harness.cluster_from(options) as cluster:
        client, rng = cluster.client(), random.Random(options.seed)
        fit_of = functools.cache(lambda data: client.open_fit(client.upload(data.path(options).read_bytes())))
        for data, gang, how in (parse_run(text, options.seed) for text in options.runs):
            for repeat in range(options.repeats):
                parameters = moved(data.parameters, options.move * bool(figures["rows"] and figures["rows"][-1]["case"] == data.case), rng)
                is_traced = options.profile and repeat == options.repeats - 1
                request = request_for(gang, how) | ({"trace": True} if is_traced else {})
                evaluation, row = measure(client, fit_of(data), data, parameters, request, figures, options.timeout)
                figures["rows"].append(row | {"gang": gang, "how": how, "repeat": repeat})
                table.writerow(figures["rows"][-1])
                sys.stdout.flush()
                if evaluation["state"] != "saved":
                    break
                if is_traced:
                    print(*profile(client.call("GET", f"/v1/fits/{fit_of(data)}/evaluations/{evaluation['seq']}/trace")), sep="\n", file=sys.stderr)
        return referee.conclude(cluster, figures, options)


if __name__ == "__main__":
    sys.exit(main())
