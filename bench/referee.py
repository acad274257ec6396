#!/usr/bin/env python3
"""Second opinions: evaluates answers again on rotated sites. Exits with 1 if two differ by more than their bounds.

    bench/referee.py FIGURES.json... --nodes 4 --threads 8

The benchmarks call this for as many answers as their `--opinions` says, and list all in their `--json` file. Run on those files, it
checks the rest. So a large cluster can be given up as soon as the timing is over.
"""

import argparse
import collections
import dataclasses
import json
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import datasets
import harness
from datasets import Data


def answer(data, parameters, reply, **request):
    """What is needed to check a saved evaluation or a finished fit later. `request` is what else decides its log-likelihood."""
    found = {name: reply[name] for name in ("loglik", "error_bound")}
    return {"data": dataclasses.asdict(data), "parameters": parameters, "request": request, **found, "gap": None}


def check(cluster, answers, options):
    """Fills in the `gap` of up to `options.opinions` answers, from each dataset in turn. Returns what is wrong."""
    seen, turns = collections.Counter(), []
    for each in reversed([each for each in answers if each["gap"] is None]):
        seen[data := Data(**each["data"])] += 1
        turns.append((seen[data], data, each))
    turns = sorted(turns, key=lambda turn: turn[0])[: options.opinions]
    needed = list({data: None for _, data, _ in turns})
    with ProcessPoolExecutor(harness.cores()) as pool:
        paths = list(pool.map(Data.turned, needed, [options] * len(needed)))

    def ask(_, data, each):
        client = cluster.client()
        other = client.evaluate(client.open_fit(uploaded[data]), each["parameters"], options.timeout, **each["request"])
        if other["state"] == "saved":
            each["gap"] = harness.gap(each, other, one_is_turned=True)
        else:
            print(f"no second opinion on {data}: {harness.ending(other)}; {harness.setbacks(other)}", file=sys.stderr)

    with ThreadPoolExecutor(options.referees) as pool:
        uploaded = dict(zip(needed, pool.map(lambda path: cluster.client().upload(path.read_bytes()), paths)))
        list(pool.map(lambda turn: ask(*turn), turns))
    beyond = [each for each in answers if each["gap"] is not None and not each["gap"] <= 1]
    return [f"{each['data']} at {each['parameters']}: {each['gap']:.2g} times the bounds from its second opinion" for each in beyond]


def describe(answers):
    gaps = [each["gap"] for each in answers if each["gap"] is not None]
    return f"{len(gaps)} of {len(answers)} answers had a second opinion" + f", at most {max(gaps, default=0):.1g} of the bounds away" * bool(gaps)


def conclude(cluster, figures, options):
    """Checks `figures["answers"]`, prints what is in `figures["wrong"]` after that, and gives the exit status."""
    harness.write_json(options.json, figures)
    sys.stdout.flush()
    figures["wrong"] = sorted({*figures["wrong"], *check(cluster, figures["answers"], options)})
    harness.write_json(options.json, figures)
    print(*(f"WRONG: {flaw}" for flaw in figures["wrong"]), f"{len(figures['wrong'])} wrong; {describe(figures['answers'])}", sep="\n", file=sys.stderr)
    return int(bool(figures["wrong"]))


def add_arguments(parser, opinions=None):
    """With those of the cluster and the datasets."""
    harness.add_cluster_arguments(parser)
    datasets.add_arguments(parser)
    parser.add_argument("--opinions", type=int, default=opinions, metavar="COUNT", help=f"answers to evaluate again on rotated sites (default: {'all' if opinions is None else opinions})")
    parser.add_argument("--referees", type=int, default=3, metavar="COUNT", help="how many of those at a time")
    parser.add_argument("--timeout", type=float, default=600, metavar="SECONDS", help="cancel an evaluation or a fit after so long")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path, help="each is brought up to date")
    add_arguments(parser)
    options, status = parser.parse_args(), 0
    with harness.cluster_from(options) as cluster:
        for options.json in options.files:
            status |= conclude(cluster, json.loads(options.json.read_text()), options)
    return status


if __name__ == "__main__":
    sys.exit(main())
