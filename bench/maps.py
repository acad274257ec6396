#!/usr/bin/env python3
"""Times a map and leave-one-out beside an evaluation, on one gang. Exits with 1 if a result is wrong or missing.

    bench/maps.py medium:800000:42 --points 1000000 --server URLS

The steps run in the order given, after one evaluation that warms the nodes. Evaluations move the parameters by up to 20%, and
predictions are at the true ones. Afterwards the sites are rotated, and a sample of the map's points and all of leave-one-out are computed again.
The two must agree within their bounds, site by site, and the errors of leave-one-out must have the variances that it gives.
"""

import argparse
import csv
import functools
import gzip
import math
import random
import statistics
import sys

import datasets
import harness
import referee
import scale
import watch

SAMPLE = 2000
# Rotation rounds the coordinates. That may move a mean or a variance by this much, where the field's variance is about 1.
TURNING_ERROR = 1e-9


def grid(points):
    side = math.isqrt(points)
    return [((column + 0.5) / side, (row + 0.5) / side) for row in range(side) for column in range(side)]


def upload_points(client, points):
    return client.upload(gzip.compress("".join(["x,y,value\n", *(f"{x!r},{y!r},0\n" for x, y in points)]).encode(), 1))


def download(client, prediction):
    """The prediction with its means and variances."""
    rows = list(csv.reader(client.call("GET", f"/v1/datasets/{prediction['file']}/content", parse=bytes.decode).splitlines()))
    return prediction | {name: [float(row[rows[0].index(name)]) for row in rows[1:]] for name in ("mean", "variance")}


def largest_gaps(ours, theirs, sites):
    """Of the means and the variances, divided by the sum of the bounds. `theirs` has only these sites of ours."""
    bounds = {name: ours[f"{name}_error_bound"] + theirs[f"{name}_error_bound"] + TURNING_ERROR for name in ("mean", "variance")}
    gaps = {name: [abs(ours[name][site] - other) / bound for site, other in zip(sites, theirs[name], strict=True)] for name, bound in bounds.items()}
    return {name: math.inf if any(map(math.isnan, values)) else max(values) for name, values in gaps.items()}


def check(client, data, parameters, points, results, options):
    """Yields what is wrong with the `results`, each a step and its prediction."""
    fit = client.open_fit(client.upload(data.turned(options).read_bytes()))
    sample = random.Random(options.seed).sample(range(len(points)), min(SAMPLE, len(points)))
    values = [float(row.rpartition(b",")[2]) for row in gzip.decompress(data.path(options).read_bytes()).splitlines()[1:]]

    @functools.cache
    def second_opinion(step):
        request = {"predict_at": upload_points(client, [datasets.turn(*points[site]) for site in sample])} if step == "map" else {"leave_one_out": True}
        evaluation = client.evaluate(fit, parameters, options.timeout, **request)
        return evaluation["state"] == "saved" and download(client, evaluation["prediction"])

    for step, prediction in results:
        ours, (count, sites) = download(client, prediction), (len(points), sample) if step == "map" else (data.sites, range(data.sites))
        if len(ours["mean"]) != count or not all(variance > 0 for variance in ours["variance"]) or not all(map(math.isfinite, ours["mean"])):
            yield f"{step}: some of its {count} rows are missing or are not numbers"
            continue
        if not (theirs := second_opinion(step)):
            yield f"{step}: there is no second opinion"
            continue
        gaps = largest_gaps(ours, theirs, sites)
        line = f"{step}: at {len(sites)} sites, means at most {gaps['mean']:.1g} and variances {gaps['variance']:.1g} of the bounds from the second opinion"
        print(line, *ours.get("warnings", []), sep="; ", file=sys.stderr)
        yield from [line] * (max(gaps.values()) > 1)
        if step == "leave-one-out":
            square = statistics.fmean((value - mean) ** 2 / variance for value, mean, variance in zip(values, ours["mean"], ours["variance"]))
            print(line := f"{step}: the mean squared z is {square:.4f}", file=sys.stderr)
            # Variances may be 1% too large, and neighbours' errors are correlated, so the spread is above that of independent ones.
            yield from [line] * (not abs(square - 1) < 0.01 + 8 * math.sqrt(2 / data.sites))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    referee.add_arguments(parser, opinions=0)
    parser.add_argument("run", metavar="CASE:SITES:GANG")
    parser.add_argument("--steps", nargs="+", choices=["evaluation", "gradient", "map", "leave-one-out"], default=["evaluation", "gradient", "map", "leave-one-out"])
    parser.add_argument("--points", type=int, default=1_000_000, help="of the map, on a square grid")
    options, figures, results = parser.parse_args(), {"rows": [], "answers": [], "wrong": []}, []
    (data, gang, _), points, rng = scale.parse_run(options.run, options.seed), grid(options.points), random.Random(options.seed)
    table = csv.DictWriter(sys.stdout, scale.COLUMNS, lineterminator="\n")
    table.writeheader()
    with harness.cluster_from(options) as cluster:
        client = cluster.client()
        fit = client.open_fit(client.upload(data.path(options).read_bytes()))
        requests = {"gradient": {"gradient": True}, "map": {"predict_at": upload_points(client, points)}, "leave-one-out": {"leave_one_out": True}}
        with watch.watching(cluster):
            for step in "warming", *options.steps:
                is_kriging, request = step in ("map", "leave-one-out"), scale.request_for(gang, "") | requests.get(step, {})
                parameters = scale.moved(data.parameters, 0 if is_kriging else 0.2, rng)
                evaluation, row = scale.measure(client, fit, data, parameters, request, figures, options.timeout)
                figures["rows"].append(row | {"gang": gang, "how": step})
                table.writerow(figures["rows"][-1])
                sys.stdout.flush()
                if evaluation["state"] != "saved":
                    figures["wrong"].append(f"{step}: no answer")
                elif is_kriging:
                    results.append((step, evaluation["prediction"]))
        figures["wrong"] += check(client, data, data.parameters, points, results, options)
        return referee.conclude(cluster, figures, options)


if __name__ == "__main__":
    sys.exit(main())
