#!/usr/bin/env python3
"""Does every evaluation cost about the usual? Four surveys of core-seconds a site. Exits with 1 if an answer is wrong.

    bench/tail.py paths --seeds 1 30           a few consecutive points from anywhere on an optimizer's path, in one fit
    bench/tail.py units --seeds 1 2            the same data in units that move the log-likelihood near to zero, and far from it
    bench/tail.py methods --seeds 1 10         the method that is chosen, against the other one forced
    bench/tail.py growth --seeds 1 1           the three benchmark cases at growing sizes

A seed stands for ten drawn cases, one of each layout, and a quarter of all cases have unequal known noise. Every run has a fresh
cluster. An evaluation that is refused or runs out of time counts as beyond every limit, and so do the points that were to follow
it if it ran out of time. Each answer gets a second opinion from the cache, or else from the referee on rotated sites.
"""

import argparse
import collections
import itertools
import math
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor

import harness
import numpy as np
import survey
import workload
from workload import path
from workload.answers import TURNED, Answers, fingerprint

SIZES = {"paths": [50_000], "units": [50_000], "methods": [3_000, 6_000, 12_000, 25_000, 50_000], "growth": [200_000, 800_000, 3_200_000]}
# The log-likelihoods for each site that a change of units is to give. The first two are held to the tightest bounds, and check each other.
LEVELS = 0.00105, -0.00105, 0.03, -10
# What rounding the scaled values and parameters may do to the log-likelihood, for each site.
SCALING_ERROR = 1e-13


def is_saved(run):
    return run["evaluation"]["state"] == "saved"


def cost(run):
    """Microseconds a site, or infinity without an answer."""
    return 1e6 * run["core_seconds"] / run["sites"] if is_saved(run) else math.inf


def limit_for(case, options):
    return options.limit * case.sites / 1e6


def measure(case, points, options, request=(), limit=None):
    runs = survey.evaluate(case, points, options.binary, dict(request), options, limit or limit_for(case, options))
    for run in filter(is_saved, runs):
        run["wrong"] = harness.flaws(run["evaluation"], run["parameters"], case.sites)
    return runs


def witness(case, runs, options, request=()):
    """Holds each answer against all others to the same question. The referee takes each point in a fit of its own, so that it keeps nothing."""
    answers, saved = Answers(options.cache, case), list(filter(is_saved, runs))
    source = " ".join([fingerprint(options.binary), *(f"{name}={value}" for name, value in request)])
    if points := [run["parameters"] for run in saved if not answers.at(run["parameters"]).keys() - {source}]:
        for other in survey.evaluate(case.turned(), points, options.referee, {}, options, 3 * limit_for(case, options), in_one_fit=False):
            if is_saved(other):
                answers.add(fingerprint(options.referee) + TURNED, other["evaluation"])
    for run in saved:
        run["gaps"] |= answers.gaps(source, run["evaluation"])
        answers.add(source, run["evaluation"])
    return runs


def points_of(case, count):
    rng = np.random.default_rng(list(case.name.encode()))
    points = path.points(case, rng)
    first = rng.integers(len(points) - count + 1)
    return points[first : first + count]


def along_a_path(case, options):
    return witness(case, measure(case, points_of(case, options.points), options), options)


def at_the_peak(case, options):
    return witness(case, measure(case, [case.parameters], options), options)


def in_other_units(case, options):
    runs, answers = at_the_peak(case, options), []
    if not is_saved(runs[0]):
        return runs
    for level in LEVELS:
        scaled = case.scaled(math.exp(runs[0]["evaluation"]["loglik"] / case.sites - level))
        runs += [run | {"label": f"at {level} a site"} for run in measure(scaled, [scaled.parameters], options)]
    for run in filter(is_saved, runs):
        loglik, shift = run["evaluation"]["loglik"], math.log(run["parameters"]["variance"] / case.parameters["variance"]) / 2
        answers.append((run, loglik + case.sites * shift, run["evaluation"]["error_bound"] * abs(loglik) + SCALING_ERROR * case.sites))
    for (run, ours, our_bound), (other, theirs, their_bound) in itertools.permutations(answers, 2):
        run["gaps"][other.get("label", "as drawn")] = abs(ours - theirs) / (our_bound + their_bound)
    return runs


def by_either_method(case, options):
    """Forcing the method that was tried first would repeat the same run. The other is stopped once it has cost as much."""
    points = points_of(case, 1)
    [chosen] = measure(case, points, options)
    report = chosen["evaluation"].get("report") or {"retries": [], "method": "multiscale"}
    request = [("method", "cholesky" if [*report["retries"], report][0]["method"] == "multiscale" else "multiscale")]
    [forced] = measure(case, points, options, request, is_saved(chosen) and chosen["core_seconds"])
    return witness(case, [chosen], options) + witness(case, [forced | {"label": "forced"}], options, request)


def share(values, most):
    within = sum(value <= most and value < math.inf for value in values)
    return f"{within} of {len(values)} ({within / len(values):.1%})"


def summarize_paths(cases, options):
    groups = {
        "all points": [run for runs in cases for run in runs],
        "first points": [runs[0] for runs in cases],
        "later points": [run for runs in cases for run in runs[1:]],
        "all points but those of solids": [run for runs in cases for run in runs if not run["about"].startswith(("cube", "boreholes"))],
    }
    for name, runs in groups.items():
        if costs := list(map(cost, runs)):
            median = statistics.median(costs)
            yield f"{name}: median {median:.0f} us a site; within 3 times that {share(costs, 3 * median)}, within 10 times {share(costs, 10 * median)}"
    median, by_kind = statistics.median(map(cost, groups["all points"])), collections.defaultdict(list)
    for run in groups["all points"]:
        for kind in run["about"].split(",")[0], "with known noise" if "known noise" in run["about"] else "without known noise":
            by_kind[kind].append(cost(run))
    for kind, costs in sorted(by_kind.items()):
        yield f"  {kind}: within 3 times the median of all {share(costs, 3 * median)}, within 10 times {share(costs, 10 * median)}"
    means = [statistics.fmean(map(cost, runs)) for runs in cases]
    median = statistics.median(means)
    yield f"cases, by the mean of their points: median {median:.0f}; within 3 times that {share(means, 3 * median)}, within 10 times {share(means, 10 * median)}"
    if 10 * statistics.median(cost(runs[0]) for runs in cases) > options.limit:
        yield "--limit is below 10 times the first points' median, so the shares within that may be too low"


def summarize_units(cases, options):
    spreads = [max(costs) / min(costs) if min(costs) < math.inf else math.inf for costs in ([*map(cost, runs)] for runs in cases)]
    yield f"dearest units over cheapest: median {statistics.median(spreads):.2f}, most {max(spreads):.2f}; within 2 times {share(spreads, 2)}"


def summarize_methods(cases, options):
    ratios = collections.defaultdict(list)
    for chosen, forced in cases:
        for group in "all sizes", f"{chosen['sites']} sites":
            ratios[group].append(max(1, cost(chosen) / cost(forced)) if is_saved(chosen) else math.inf)
    for group, values in ratios.items():
        yield f"{group}: the chosen method is within 1.25 times of the better on {share(values, 1.25)}; at worst {max(values):.2f} times"


def summarize_growth(cases, options):
    for name, runs in itertools.groupby((run for [run] in cases), lambda run: run["case"]):
        costs = {run["sites"]: cost(run) for run in runs}
        listed = ", ".join(f"{value:.0f} at {sites}" for sites, value in costs.items())
        yield f"{name}: us a site {listed}; grows {costs[max(costs)] / costs[min(costs)]:.2f} times"


SURVEYS = {
    "paths": (along_a_path, summarize_paths),
    "units": (in_other_units, summarize_units),
    "methods": (by_either_method, summarize_methods),
    "growth": (at_the_peak, summarize_growth),
}


def corpus(options):
    """The name and size of each case."""
    seeds, sizes = range(options.seeds[0], options.seeds[1] + 1), options.sites or SIZES[options.survey]
    if options.cases:
        return [(name, sites) for name in options.cases for sites in sizes]
    if options.survey == "growth":
        return [(f"{name}-{seed}", sites) for seed in seeds for name in harness.CASES for sites in sizes]
    return [
        (f"{'drawn' if (seed + index) % 4 else 'noisy'}-{seed}-{index}", sizes[(seed + index) % len(sizes)])
        for seed in seeds
        for index in range(len(workload.LAYOUTS))
    ]


def run_case(name, sites, options):
    case = workload.load(name, sites, options.cache, options.data)
    if options.draw_only:
        return []
    runs = SURVEYS[options.survey][0](case, options)
    for run in runs:
        run["wrong"] += [f"{gap:.2g} times the bounds from {other}" for other, gap in run["gaps"].items() if not gap <= 1]
    lines = ["; ".join(filter(None, [survey.describe(run), run.get("label"), harness.setbacks(run["evaluation"])])) for run in runs]
    print("\n".join([*lines, ""]), end="", flush=True)
    return runs


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("survey", choices=SURVEYS)
    parser.add_argument("--seeds", type=int, nargs=2, default=[1, 1], metavar=("FIRST", "LAST"))
    parser.add_argument("--cases", nargs="+", metavar="NAME", help="these instead, to repeat lines of an earlier run")
    parser.add_argument("--sites", type=int, nargs="+", help=f"the cases take these in turn, or all of them for growth (default: {SIZES})")
    parser.add_argument("--points", type=int, default=3, help="of each path")
    parser.add_argument("--limit", type=float, default=1500, metavar="MICROSECONDS", help="give up after so much processor time a site")
    parser.add_argument("--referee", metavar="BINARY", help="the program that gives second opinions (default: --binary)")
    parser.add_argument("--draw-only", action="store_true", help="only put the cases in the cache")
    workload.add_arguments(parser)
    survey.add_arguments(parser, threads=1)
    options = parser.parse_args()
    options.referee = options.referee or options.binary
    return options


def main():
    options = parse_arguments()
    print(survey.HEADER, flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        cases = list(pool.map(lambda case: run_case(*case, options), corpus(options)))
    if options.draw_only:
        return 0
    harness.write_json(options.json, cases)
    runs = [run for runs in cases for run in runs]
    saved, wrong = list(filter(is_saved, runs)), sum(bool(run["wrong"]) for run in runs)
    print(
        f"{len(cases)} cases: {dict(collections.Counter(harness.ending(run['evaluation']) for run in runs))}; {wrong} wrong;"
        f" {sum(bool(run['gaps']) for run in saved)} of {len(saved)} answers had a second opinion,"
        f" at most {max((gap for run in saved for gap in run['gaps'].values()), default=math.nan):.1g} of the bounds away"
    )
    print(*SURVEYS[options.survey][1](cases, options), sep="\n")
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main())
