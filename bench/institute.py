#!/usr/bin/env python3
"""Twelve analysts with 50,000 to 150,000 sites each: how many correct evaluations an hour? Exits with 1 if an answer is wrong.

The headline is the geometric mean of the analysts' rates. Their total could be raised by starving those with the dearest data.

The seed draws eight datasets, one of each layout that is a surface, with their models, units and sizes. A ninth is real.
Each analyst asks for the points of an optimizer's path, one at a time, and the analysts are evenly spread along their paths.
With --fits, the cluster optimizes instead, and whole fits are counted; give those a longer window.

An evaluation counts by the share of its time that lay in the window. One that has still not ended after --drain counts half of
what it would if it ended then, and the range printed is from nothing to all of that. Refusals count nothing.
To see that all work ends though a node is lost, give --kill-at with --drain inf.

Afterwards each answer is held against those in the cache. If no other source has one, the sites are rotated and it is evaluated again.
"""

import argparse
import collections
import dataclasses
import itertools
import math
import os
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import harness
import numpy as np
import workload
from analysts import is_saved, run_load
from workload import path
from workload.answers import TURNED, Answers, fingerprint

# The dataset of each analyst, once the datasets are shuffled.
POPULARITY = [0, 0, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8]
# The only real data that has enough sites.
REAL = "co2_airs"
# How far a fit may end below the log-likelihood of the parameters that its data was drawn from.
SHORTFALL = 0.5


@dataclasses.dataclass
class Job:
    """An evaluation, or a whole fit. `reply` is the last that was seen of it."""

    case: workload.Case
    began: float
    ended: float
    reply: dict
    evaluations: list

    @property
    def outcome(self):
        if self.reply["state"] == "failed":
            return self.reply["error"]["code"]
        if self.reply["state"] == "done":
            return "answered" if self.reply["converged"] else "not converged"
        return "answered" if is_saved(self.reply) else "unfinished"

    def credit(self, window, unfinished=0.5):
        inside = max(0, min(self.ended, window.closed) - max(self.began, window.opened))
        return {"answered": 1, "unfinished": unfinished}.get(self.outcome, 0) * inside / (self.ended - self.began)


class Analyst:
    def __init__(self, client, case, dataset, index, options):
        self.client, self.case, self.dataset, self.options = client, case, dataset, options
        self.rng, self.jobs, self.stopped = np.random.default_rng([options.seed, index, 1]), [], None
        self.head_start = np.random.default_rng(options.seed).permutation(len(POPULARITY))[index] / len(POPULARITY)

    def work(self, stop):
        def is_late():
            self.stopped = self.stopped or (stop.is_set() and time.monotonic())
            return self.stopped and time.monotonic() - self.stopped > self.options.drain

        jobs = (self.fits if self.options.fits else self.evaluations)(is_late)
        while not stop.is_set():
            began = time.monotonic()
            fit, reply, evaluations = next(jobs)
            self.jobs.append(Job(self.case, began, time.monotonic(), reply, evaluations))
            if self.jobs[-1].outcome == "unfinished":
                self.client.call("POST", f"/v1/fits/{fit}/cancel")

    def evaluations(self, is_late):
        for skipped in itertools.chain([self.head_start], itertools.repeat(0)):
            fit, points = self.client.open_fit(self.dataset), path.points(self.case, self.rng)
            for point in points[int(skipped * len(points)) :]:
                while True:
                    reply = self.client.outcome(fit, self.client.submit(fit, point), is_late)
                    yield fit, reply, [(point, reply)]
                    if not (reply["state"] == "failed" and reply["error"]["retryable"]):
                        break

    def fits(self, is_late):
        while True:
            start = path.far_off(self.case, self.rng)
            optimize = {"start": start, "fixed": {name: 0 for name in self.case.parameters.keys() - start}}
            reply = self.client.call("POST", "/v1/fits", {"dataset": self.dataset, "optimize": optimize})
            route = f"/v1/fits/{reply['id']}"
            while reply["state"] not in ("done", "failed") and not is_late():
                reply = self.client.call("GET", f"{route}?wait={harness.POLL_SECONDS}")
            evaluations = self.client.call("GET", f"{route}/evaluations")["evaluations"]
            yield reply["id"], reply, [(evaluation["parameters"], evaluation) for evaluation in evaluations]


def draw_cases(options):
    """The sizes are spread evenly over their range, so that seeds differ less."""
    rng, names = random.Random(options.seed), [f"drawn-{options.seed}-{index}" for index in range(len(workload.SURFACES))]
    names += [REAL] * bool(options.data)
    low, high = options.sites
    sizes = [int(low + (high - low) * (rank + rng.random()) / len(names)) for rank in rng.sample(range(len(names)), len(names))]
    with ThreadPoolExecutor(4) as pool:
        cases = list(pool.map(lambda name, sites: workload.load(name, sites, options.cache, options.data), names, sizes))
    return rng.sample(cases, len(cases))


def ask_referee(questions, answers, options):
    """Evaluates each (case, parameters) on rotated sites, on all cores, until time is up. The answers go into the cache."""
    nodes, source = max(1, len(os.sched_getaffinity(0)) // 2), fingerprint(options.referee) + TURNED
    with harness.cluster_from(options) if options.server else harness.local_cluster(options.referee, nodes, 2) as cluster:
        cases = {case.name: case for case, _ in questions}
        datasets = {name: cluster.client().upload(case.turned().csv()) for name, case in cases.items()}
        deadline = time.monotonic() + options.check_seconds

        def ask(case, parameters):
            if time.monotonic() < deadline:
                client = cluster.client()
                fit = client.open_fit(datasets[case.name])
                evaluation = client.outcome(fit, client.submit(fit, parameters), lambda: time.monotonic() > deadline)
                if is_saved(evaluation):
                    answers[case.name].add(source, evaluation)
                elif evaluation["state"] != "failed":
                    client.call("POST", f"/v1/fits/{fit}/cancel")

        with ThreadPoolExecutor(len(cluster.urls)) as pool:
            list(pool.map(ask, *zip(*questions)))


def check(jobs, options):
    """What is wrong, and each answer's largest gap to the other sources, which is None if there are none."""
    source, answers = fingerprint(options.binary), {job.case.name: Answers(options.cache, job.case) for job in jobs}
    saved = [(job.case, asked, evaluation) for job in jobs for asked, evaluation in job.evaluations if is_saved(evaluation)]
    wrong = [f"{case.name}: {flaw}" for case, asked, evaluation in saved for flaw in harness.flaws(evaluation, asked, case.sites)]
    answered = [job for job in sorted(jobs, key=lambda job: job.began - job.ended) if job.outcome == "answered"]
    questions = [(job.case, job.reply["parameters"]) for job in answered]
    if options.fits:
        questions += {job.case.name: (job.case, job.case.parameters) for job in answered}.values()
    if unwitnessed := [(case, point) for case, point in questions if not answers[case.name].at(point).keys() - {source}]:
        ask_referee(unwitnessed, answers, options)
    gaps = []
    for job in answered:
        answer, known = {"error_bound": harness.TOLERANCE} | job.reply, answers[job.case.name]
        found = known.gaps(source, answer)
        wrong += [f"{job.case.name} at {answer['parameters']}: {gap:.2g} times the bounds from {other}" for other, gap in found.items() if not gap <= 1]
        gaps.append(max(found.values(), default=None))
        known.add(source, answer)
        if options.fits and any(answer["loglik"] < other["loglik"] - SHORTFALL for other in known.at(job.case.parameters).values()):
            wrong.append(f"{job.case.name}: a fit ended at {answer['parameters']}, which is not the peak")
    return wrong, gaps


def summarize(analysts, window):
    def rate(jobs, weight=lambda job: 1, **credit):
        return sum(job.credit(window, **credit) * weight(job) for job in jobs) * 3600 / window.seconds

    jobs = [job for analyst in analysts for job in analyst.jobs if job.ended >= window.opened]
    reports = [evaluation["report"] for job in jobs for _, evaluation in job.evaluations if is_saved(evaluation)]
    if not reports:
        sys.exit("no evaluation was saved within the window; raise --seconds")
    each = [rate(analyst.jobs) for analyst in analysts]
    return {
        "seconds": window.seconds,
        "nodes": len(window.before),
        "per_hour": rate(jobs),
        "per_hour_range": [rate(jobs, unfinished=0), rate(jobs, unfinished=1)],
        "sites_per_hour": rate(jobs, lambda job: job.case.sites),
        "per_analyst": each,
        "typical_analyst": statistics.geometric_mean(each) if min(each) else 0,
        "outcomes": dict(collections.Counter(job.outcome for job in jobs)),
        "median_seconds": statistics.median(job.ended - job.began for job in jobs),
        "slowest_seconds": max(job.ended - job.began for job in jobs),
        "attempts": dict(sorted(collections.Counter(report["attempts"] for report in reports).items())),
        "methods": dict(collections.Counter(report["method"] for report in reports)),
        "survived_a_loss": sum(report["nodes_lost"] > 0 for report in reports),
        "requests_resent": sum(len(analyst.client.resends) for analyst in analysts),
        "bytes_moved": sum(sum(report["bytes_moved"].values()) for report in reports),
        "idle_fraction": window.idle_fraction(),
        "peak_rss_bytes": max(node["peak_rss_bytes"] for node in window.after.values()),
        "jobs": [
            {"case": job.case.name, "sites": job.case.sites, "began": job.began - window.opened, "seconds": job.ended - job.began, "reply": job.reply}
            for job in jobs
        ],
    }


def show(f, analysts, unit):
    for analyst, rate in zip(analysts, f["per_analyst"]):
        print(f"{rate:6.0f} an hour: {analyst.case.sites:6} sites, {analyst.case}")
    gaps, (low, high) = [gap for gap in f["gaps"] if gap is not None], f["per_hour_range"]
    rows = {
        "run": f"seed {f['seed']}, {f['nodes']} nodes, {f['seconds']:.0f} s; {f['outcomes']}",
        "wrong answers": f"{len(f['wrong'])}; {len(gaps)} of {len(f['gaps'])} had a second opinion, at most {max(gaps, default=math.nan):.1g} of the bounds away",
        "methods": f"{f['methods']}; {f['survived_a_loss']} survived a loss; {f['requests_resent']} requests sent again",
        "by analyst": f"{min(f['per_analyst']):.0f} to {max(f['per_analyst']):.0f} an hour; median wait {f['median_seconds']:.1f} s",
        "in all": f"{f['per_hour']:.0f} {unit} an hour ({low:.0f} to {high:.0f})",
        "weighted by n": f"{f['sites_per_hour'] / 1e5:.0f} {unit} of 100,000 sites an hour",
    }
    for name, text in rows.items():
        print(f"{name:15}{text}")
    refused = sum(count for outcome, count in f["outcomes"].items() if outcome not in ("answered", "unfinished"))
    print(
        f"{f['typical_analyst']:.1f} {unit}/hour for the typical analyst; {refused} refused; attempts {f['attempts']}; idle {f['idle_fraction']:.0%};"
        f" moved {f['bytes_moved'] / 1e9:.1f} GB; peak {f['peak_rss_bytes'] / 1e9:.1f} GB a node;"
        f" slowest {'over ' * ('unfinished' in f['outcomes'])}{f['slowest_seconds']:.0f} s"
    )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    harness.add_cluster_arguments(parser)
    workload.add_arguments(parser)
    parser.add_argument("--sites", type=int, nargs=2, default=[50_000, 150_000], metavar=("LEAST", "MOST"))
    parser.add_argument("--fits", action="store_true", help="count whole fits that the cluster optimizes")
    parser.add_argument("--warmup", type=float, default=10, help="seconds of load before the window")
    parser.add_argument("--seconds", type=float, default=130, help="length of the timed window")
    parser.add_argument("--drain", type=float, default=40, help="seconds to wait for what is running when it closes")
    parser.add_argument("--check-seconds", type=float, default=100, help="time for second opinions; the next run goes on from there")
    parser.add_argument("--referee", metavar="BINARY", help="the program that gives them (default: --binary)")
    parser.add_argument("--kill-at", type=float, metavar="SECONDS", help="kill a node in the window")
    options = parser.parse_args()
    if options.kill_at is not None and options.server and not options.kill_command:
        parser.error("--kill-at with --server needs --kill-command")
    if options.referee and options.server:
        parser.error("with --server, that cluster gives the second opinions")
    options.referee = options.referee or options.binary
    return options


def main():
    options = parse_arguments()
    cases = draw_cases(options)
    with harness.cluster_from(options) as cluster:
        datasets = [(case, cluster.client().upload(case.csv())) for case in cases]
        analysts = [Analyst(cluster.client(), *datasets[rank % len(cases)], index, options) for index, rank in enumerate(POPULARITY)]
        window = run_load(cluster, analysts, options)
    wrong, gaps = check([job for analyst in analysts for job in analyst.jobs], options)
    figures = summarize(analysts, window) | {"seed": options.seed, "wrong": wrong, "gaps": gaps}
    harness.write_json(options.json, figures)
    for flaw in wrong:
        print(f"WRONG: {flaw}")
    show(figures, analysts, "fits" if options.fits else "evaluations")
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main())
