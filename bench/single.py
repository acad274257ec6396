#!/usr/bin/env python3
"""Times whole evaluations, one at a time, on a warm cluster and on new data each time."""

import argparse
import itertools
import random
import statistics
import sys
import time

import harness


def evaluate(cluster, options, seed, kill_after=None):
    """One evaluation, timed from its submission until the client sees it saved."""
    client, sites = cluster.client(), options.sites
    csv = harness.simulate(options.binary, options.case, sites, seed, options.set)
    fit = client.open_fit(client.upload(csv))
    parameters = harness.CASES[options.case] | dict(options.set)
    request = {name: getattr(options, name) for name in ("precision", "method", "tile")}
    request["nodes"] = options.gang
    began = time.monotonic()
    seq = client.submit(fit, parameters, **{k: v for k, v in request.items() if v is not None})
    if kill_after is not None:
        time.sleep(kill_after)
        gang = client.read(fit, seq).get("gang") or cluster.urls
        cluster.kill(random.Random(seed).choice(gang))
    evaluation = client.outcome(fit, seq)
    seconds = time.monotonic() - began
    if evaluation["state"] != "saved":
        sys.exit(f"refused: {evaluation['error']['message']}")
    if wrong := harness.flaws(evaluation, parameters, sites):
        sys.exit(f"WRONG: {'; '.join(wrong)}")
    return {"seconds": seconds, "seed": seed, "evaluation": evaluation}


def describe(run):
    report = run["evaluation"]["report"]
    total = sum(report["updates"].values()) or 1
    shares = " ".join(f"{name} {count / total:.0%}" for name, count in report["updates"].items())
    return (
        f"{run['seconds']:.3f} s, {report['method']},"
        f" {report['nodes']} nodes, {report['nodes_lost']} lost,"
        f" {report['attempts']} attempts, idle {report['idle_fraction']:.0%},"
        f" moved {sum(report['bytes_moved'].values()) / 1e9:.2f} GB,"
        f" peak {report['peak_rss_bytes'] / 1e6:.0f} MB,"
        f" bound {run['evaluation']['error_bound']:.1e}, updates {shares}"
    )


def assignment(text):
    name, value = text.split("=")
    return name, float(value)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_arguments(parser)
    parser.add_argument("--case", choices=harness.CASES, default="medium")
    parser.add_argument("--sites", type=int, default=51_200)
    parser.add_argument("--precision", choices=["mixed", "double"], default="mixed")
    parser.add_argument("--method", choices=["multiscale", "cholesky"], help="default: by size")
    parser.add_argument(
        "--set", type=assignment, nargs="+", default=[], metavar="NAME=VALUE",
        help="parameters to draw and evaluate with, in place of the case's",
    )
    parser.add_argument("--tile", type=int, help="default: the cluster chooses")
    parser.add_argument("--gang", type=int, help="nodes in the gang; default: the cluster chooses")
    parser.add_argument("--warmups", type=int, default=1, help="untimed evaluations of the same size")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--kill", action="store_true", help="one more run, losing a node half way")
    parser.add_argument("--gflops", type=float, help="double product rate of all cores together")
    options = parser.parse_args()
    if options.kill and options.server and not options.kill_command:
        parser.error("--kill with --server needs --kill-command")
    return options


def main():
    options = parse_arguments()
    figures = {"case": options.case, "sites": options.sites, "precision": options.precision}
    runs, seeds = [], itertools.count(options.seed)
    with harness.cluster_from(options) as cluster:
        for _ in range(options.warmups):
            print(f"warming: {describe(evaluate(cluster, options, next(seeds)))}", flush=True)
        with harness.resident_bytes(cluster) as samples:
            for _ in range(options.repeats):
                runs.append(evaluate(cluster, options, next(seeds)))
                print(describe(runs[-1]), flush=True)
        if samples:
            figures["peak_total_bytes"] = max(samples)
            print(f"all nodes together peaked at {max(samples) / 1e9:.1f} GB")
        median = statistics.median(run["seconds"] for run in runs)
        if options.kill:
            run = figures["with_loss"] = evaluate(cluster, options, next(seeds), median / 2)
            print(f"with a loss: {describe(run)}; allowed {1.3 * median + 10:.1f} s")
    figures.update(runs=runs, median_seconds=median)
    if options.gflops:
        limit = options.sites**3 / 3 / (options.gflops * 1e9)
        figures["times_dense_limit"] = limit / median
        print(f"{limit / median:.2f} times the dense limit ({limit:.2f} s)")
    harness.write_json(options.json, figures)
    print(f"{options.case}, {options.sites} sites, {options.precision}: median {median:.3f} s")


if __name__ == "__main__":
    main()
