#!/usr/bin/env python3
"""Holds `cholla plan` against what evaluations then take. Exits with 1 if an answer is wrong.

    bench/forecasts.py medium:200000:16 cities:400000:32:gradient argo_temp:32436:4 --server URLS

Runs are named as for `scale.py`. The plan is made for the data and the point, and is held against the median of the warm evaluations
there and nearby. Memory is the most that a node had resident in any of them. That includes what earlier runs have left, so on a
running cluster put the small ones first. Without --server each run has a fresh cluster of its gang's size.
"""

import argparse
import contextlib
import json
import random
import statistics
import subprocess
import sys

import harness
import referee
import scale

WITHIN = 0.3
MOVE = 0.05


def plan(data, gang, how, options):
    flags = [f"--{name}" if value is True else f"--{name}={value}" for name, value in (data.parameters | scale.request_for(gang, how)).items()]
    command = [options.binary, "plan", data.path(options), *flags, "--all", f"--threads={options.threads}", "--json", *options.flag]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def measure(cluster, data, gang, how, figures, options):
    """The cold evaluation's row, and then the warm ones'."""
    client, rng, rows = cluster.client(), random.Random(options.seed), []
    fit = client.open_fit(dataset := client.upload(data.path(options).read_bytes()))
    while len(rows) < options.repeats and all(row["outcome"] == "saved" for row in rows):
        rows.append(scale.measure(client, fit, data, scale.moved(data.parameters, MOVE, rng), scale.request_for(gang, how), figures, options.timeout)[1])
    with contextlib.suppress(harness.Refused):
        client.call("DELETE", f"/v1/datasets/{dataset}")
    return rows


def compare(name, forecast, rows):
    if rows[-1]["outcome"] != "saved":
        print(f"{name:44} {rows[-1]['outcome']}; {rows[-1]['setbacks']}", flush=True)
        return {"time": 0, "memory": 0}
    seconds, moved, idle = (statistics.median(row[column] for row in rows[1:]) for column in ("seconds", "bytes_moved", "idle_fraction"))
    resident = max(row["peak_rss_bytes"] for row in rows)
    ratios = {"time": forecast["seconds"] / seconds, "memory": forecast["resident_bytes"] / resident}
    print(
        f"{name:44}{forecast['seconds']:7.1f}{seconds:7.1f}{ratios['time']:6.2f}{rows[0]['seconds']:7.1f} |{forecast['resident_bytes'] / 1e6:7.0f}{resident / 1e6:7.0f}"
        f"{ratios['memory']:6.2f} |{forecast['bytes_moved'] / 1e6:7.0f}{moved / 1e6:7.0f} |{idle:5.0%} {[row['attempts'] for row in rows]} {rows[-1]['method']}",
        flush=True,
    )
    return ratios


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    referee.add_arguments(parser)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--repeats", type=int, default=3, help="evaluations of each run, of which the first is cold")
    parser.add_argument("--flag", action="append", default=[], help="for `cholla plan`, such as --flag=--network-rate=1GiB")
    options, figures = parser.parse_args(), {"runs": [], "answers": [], "wrong": []}
    print(f"{'run':44}{'plan s':>7}{'warm s':>7}{'ratio':>6}{'cold s':>7} |{'plan':>7}{'MB':>7}{'ratio':>6} |{'plan':>7}{'moved':>7} | idle attempts")
    for name in options.runs:
        data, gang, how = scale.parse_run(name, options.seed)
        forecast, options.nodes = plan(data, gang, how, options), int(gang)
        with harness.cluster_from(options) as cluster:
            rows = measure(cluster, data, gang, how, figures, options)
        figures["runs"].append({"run": name, "plan": forecast, "rows": rows, "ratios": compare(name, forecast, rows)})
    right = [{name for name, ratio in run["ratios"].items() if abs(ratio - 1) <= WITHIN} for run in figures["runs"]]
    counts = [sum(names >= wanted for names in right) for wanted in ({"time"}, {"memory"}, {"time", "memory"})]
    print("of {}, within {:.0%}: time {}, memory {}, both {}".format(len(right), WITHIN, *counts))
    with harness.cluster_from(options) as cluster:
        return referee.conclude(cluster, figures, options)


if __name__ == "__main__":
    sys.exit(main())
