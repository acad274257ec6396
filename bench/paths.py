#!/usr/bin/env python3
"""The core-seconds of an optimizer's path on one node, for each layout. Exits with 1 if an answer is wrong.

    bench/paths.py --against OLD --data FOLDER --jobs 9        whole paths: eight drawn surfaces and the real data
    bench/paths.py --against OLD --points 8 uniform sphere     a stretch of two of them
    bench/paths.py --each --gradient cube noisy-1-3 strong     other cases of `workload`, point by point

Each program has a node of its own, and they take each point in turn, so that a busy machine slows both alike. The time
is that of the whole process. A whole path counts from the upload. A stretch follows one point that is not counted.

Each answer is held against the other program's, and against those in the cache. If there is none, the sites are
rotated and it is evaluated again.
"""

import argparse
import contextlib
import dataclasses
import math
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import harness
import numpy as np
import workload
from workload import path
from workload.answers import TURNED, Answers, fingerprint

Json = dict[str, Any]

LAYOUTS = [layout.__name__ for layout in workload.LAYOUTS]
REAL = "co2_airs"


class Walk:
    """One program's way along a path, in one fit."""

    def __init__(self, binary: str, cluster: harness.Cluster, case: workload.Case, options: argparse.Namespace) -> None:
        self.binary, self.cluster, self.case, self.options = binary, cluster, case, options
        self.client, self.used = cluster.client(), cluster.core_seconds()
        self.fit = self.client.open_fit(self.client.upload(case.csv()))
        self.evaluations: list[Json] = []

    def evaluate(self, point: Json) -> None:
        request = self.case.request | ({"gradient": True} if self.options.gradient else {})
        evaluation = self.client.evaluate(self.fit, point, self.options.timeout, **request)
        before, self.used = self.used, self.cluster.core_seconds()
        self.evaluations.append(evaluation | {"core_seconds": self.used - before})

    def figures(self) -> Json:
        counted = self.evaluations[bool(self.options.points) :]
        reports = [evaluation["report"] for evaluation in counted if is_saved(evaluation)]
        core_seconds = sum(evaluation["core_seconds"] for evaluation in counted)
        return {
            "core_seconds": core_seconds,
            "us_a_site": 1e6 * core_seconds / len(counted) / self.case.sites,
            "points": len(counted),
            "unanswered": len(counted) - len(reports),
            "attempts": sum(report["attempts"] for report in reports),
            "anchors": sum(map(is_anchor, reports)),
            "peak_bytes": max(node["peak_rss_bytes"] for node in self.cluster.workers().values()),
            "evaluations": self.evaluations,
        }


def is_saved(evaluation: Json) -> bool:
    return bool(evaluation["state"] == "saved")


def is_anchor(report: Json) -> bool:
    """Whether it chose its own predictors."""
    return report["method"] == "multiscale" and report.get("predictors_from") is None


def walk(binaries: list[str], case: workload.Case, points: list[Json], options: argparse.Namespace) -> list[Json]:
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(harness.local_cluster(it, 1, options.threads, options.up)) for it in binaries]
        walks = [Walk(binary, cluster, case, options) for binary, cluster in zip(binaries, clusters, strict=True)]
        for index, point in enumerate(points):
            for each in walks[:: (-1) ** index]:
                each.evaluate(point)
            if options.each:
                print(describe_point(case, point, [each.evaluations[-1] for each in walks]), flush=True)
        return [each.figures() for each in walks]


def gradient_gap(a: Json, b: Json) -> float:
    """The distance between two gradients in standard errors, divided by the sum of their bounds."""
    if not (information := a.get("information")) or "gradient" not in b:
        return 0
    error = np.array([a["gradient"][name] - b["gradient"][name] for name in information])
    matrix = np.array([[information[row][column] for column in information] for row in information])
    distance = math.sqrt(abs(error @ np.linalg.solve(matrix, error)))
    return float(distance / (a["gradient_error_bound"] + b["gradient_error_bound"]))


def check(binaries: list[str], case: workload.Case, runs: list[Json], options: argparse.Namespace) -> Json:
    answers = Answers(options.cache, case)
    saved = [
        (fingerprint(binary), evaluation)
        for binary, run in zip(binaries, runs, strict=True)
        for evaluation in filter(is_saved, run["evaluations"])
    ]
    for source, evaluation in saved:
        answers.add(source, evaluation)
    alone = [evaluation["parameters"] for source, evaluation in saved if not answers.gaps(source, evaluation)]
    if alone and options.opinions:
        quietly = argparse.Namespace(**vars(options) | {"each": False, "gradient": False, "points": 0})
        [second] = walk(binaries[-1:], case.turned(), alone[-options.opinions :], quietly)
        for evaluation in filter(is_saved, second["evaluations"]):
            answers.add(fingerprint(binaries[-1]) + TURNED, evaluation)
    gaps = [answers.gaps(source, evaluation) for source, evaluation in saved]
    wrong = [f"{gap:.2g} times the bounds from {name}" for each in gaps for name, gap in each.items() if not gap <= 1]
    wrong += [flaw for _, it in saved for flaw in harness.flaws(it, it["parameters"], case.sites)]
    pairs = zip(runs[0]["evaluations"], runs[-1]["evaluations"], strict=True)
    wrong += [f"gradients {gap:.2g} times the bounds apart" for pair in pairs if not (gap := gradient_gap(*pair)) <= 1]
    return {"wrong": wrong, "answers": len(saved), "compared": sum(map(bool, gaps))}


def measure(name: str, options: argparse.Namespace) -> Json:
    drawn = f"drawn-{options.seed}-{LAYOUTS.index(name)}" if name in LAYOUTS else name
    case = workload.load(drawn, options.sites, options.cache, options.data)
    points = path.points(case, np.random.default_rng([options.seed, *drawn.encode()]))
    if options.points:
        points = points[int(options.start * len(points)) :][: options.points + 1]
    binaries = [options.binary, *filter(None, [options.against])]
    runs = walk(binaries, case, points, options)
    return {"name": name, "about": str(case), "runs": runs} | check(binaries, case, runs, options)


def describe_point(case: workload.Case, point: Json, evaluations: list[Json]) -> str:
    def describe(evaluation: Json) -> str:
        report = evaluation.get("report") or {"method": None}
        retries = "".join(f" after {retry['reason']}" for retry in report.get("retries", []))
        return (
            f"{1e6 * evaluation['core_seconds'] / case.sites:6.0f} us {harness.ending(evaluation)}{retries}"
            f"{' anchor' * is_anchor(report)}, bound {evaluation.get('error_bound', math.nan):.0e}"
        )

    level = evaluations[0].get("loglik", math.nan) / case.sites
    about = dataclasses.replace(case, parameters=point)
    return f"{' |'.join(f'{describe(it):42}' for it in evaluations)} | loglik/n {level:.4f}, {about}"


def gain(result: Json) -> float:
    new, old = result["runs"]
    return float(old["core_seconds"] / new["core_seconds"])


def describe(result: Json) -> str:
    columns = [
        f"{run['core_seconds']:8.1f}{run['us_a_site']:8.1f}{run['attempts']:6}{run['anchors']:8}"
        f"{run['unanswered']:5}{run['peak_bytes'] / 1e6:6.0f} |"
        for run in result["runs"]
    ]
    ratio = f"{gain(result):6.2f}" if len(columns) > 1 else ""
    lines = [f"{result['name']:14}{result['runs'][0]['points']:6} |{''.join(columns)}{ratio}  {result['about']}"]
    return "\n".join(lines + [f"WRONG: {flaw}" for flaw in result["wrong"]])


def summarize(results: list[Json], options: argparse.Namespace) -> str:
    compared, answers = (sum(result[key] for result in results) for key in ("compared", "answers"))
    wrong = sum(len(result["wrong"]) for result in results)
    checks = f"seed {options.seed}, {options.sites} sites; {compared} of {answers} answers compared, {wrong} wrong"
    cost = statistics.geometric_mean(result["runs"][0]["us_a_site"] for result in results)
    gains = f", {statistics.geometric_mean(map(gain, results)):.3f} times cheaper" if options.against else ""
    return f"{checks}\ngeometric mean: {cost:.1f} us a site{gains}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", help=f"layouts or other cases (default: the surfaces, and {REAL})")
    parser.add_argument("--binary", default=harness.BINARY)
    parser.add_argument("--against", metavar="BINARY", help="the program to compare with")
    parser.add_argument("--seed", type=int, default=1, help="draws each layout's sites, model, units and path")
    parser.add_argument("--sites", type=int, default=workload.DEFAULT_SITES)
    parser.add_argument("--points", type=int, default=0, help="count only a stretch of so many")
    parser.add_argument("--start", type=float, default=0.3, metavar="SHARE", help="where on the path a stretch begins")
    parser.add_argument("--gradient", action="store_true", help="ask for one at every point")
    parser.add_argument("--opinions", type=int, default=sys.maxsize, help="rotate at most so many points of a path")
    parser.add_argument("--each", action="store_true", help="print a line for each point")
    parser.add_argument("--jobs", type=int, default=1, help="layouts side by side")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--up", action="append", default=[], metavar="FLAG", help="such as --up=--memory=16GiB")
    parser.add_argument("--timeout", type=float, default=math.inf, metavar="SECONDS", help="for one evaluation")
    parser.add_argument("--json", metavar="FILE", help="also write the evaluations here")
    workload.add_arguments(parser)
    return parser.parse_args()


def main() -> int:
    options, results = parse_arguments(), []
    names = options.cases or LAYOUTS[: len(workload.SURFACES)] + [REAL] * bool(options.data)
    columns = "  core-s us/site tries anchors none    MB |"
    print(f"{'case':14}points |{columns}" + f"{columns}  gain (the program, then --against)" * bool(options.against))
    with ThreadPoolExecutor(options.jobs) as pool:
        for result in pool.map(lambda name: measure(name, options), names):
            print(describe(result), flush=True)
            results.append(result)
    harness.write_json(options.json, results)
    print(summarize(results, options))
    return int(any(result["wrong"] for result in results))


if __name__ == "__main__":
    sys.exit(main())
