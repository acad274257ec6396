#!/usr/bin/env python3
"""Twelve analysts fit their models at once: how many correct evaluations an hour?

Each analyst maximizes a likelihood by Nelder-Mead in log parameters, through the public
API, and starts another fit when one ends. Exits with 1 if any answer is wrong.

With --own-tokens each has a token and uploads a mirror image of their dataset, so they share nothing but the nodes.
"""

import argparse
import collections
import dataclasses
import math
import random
import statistics
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import harness
import nelder_mead
import referee
from datasets import Data

# Dataset i has case CASE_ORDER[i]; analyst a works on dataset POPULARITY[a]; both wrap round.
CASE_ORDER = ["medium", "cities", "strong"]
POPULARITY = [0, 1, 2, 3, 1, 0, 1, 2, 1, 0, 1, 2]
# The box that an analyst would search, and how far (in logs) a first guess may be off.
LIMITS = {
    "variance": (0.01, 100),
    "range": (0.001, 10),
    "smoothness": (0.1, 3),
    "nugget": (1e-4, 10),
}
SCATTER = {"variance": 0.7, "range": 0.7, "smoothness": 0.3, "nugget": 0.7}
WEIGHT_SITES = 20_000
EVALUATIONS_A_FIT = 150


@dataclasses.dataclass(frozen=True)
class Dataset:
    id: str
    data: Data
    cluster: harness.Cluster

    @property
    def case(self):
        return self.data.case

    @property
    def sites(self):
        return self.data.sites


@dataclasses.dataclass
class Outcome:
    dataset: Dataset
    parameters: dict
    submitted: float
    ended: float
    evaluation: dict


class Search:
    """One simplex, and the values of its current batch that have come back so far."""

    def __init__(self, case, rng):
        truth = harness.CASES[case]
        start = [math.log(truth[name]) + rng.uniform(-off, off) for name, off in SCATTER.items()]
        self.steps = nelder_mead.search(start, budget=EVALUATIONS_A_FIT)
        self.known = {}
        self.batch = []

    def wanted(self):
        """The next points to evaluate: none while some are out, and None at the end."""
        while all(point in self.known for point in self.batch):
            try:
                asked = self.steps.send([self.known[point] for point in self.batch] or None)
            except StopIteration:
                return None
            self.batch = [tuple(map(math.exp, point)) for point in asked]
            for point in self.batch:
                if not all(low <= x <= high for x, (low, high) in zip(point, LIMITS.values())):
                    self.known[point] = math.inf
            if fresh := [point for point in self.batch if point not in self.known]:
                return fresh
        return []


class Analyst:
    """Runs `batch` searches side by side in one fit, so that many evaluations are in flight."""

    def __init__(self, dataset, batch, seed, drain):
        self.client, self.dataset, self.batch, self.drain = dataset.cluster.client(), dataset, batch, drain
        self.rng = random.Random(seed)
        self.outcomes, self.fit_seconds = [], []

    def work(self, stop):
        while not stop.is_set():
            began = time.monotonic()
            self.fit(stop)
            if not stop.is_set():
                self.fit_seconds.append(time.monotonic() - began)

    def fit(self, stop):
        fit = self.client.open_fit(self.dataset.id)
        flying = collections.deque()

        def submit(search, points):
            for point in points:
                submitted = time.monotonic()
                seq = self.client.submit(fit, dict(zip(LIMITS, point)))
                flying.append((search, point, seq, submitted))

        for _ in range(self.batch):
            search = Search(self.dataset.case, self.rng)
            submit(search, search.wanted())
        while flying:
            search, point, seq, submitted = flying.popleft()
            evaluation = self.client.outcome_or_cancel(fit, seq, lambda: stop.is_set() and time.monotonic() - submitted > self.drain)
            parameters = dict(zip(LIMITS, point))
            ended = time.monotonic()
            self.outcomes.append(Outcome(self.dataset, parameters, submitted, ended, evaluation))
            if stop.is_set():
                continue
            if evaluation["state"] == "failed" and evaluation["error"]["retryable"]:
                submit(search, [point])
                continue
            search.known[point] = -evaluation["loglik"] if is_saved(evaluation) else math.inf
            submit(search, search.wanted() or [])


def is_saved(evaluation):
    return evaluation["state"] == "saved"


@dataclasses.dataclass
class Window:
    opened: float
    closed: float
    before: dict
    after: dict

    @property
    def seconds(self):
        return self.closed - self.opened

    def holds(self, outcome):
        return self.opened <= outcome.ended <= self.closed

    def idle_fraction(self):
        """Of the nodes that lived through the whole window."""
        return harness.Usage(self.before, self.after, self.seconds).idle_fraction()


def run_load(cluster, analysts, options):
    stop = threading.Event()
    with ThreadPoolExecutor(len(analysts)) as pool:
        working = [pool.submit(analyst.work, stop) for analyst in analysts]
        try:
            time.sleep(options.warmup)
            before, opened = cluster.workers(), time.monotonic()
            if options.kill_at is not None:
                time.sleep(options.kill_at)
                victim = random.Random(options.seed).choice(cluster.urls)
                print(f"killing {victim}", file=sys.stderr)
                cluster.kill(victim)
            time.sleep(max(0, opened + options.seconds - time.monotonic()))
            after, closed = cluster.workers(), time.monotonic()
        finally:
            stop.set()
        for future in working:
            future.result()
    return Window(opened, closed, before, after)


def compare_with_double(saved, options):
    """Relative gaps between some answers, from each dataset in turn, and all double."""
    rng = random.Random(options.seed)
    groups = collections.defaultdict(list)
    for outcome in rng.sample(saved, len(saved)):
        groups[outcome.dataset.data].append(outcome)
    turns = [(turn, o.dataset.sites, o) for group in groups.values() for turn, o in enumerate(group)]
    gaps = []
    for _, sites, outcome in sorted(turns, key=lambda entry: entry[:2])[: options.verify]:
        client = outcome.dataset.cluster.client()
        fit = client.open_fit(outcome.dataset.id)
        double = client.evaluate(fit, outcome.parameters, precision="double")
        if is_saved(double):
            gaps.append(abs(outcome.evaluation["loglik"] / double["loglik"] - 1))
        else:
            print(f"no reference at {sites} sites: {double['error']['message']}", file=sys.stderr)
    return gaps


def summarize(analysts, datasets, window):
    # Evaluations still out when the window closes count as waits, so a stall cannot hide.
    waited = [o for analyst in analysts for o in analyst.outcomes if o.ended >= window.opened]
    waits = [o.ended - o.submitted for o in waited]
    counted = [o for o in waited if window.holds(o) and is_saved(o.evaluation)]
    if not counted:
        sys.exit("no evaluation was saved within the window; raise --seconds")
    reports = [o.evaluation["report"] for o in counted]
    hours = window.seconds / 3600
    each = [sum(window.holds(o) and is_saved(o.evaluation) for o in a.outcomes) for a in analysts]
    moved = collections.Counter()
    for report in reports:
        moved.update(report["bytes_moved"])
    failed = [harness.ending(o.evaluation) for o in waited if not is_saved(o.evaluation)]
    return {
        "seconds": window.seconds,
        "nodes": len(window.before),
        "evaluations": len(counted),
        "evaluations_per_hour": len(counted) / hours,
        "weighted_per_hour": sum((o.dataset.sites / WEIGHT_SITES) ** 2 for o in counted) / hours,
        "median_seconds": statistics.median(waits),
        "slowest_seconds": max(waits),
        "per_analyst": each,
        "slowest_fit_seconds": EVALUATIONS_A_FIT * window.seconds / min(each) if min(each) else None,
        "finished_fit_seconds": sorted(s for analyst in analysts for s in analyst.fit_seconds),
        "datasets": [summarize_dataset(dataset, counted) for dataset in datasets],
        "refusals": dict(collections.Counter(failed)),
        "requests_resent": sum(len(analyst.client.resends) for analyst in analysts),
        "resent": [resend for analyst in analysts for resend in analyst.client.resends],
        "second_attempt_share": statistics.fmean(report["attempts"] > 1 for report in reports),
        "retries": harness.retries(o.evaluation for o in waited),
        "survived_a_loss": sum(
            o.evaluation["report"]["nodes_lost"] > 0 for o in waited if is_saved(o.evaluation)
        ),
        "bytes_moved": dict(moved),
        "idle_fraction": window.idle_fraction(),
        "peak_rss_bytes": max(report["peak_rss_bytes"] for report in reports),
        "peak_receive_bytes": max(report["peak_receive_bytes"] for report in reports),
    }


def summarize_dataset(dataset, counted):
    own = [o for o in counted if o.dataset.data == dataset]
    return {
        "case": dataset.case,
        "sites": dataset.sites,
        "evaluations": len(own),
        "median_seconds": statistics.median([o.ended - o.submitted for o in own] or [0]),
        "median_gang": statistics.median([o.evaluation["report"]["nodes"] for o in own] or [0]),
    }


def show(f):
    print(f"seed {f['seed']}, {f['nodes']} nodes, {f['evaluations']} evaluations in {f['seconds']:.0f} s")
    for d in f["datasets"]:
        print(
            f"  {d['case']:7}{d['sites']:7} sites: {d['evaluations']:5} evaluations,"
            f" median {d['median_seconds']:.2f} s on {d['median_gang']:g} nodes"
        )
    gaps, fit = f["gaps_to_double"], f["slowest_fit_seconds"]
    worst = f"worst gap {max(gaps):.1e}" if gaps else "none compared"
    rows = {
        "wrong answers": f"{len(f['wrong'])} ({len(gaps)} held against all double, {worst})",
        "refusals": f"{f['refusals'] or 0}; {f['requests_resent']} requests sent again",
        "second attempts": f"{f['second_attempt_share']:.1%}, for {f['retries'] or 'nothing'}; {f['survived_a_loss']} survived a loss",
        "bytes moved": f"{sum(f['bytes_moved'].values()) / 1e9:.2f} GB",
        "idle time": f"{f['idle_fraction']:.1%}",
        "peak memory": f"{f['peak_rss_bytes'] / 1e6:.0f} MB on one node",
        "submission to saved": f"median {f['median_seconds']:.2f} s, slowest {f['slowest_seconds']:.2f} s",
        "slowest fit": f"{fit:.0f} s for {EVALUATIONS_A_FIT} evaluations at its pace" if fit else "starved",
        "weighted by n^2": f"{f['weighted_per_hour']:.0f} of {WEIGHT_SITES} sites an hour",
        "throughput": f"{f['evaluations_per_hour']:.0f} evaluations/hour",
    }
    for name, text in rows.items():
        print(f"{name:21}{text}")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    referee.add_arguments(parser, opinions=0)
    parser.add_argument("--sites", default="8000,16000,24000,40000", help="sizes of the datasets")
    parser.add_argument("--analysts", type=int, default=12)
    parser.add_argument("--batch", type=int, default=1, help="searches side by side in each fit")
    parser.add_argument("--seconds", type=float, default=60, help="length of the timed window")
    parser.add_argument("--warmup", type=float, default=15, help="seconds of load before it")
    parser.add_argument("--drain", type=float, default=math.inf, metavar="SECONDS", help="after it, cancel an evaluation that has taken so long")
    parser.add_argument("--own-tokens", action="store_true")
    parser.add_argument("--verify", type=int, default=3, help="answers to hold against all double")
    parser.add_argument("--kill-at", type=float, metavar="SECONDS", help="kill a node in the window")
    options = parser.parse_args()
    if options.kill_at is not None and options.server and not options.kill_command:
        parser.error("--kill-at with --server needs --kill-command")
    return options


def upload(cluster, data, options):
    """The dataset of each analyst."""
    chosen = [data[POPULARITY[index % len(POPULARITY)] % len(data)] for index in range(options.analysts)]
    uploads = [(each, chosen[:index].count(each) % 8 * options.own_tokens) for index, each in enumerate(chosen)]
    distinct = list(dict.fromkeys(uploads))
    for each in data:
        each.path(options)
    with ProcessPoolExecutor(harness.cores()) as pool:
        paths = dict(zip(distinct, pool.map(Data.mirrored, *zip(*distinct), [options] * len(distinct))))

    def send(key):
        owner = cluster.for_new_analyst() if options.own_tokens else cluster
        return Dataset(owner.client().upload(paths[key].read_bytes()), key[0], owner)

    with ThreadPoolExecutor(len(distinct)) as pool:
        return list(map(dict(zip(distinct, pool.map(send, distinct))).get, uploads))


def main():
    options = parse_arguments()
    sizes = map(int, options.sites.split(","))
    data = [Data(CASE_ORDER[index % len(CASE_ORDER)], sites, options.seed + index // len(CASE_ORDER)) for index, sites in enumerate(sizes)]
    with harness.cluster_from(options) as cluster:
        datasets = upload(cluster, data, options)
        analysts = [Analyst(dataset, options.batch, f"{options.seed}/{index}", options.drain) for index, dataset in enumerate(datasets)]
        window = run_load(cluster, analysts, options)
        saved = [o for analyst in analysts for o in analyst.outcomes if is_saved(o.evaluation)]
        gaps = compare_with_double(saved, options)
        wrong = [f for o in saved for f in harness.flaws(o.evaluation, o.parameters, o.dataset.sites)]
        wrong += [f"{gap:.1e} from all double" for gap in gaps if not gap <= harness.TOLERANCE]
        answers = [referee.answer(o.dataset.data, o.parameters, o.evaluation) for o in saved]
        figures = summarize(analysts, data, window) | {"seed": options.seed, "gaps_to_double": gaps, "wrong": wrong, "answers": answers}
        show(figures)
        return referee.conclude(cluster, figures, options)


if __name__ == "__main__":
    sys.exit(main())
