#!/usr/bin/env python3
"""The tile Cholesky in mixed precision and in all double, on gangs of several sizes. Exits with 1 if an answer is wrong.

    bench/gangs.py run --server URLS --seed 7 > runs.csv
    bench/gangs.py report runs.csv --plot gangs.png

`run` prints a line of CSV for each size, gang and precision, and needs only the standard library. It leaves out what does not fit
the nodes' memory, or would take too long by `cholla plan`. Every answer is held against the others of its size.
`report` prints a table of one or more such files, in which later lines replace earlier ones. Only its plot needs Matplotlib.
"""

import argparse
import csv
import itertools
import json
import subprocess
import sys
import time

import datasets
import harness
from datasets import Data

PRECISIONS = "mixed", "double"
BYTES = "f64", "f32", "f16", "other"
FROM_REPORT = "nodes", "tile", "attempts", "idle_fraction", "task_seconds", "peak_receive_bytes", "peak_rss_bytes"
COLUMNS = "sites", "gang", "precision", "outcome", "forecast", "seconds", *BYTES, *FROM_REPORT, "loglik", "error_bound"


def plan(options, sites, gang, precision):
    command = f"plan --json --all --method cholesky --sites {sites} --nodes {gang} --precision {precision} --memory {options.memory}"
    return json.loads(subprocess.run([options.binary, *command.split()], check=True, capture_output=True).stdout)


def measure(client, fit, data, gang, precision, options):
    """The evaluation if it was saved, and its part of a line."""
    forecast = plan(options, data.sites, gang, precision)
    row = {"forecast": round(forecast["seconds"], 1)}
    if not forecast["fits_in_memory"] or forecast["seconds"] > options.longest:
        return None, row | {"outcome": "too slow" if forecast["fits_in_memory"] else "does not fit"}
    # A first run spreads the data, orders the sites and connects the gang. In all double that is lost in the rest.
    for _ in range(2 if precision == "mixed" else 1):
        began = time.monotonic()
        evaluation = client.evaluate(fit, data.parameters, 3 * options.longest, method="cholesky", precision=precision, nodes=gang)
        row["seconds"] = round(time.monotonic() - began, 2)
        if evaluation["state"] != "saved":
            return None, row | {"outcome": harness.ending(evaluation)}
    report = evaluation["report"]
    row |= report["bytes_moved"] | {name: round(report[name], 3) for name in FROM_REPORT}
    return evaluation, row | {"outcome": "saved", "loglik": evaluation["loglik"], "error_bound": f"{evaluation['error_bound']:.1e}"}


def run(options):
    table, wrong, answers = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n"), [], {sites: [] for sites in options.sites}
    table.writeheader()
    with harness.cluster_from(options) as cluster:
        client = cluster.client()
        alive = len(client.call("GET", "/v1/status?usage=false")["nodes"])
        data = {sites: Data("medium", sites, options.seed) for sites in options.sites}
        fits = {sites: client.open_fit(client.upload(data[sites].path(options).read_bytes())) for sites in options.sites}
        for precision, sites, gang in itertools.product(options.precisions, options.sites, options.gangs):
            evaluation, row = None, {"outcome": "too few nodes"}
            if gang <= alive:
                evaluation, row = measure(client, fits[sites], data[sites], gang, precision, options)
            table.writerow(row | {"sites": sites, "gang": gang, "precision": precision})
            sys.stdout.flush()
            if evaluation:
                flaws = harness.flaws(evaluation, data[sites].parameters, sites)
                flaws += [f"it is not {other['loglik']}" for other in answers[sites] if not harness.gap(evaluation, other, False) <= 1]
                wrong += [f"{sites} sites on {gang} nodes, {precision}: {flaw}" for flaw in flaws]
                answers[sites].append(evaluation)
    harness.write_json(options.json, {"wrong": wrong, "answers": sum(map(len, answers.values()))})
    print(*(f"WRONG: {flaw}" for flaw in wrong), f"{len(wrong)} wrong", sep="\n", file=sys.stderr)
    return int(bool(wrong))


def moved(row):
    return sum(int(row[name]) for name in BYTES) / 1e9


def table_line(row):
    cells = [f"{int(row['sites']):,}", row["precision"], f"{int(row['gang']):,}"]
    if row["outcome"] != "saved":
        return cells + [f"not run (about {float(row['forecast']):.0f})" if row["outcome"] == "too slow" else row["outcome"]] + [""] * 7
    gigabytes = [moved(row), *(int(row[name]) / 1e9 for name in BYTES)]
    cells += [f"{float(row['seconds']):.1f}", f"{float(row['idle_fraction']):.0%}", *(f"{each:.1f}" for each in gigabytes)]
    return cells + [f"{int(row['peak_receive_bytes']) / 2**20:.0f}"]


def plot(rows, path):
    import matplotlib.pyplot as plt

    measures = {
        "seconds, submission to saved": lambda row: float(row["seconds"]),
        "gigabytes moved": moved,
        "percent idle": lambda row: 100 * float(row["idle_fraction"]),
        "peak receive buffer, MiB": lambda row: int(row["peak_receive_bytes"]) / 2**20,
    }
    figure, plots = plt.subplots(2, 2, figsize=(9, 6), layout="constrained")
    gangs, sizes = (sorted({int(row[name]) for row in rows}) for name in ("gang", "sites"))
    for axes, (name, value) in zip(plots.flat, measures.items()):
        for (sites, colour), (precision, style) in itertools.product(zip(sizes, ["#3b7a57", "#35618f", "#c77c11"]), zip(PRECISIONS, ["o-", "s--"])):
            if line := [row for row in rows if (int(row["sites"]), row["precision"]) == (sites, precision)]:
                axes.plot([int(row["gang"]) for row in line], list(map(value, line)), style, color=colour, label=f"{sites:,} sites, {precision}")
        axes.set(xscale="log", xlabel="machines in the gang", ylabel=name, **({"ylim": (0, 100)} if "idle" in name else {"yscale": "log"}))
        axes.set_xticks(gangs, labels=gangs)
        axes.tick_params(axis="x", which="minor", bottom=False, labelbottom=False)
        axes.spines[["top", "right"]].set_visible(False)
    figure.legend(*plots.flat[0].get_legend_handles_labels(), loc="outside upper center", ncols=4, frameon=False)
    figure.savefig(path, dpi=120)


def report(options):
    def place(row):
        return int(row["sites"]), PRECISIONS.index(row["precision"]), int(row["gang"])

    latest = {place(row): row for file in options.files for row in csv.DictReader(file)}
    rows = [latest[key] for key in sorted(latest)]
    heads = ["Sites", "Precision", "Machines", "Seconds", "Idle", "Moved, GB", "in double", "in single", "in half", "in notes", "Peak receive, MiB"]
    for cells in [heads, ["---"] * len(heads), *map(table_line, rows)]:
        print("|", " | ".join(cells), "|")
    if options.plot:
        plot([row for row in rows if row["outcome"] == "saved"], options.plot)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    running, reporting = commands.add_parser("run"), commands.add_parser("report")
    harness.add_cluster_arguments(running)
    datasets.add_arguments(running)
    running.add_argument("--sites", type=int, nargs="+", default=[50_000, 150_000])
    running.add_argument("--gangs", type=int, nargs="+", default=[16, 64, 256, 1_000])
    running.add_argument("--precisions", nargs="+", choices=PRECISIONS, default=PRECISIONS)
    running.add_argument("--longest", type=float, default=120, metavar="SECONDS", help="leave out a run whose forecast is longer (default: 120)")
    running.add_argument("--memory", default="3.5GiB", help="of each node, for the forecast (default: 3.5GiB)")
    running.set_defaults(command=run)
    reporting.add_argument("files", nargs="+", type=argparse.FileType())
    reporting.add_argument("--plot", metavar="FILE")
    reporting.set_defaults(command=report)
    options = parser.parse_args()
    return options.command(options)


if __name__ == "__main__":
    sys.exit(main())
