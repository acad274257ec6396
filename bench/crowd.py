#!/usr/bin/env python3
"""Twelve analysts start `cholla fit` at the same moment, each with a token and a file of their own. Exits with 1 if a fit is wrong.

    bench/crowd.py medium:800000 cities:800000 strong:800000 --server URLS

A fit is timed from the start of the command, which uploads the file, until it has printed the estimates with their standard errors.
The analysts take the cases in turn, each in another mirror image. So fits of one case must find the same maximum, and each must be near
the parameters that the data was drawn from. The leader and the load are printed as they change, so that a node can be destroyed from outside.
"""

import argparse
import collections
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import harness
import referee
import watch
from datasets import Data

# A search ends when it expects to gain less than 0.002.
MOST_BEHIND = 0.02
MOST_STANDARD_ERRORS = 6


def fit(cluster, path, options):
    urls = cluster.client().rotated_urls()
    command = [options.binary, "fit", path, "--server", ",".join(urls), "--json", *options.flag]
    began = time.monotonic()
    try:
        done = subprocess.run(command, env=os.environ | {"CHOLLA_TOKEN": cluster.token}, capture_output=True, text=True, timeout=options.timeout)
        reply = json.loads(done.stdout or "null") or {"error": {"code": "crashed", "message": done.stderr[-500:]}}
    except subprocess.TimeoutExpired:
        reply = {"error": {"code": "timed out", "message": ""}}
    return {"seconds": time.monotonic() - began, "reply": reply}


def evaluations_of(cluster):
    """Of an analyst's fits. One that is still running is cancelled."""
    client, found = cluster.client(), []
    for each in client.call("GET", "/v1/fits")["fits"]:
        if each["state"] == "running":
            client.call("POST", f"/v1/fits/{each['id']}/cancel")
        found += client.call("GET", f"/v1/fits/{each['id']}/evaluations")["evaluations"]
    return found


def outcome(reply):
    if "error" in reply:
        return reply["error"]["code"]
    return "not converged" if not reply["converged"] else "done" if "uncertainty" in reply else "no standard errors"


def flaws(data, run, best):
    reply = run["reply"]
    for evaluation in (each for each in run["evaluations"] if each["state"] == "saved"):
        yield from harness.flaws(evaluation, evaluation["parameters"], data.sites)
    if outcome(reply) == "done":
        if reply["loglik"] < best - MOST_BEHIND:
            yield f"a fit of {data.case} ended {best - reply['loglik']:.3f} below another of the same data"
        for name, estimate, error in zip(*(reply["uncertainty"][part] for part in ("names", "estimates", "standard_errors"))):
            # The data say little about the variance and the range one by one, so their estimates are far from normal.
            if name in ("smoothness", "nugget") and not abs(estimate - data.parameters[name]) <= MOST_STANDARD_ERRORS * error:
                yield f"a fit of {data.case} has a {name} of {estimate} +- {error}"


def describe(data, run):
    reply, reports = run["reply"], [each["report"] for each in run["evaluations"] if each["state"] == "saved"]
    setbacks = [*map(harness.setbacks, [reply, *run["evaluations"]]), *reply.get("warnings", [])]
    return (
        f"{data.case:8}{data.sites:9} {outcome(reply):10}{run['seconds']:7.1f} s, loglik {reply.get('loglik', float('nan')):.3f};"
        f" evaluations of {[round(report['seconds'], 1) for report in reports]} s on {[report['nodes'] for report in reports]} nodes;"
        f" {sum(report['nodes_lost'] for report in reports)} lost; {'; '.join(filter(None, setbacks)) or 'no setback'}"
    )


def kill_later(cluster, options):
    def kill():
        nodes = cluster.client().call("GET", "/v1/status?usage=false")["nodes"]
        rank = (lambda node: node["role"] == "leader") if options.kill_leader else (lambda node: (node["role"] == "other", node["runs"]))
        cluster.kill(max(nodes, key=rank)["url"])

    if options.kill_at is not None:
        (timer := threading.Timer(options.kill_at, kill)).daemon = True
        timer.start()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    referee.add_arguments(parser)
    parser.add_argument("cases", nargs="+", metavar="CASE:SITES")
    parser.add_argument("--analysts", type=int, default=12)
    parser.add_argument("--first-image", type=int, default=0, help="of eight; give a second run on one cluster files that it has not seen")
    parser.add_argument("--flag", action="append", default=[], help="for `cholla fit`, such as --flag=--fix=smoothness=0.5")
    parser.add_argument("--prepare", action="store_true", help="only write the files")
    parser.add_argument("--kill-at", type=float, metavar="SECONDS", help="kill a busy node")
    parser.add_argument("--kill-leader", action="store_true", help="the leader instead")
    return parser.parse_args()


def main():
    options = parse_arguments()
    cases = [Data(case, int(sites), options.seed) for case, sites in (text.split(":") for text in options.cases)]
    data = [cases[index % len(cases)] for index in range(options.analysts)]
    images = [(options.first_image + index // len(cases)) % 8 for index in range(options.analysts)]
    for case in cases:
        case.path(options)
    with ProcessPoolExecutor(harness.cores()) as pool:
        paths = list(pool.map(Data.mirrored, data, images, [options] * len(data)))
    if options.prepare:
        return 0
    with harness.cluster_from(options) as cluster:
        analysts, before = [cluster.for_new_analyst() for _ in data], cluster.workers()
        with watch.watching(cluster) as events, ThreadPoolExecutor(len(data)) as pool:
            kill_later(cluster, options)
            runs = list(pool.map(lambda analyst, path: fit(analyst, path, options), analysts, paths))
        after, times = cluster.workers(), [run["seconds"] for run in runs]
        figures = {"seed": options.seed, "runs": runs, "events": events, "answers": [], "wrong": []}
        for case, analyst, run in zip(data, analysts, runs):
            run["evaluations"], reply = evaluations_of(analyst), run["reply"]
            best = max(other["reply"].get("loglik", -float("inf")) for its, other in zip(data, runs) if its == case)
            figures["wrong"] += flaws(case, run, best)
            if "error" not in reply:
                figures["answers"].append(referee.answer(case, reply["parameters"], reply, mean=reply.get("mean")))
            print(describe(case, run))
        evaluations = [each for run in runs for each in run["evaluations"]]
        print(
            f"{dict(collections.Counter(outcome(run['reply']) for run in runs))}; slowest {max(times):.1f} s, median {statistics.median(times):.1f} s;"
            f" {len(evaluations)} evaluations, of which {sum(each['state'] == 'failed' for each in evaluations)} failed; retries {harness.retries(evaluations)};"
            f" {len(before)} nodes, of which {len(before.keys() - after.keys())} were lost; {harness.Usage(before, after, max(times))}"
        )
        status = referee.conclude(cluster, figures, options)
    return status or int(any(outcome(run["reply"]) != "done" for run in runs))


if __name__ == "__main__":
    sys.exit(main())
