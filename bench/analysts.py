#!/usr/bin/env python3
"""Twelve analysts fit their models at once: how many correct evaluations an hour?

    bench/analysts.py --nodes 28 --sites 100000 --json new.json --against old.json      whole paths
    bench/analysts.py --server URLS --sites 800000 --warmup 75 --seconds 240            a window of a large cluster

Each analyst has a token and a dataset, and maximizes its likelihood by Nelder-Mead from a far start, one point at a time,
through the public API. Four have `cities`; two each have `medium`, `strong`, `sphere` and `rings`. Each starts another fit when
one ends. Without --seconds, the load lasts until all have ended their first. Exits with 1 if any answer is wrong.

One seed gives two programs the same points, so --against can hold each answer against the other's. `exact_rings.py` holds
those on the rings against exact ones.
"""

import argparse
import collections
import contextlib
import dataclasses
import gzip
import itertools
import json
import math
import random
import statistics
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import harness
import nelder_mead
import referee
from datasets import Data

# Dataset i has case CASE_ORDER[i]; analyst a works on dataset POPULARITY[a], which wraps round.
CASE_ORDER = ["cities", "medium", "strong", "sphere", "rings"]
POPULARITY = [0, 1, 2, 3, 4, 0, 0, 1, 2, 3, 4, 0]
# The box that an analyst would search, as factors of the true parameters, and how far (in logs) a first guess may be off.
LIMITS = {"variance": (0.01, 100), "range": (0.01, 100), "smoothness": (0.2, 6), "nugget": (0.002, 200)}
SCATTER = {"variance": 0.7, "range": 0.7, "smoothness": 0.3, "nugget": 0.7}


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
        return self.data.rows


@dataclasses.dataclass
class Outcome:
    dataset: Dataset
    parameters: dict
    submitted: float
    ended: float
    evaluation: dict
    fit: str
    is_traced: bool


class Search:
    """One simplex, and the values that have come back so far."""

    def __init__(self, truth, points, rng):
        start = [math.log(truth[name]) + rng.uniform(-off, off) for name, off in SCATTER.items()]
        self.steps = nelder_mead.search(start, budget=points)
        self.box = [(low * truth[name], high * truth[name]) for name, (low, high) in LIMITS.items()]
        self.known = {}
        self.batch = []

    def wanted(self):
        """The next point to evaluate, or None at the end."""
        while not (fresh := [point for point in self.batch if point not in self.known]):
            try:
                asked = self.steps.send([self.known[point] for point in self.batch] or None)
            except StopIteration:
                return None
            self.batch = [tuple(map(math.exp, point)) for point in asked]
            for point in self.batch:
                if not all(low <= x <= high for x, (low, high) in zip(point, self.box)):
                    self.known[point] = math.inf
        return fresh[0]


class Analyst:
    """Runs `batch` searches side by side in one fit, so that many evaluations are in flight."""

    def __init__(self, dataset, seed, options):
        self.client, self.dataset = dataset.cluster.client(), dataset
        self.batch, self.points, self.drain = options.batch, options.points, options.drain
        self.rng, self.is_traced = random.Random(seed), options.traces is not None
        self.traced_one_in = options.traced_one_in
        self.settings = {} if options.width is None else {"nodes": options.width}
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

        def submit(search, point):
            if point:
                submitted = time.monotonic()
                is_traced = self.is_traced and len(self.outcomes) % self.traced_one_in == self.traced_one_in - 1
                seq = self.client.submit(fit, dict(zip(LIMITS, point)), **self.settings, trace=is_traced)
                flying.append((search, point, seq, submitted, is_traced))

        for _ in range(self.batch):
            search = Search(self.dataset.data.parameters, self.points, self.rng)
            submit(search, search.wanted())
        while flying:
            search, point, seq, submitted, is_traced = flying.popleft()
            evaluation = self.client.outcome_or_cancel(fit, seq, lambda: stop.is_set() and time.monotonic() - submitted > self.drain)
            parameters = dict(zip(LIMITS, point))
            ended = time.monotonic()
            self.outcomes.append(Outcome(self.dataset, parameters, submitted, ended, evaluation, fit, is_traced))
            if stop.is_set():
                continue
            if evaluation["state"] == "failed" and evaluation["error"]["retryable"]:
                submit(search, point)
                continue
            search.known[point] = -evaluation["loglik"] if is_saved(evaluation) else math.inf
            submit(search, search.wanted())


def is_saved(evaluation):
    return evaluation["state"] == "saved"


@dataclasses.dataclass
class Window:
    opened: float
    closed: float
    before: dict
    after: dict
    parcels: int | None

    @property
    def seconds(self):
        return self.closed - self.opened

    def counts(self, outcome):
        return self.opened <= outcome.ended <= self.closed and is_saved(outcome.evaluation)

    def idle_fraction(self):
        """Of the nodes that lived through the whole window."""
        return harness.Usage(self.before, self.after, self.seconds).idle_fraction()


def run_load(cluster, analysts, options):
    stop = threading.Event()
    with ThreadPoolExecutor(len(analysts)) as pool:
        working = [pool.submit(analyst.work, stop) for analyst in analysts]
        try:
            time.sleep(options.warmup)
            posted, before, opened = cluster.parcels(), cluster.workers(), time.monotonic()
            if options.kill_at is not None:
                time.sleep(options.kill_at)
                victim = random.Random(options.seed).choice(cluster.urls)
                print(f"killing {victim}", file=sys.stderr)
                cluster.kill(victim)
            if options.seconds is not None:
                time.sleep(max(0, opened + options.seconds - time.monotonic()))
            while options.seconds is None and not all(it.fit_seconds or future.done() for it, future in zip(analysts, working)):
                time.sleep(0.05)
            after, closed = cluster.workers(), time.monotonic()
            parcels = [count - posted[url] for url, count in cluster.parcels().items() if url in posted]
        finally:
            stop.set()
        for future in working:
            future.result()
    return Window(opened, closed, before, after, sum(parcels) if parcels else None)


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


def compare_with_other_run(answers, path):
    """Fills in the `gap` of each answer whose point the run in this file of figures has too."""

    def point(answer):
        return json.dumps([answer["data"], answer["parameters"]], sort_keys=True)

    others = {point(answer): answer for answer in json.loads(path.read_text())["answers"]}
    for answer in answers:
        if other := others.get(point(answer)):
            answer["gap"] = harness.gap(answer, other, one_is_turned=False)


def keep_traces(analysts, window, folder):
    """Those of the evaluations that count, as far as their nodes still have them."""
    folder.mkdir(parents=True, exist_ok=True)
    for index, analyst in enumerate(analysts):
        for nth, outcome in enumerate(analyst.outcomes):
            if outcome.is_traced and window.counts(outcome):
                with contextlib.suppress(harness.Refused):
                    trace = analyst.client.call("GET", f"/v1/fits/{outcome.fit}/evaluations/{outcome.evaluation['seq']}/trace", parse=bytes)
                    (folder / f"{outcome.dataset.case}-{index}-{nth}.json.gz").write_bytes(gzip.compress(trace, 5))


def summarize(analysts, window):
    # Evaluations still out when the window closes count as waits, so a stall cannot hide.
    waited = [o for analyst in analysts for o in analyst.outcomes if o.ended >= window.opened]
    if not (counted := [o for o in waited if window.counts(o)]):
        sys.exit("no evaluation was saved within the window; raise --seconds")
    reports = [o.evaluation["report"] for o in counted]
    cases = dict.fromkeys(o.dataset.case for o in counted)
    return summarize_some(waited, window) | {
        "seconds": window.seconds,
        "unix_times": [time.time() - time.monotonic() + it for it in (window.opened, window.closed)],
        "nodes": len(window.before),
        "cases": {case: summarize_some([o for o in waited if o.dataset.case == case], window) for case in cases},
        "per_analyst": [sum(map(window.counts, analyst.outcomes)) for analyst in analysts],
        "finished_fit_seconds": sorted(s for analyst in analysts for s in analyst.fit_seconds),
        "first_paths": [first_path(analyst) for analyst in analysts if analyst.outcomes],
        "parcels": window.parcels and window.parcels / len(counted),
        "refusals": dict(collections.Counter(harness.ending(o.evaluation) for o in waited if not is_saved(o.evaluation))),
        "resent": [resend for analyst in analysts for resend in analyst.client.resends],
        "second_attempt_share": statistics.fmean(report["attempts"] > 1 for report in reports),
        "retries": harness.retries(o.evaluation for o in waited),
        "survived_a_loss": sum(o.evaluation["report"]["nodes_lost"] > 0 for o in waited if is_saved(o.evaluation)),
        "idle_fraction": window.idle_fraction(),
        "peak_rss_bytes": max(report["peak_rss_bytes"] for report in reports),
        "peak_receive_bytes": max(report["peak_receive_bytes"] for report in reports),
        "reports": [[o.evaluation.get("report") for o in analyst.outcomes] for analyst in analysts],
        "waits": [(o.dataset.case, o.ended - window.opened, o.ended - o.submitted) for o in waited],
    }


def first_path(analyst):
    """The points of its first fit, which are the same for any two programs. The path is whole unless --seconds cut it short."""
    path = [o for o in analyst.outcomes if o.fit == analyst.outcomes[0].fit]
    reports = [o.evaluation["report"] for o in path if is_saved(o.evaluation)]
    return {
        "case": analyst.dataset.case,
        "points": len(path),
        "seconds": path[-1].ended - path[0].submitted,
        "first_wait": path[0].ended - path[0].submitted,
        "tasks": sum(report["core_seconds"]["tasks"] for report in reports),
    }


def summarize_some(waited, window):
    """The waits, and the means over those evaluations that count."""
    waits, counted = sorted(o.ended - o.submitted for o in waited), [o for o in waited if window.counts(o)]
    threads = statistics.fmean(node["threads"] for node in window.before.values())

    def mean(of):
        return statistics.fmean(of(o.evaluation["report"], o.ended - o.submitted) for o in counted)

    tasks, traffic = (mean(lambda report, _: report["core_seconds"][kind]) for kind in ("tasks", "traffic"))
    held, waiting = (threads * mean(of) for of in (lambda it, _: it["nodes"] * it["seconds"], lambda it, wait: it["nodes"] * wait))
    return {
        "evaluations": len(counted),
        "evaluations_per_hour": 3600 * len(counted) / window.seconds,
        "mean_seconds": statistics.fmean(waits),
        "median_seconds": statistics.median(waits),
        "p99_seconds": waits[math.ceil(0.99 * len(waits)) - 1],
        "slowest_seconds": waits[-1],
        "gap_seconds": mean(lambda report, wait: wait - report["seconds"]),
        "median_gang": statistics.median(o.evaluation["report"]["nodes"] for o in counted),
        "bytes_moved": {kind: mean(lambda report, _: report["bytes_moved"][kind]) for kind in ("f64", "f32", "f16", "other")},
        "core_seconds": {"tasks": tasks, "traffic": traffic, "rest": held - tasks - traffic, "gap": waiting - held},
    }


def show(f):
    print(f"seed {f['seed']}, {f['nodes']} nodes, {f['evaluations']} evaluations in {f['seconds']:.0f} s")
    print(f"{'':7}{'':>8}{'wait, s':>21}{'':>14}{'core-seconds of the mean evaluation':>40}")
    print(f"{'':7}{'an hour':>8}{'mean':>7}{'median':>7}{'p99':>7}{'nodes':>7}{'MB':>7}", *(f"{kind:>9}" for kind in f["core_seconds"]))
    for case, it in [*f["cases"].items(), ("all", f)]:
        waits = "".join(f"{it[f'{kind}_seconds']:7.2f}" for kind in ("mean", "median", "p99"))
        moved, split = sum(it["bytes_moved"].values()) / 1e6, (f"{seconds:9.2f}" for seconds in it["core_seconds"].values())
        print(f"{case:7}{it['evaluations_per_hour']:8.0f}{waits}{it['median_gang']:7g}{moved:7.0f}", *split)
    print(f"{'first path':10}{'points':>7}{'seconds':>9}{'its first point':>17}{'core-seconds of tasks':>23}")
    for it in f["first_paths"]:
        print(f"{it['case']:10}{it['points']:7}{it['seconds']:9.1f}{it['first_wait']:17.1f}{it['tasks']:23.0f}")
    gaps = f["gaps_to_double"]
    worst = f"worst gap {max(gaps):.1e}" if gaps else "none compared"
    rows = {
        "wrong answers": f"{len(f['wrong'])} ({len(gaps)} held against all double, {worst})",
        "refusals": f"{f['refusals'] or 0}; {len(f['resent'])} requests sent again",
        "second attempts": f"{f['second_attempt_share']:.1%}, for {f['retries'] or 'nothing'}; {f['survived_a_loss']} survived a loss",
        "parcels": "not counted" if f["parcels"] is None else f"{f['parcels']:.0f} an evaluation",
        "tasks": f"{f['core_seconds']['tasks'] / sum(f['core_seconds'].values()):.0%} of the gangs' core time; {f['idle_fraction']:.0%} of the cluster is idle",
        "first paths": f"{sum(3600 * it['points'] / it['seconds'] for it in f['first_paths']):.0f} evaluations/hour, each analyst at the pace of its own",
        "between points": f"{f['gap_seconds']:.3f} s of a wait are outside its run",
        "peak memory": f"{f['peak_rss_bytes'] / 1e6:.0f} MB on one node",
        "throughput": f"{f['evaluations_per_hour']:.0f} evaluations/hour",
    }
    for name, text in rows.items():
        print(f"{name:17}{text}")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    referee.add_arguments(parser, opinions=0)
    parser.add_argument("--sites", default="50000", help="the size of every dataset, or of each case in turn")
    parser.add_argument("--cases", default=",".join(CASE_ORDER), help="of `datasets.py`")
    parser.add_argument("--points", type=int, default=150, help="the most on one path")
    parser.add_argument("--analysts", type=int, default=12)
    parser.add_argument("--batch", type=int, default=1, help="searches side by side in each fit")
    parser.add_argument("--seconds", type=float, help="length of the timed window")
    parser.add_argument("--warmup", type=float, default=0, help="seconds of load before it")
    parser.add_argument("--drain", type=float, default=math.inf, metavar="SECONDS", help="after it, cancel an evaluation that has taken so long")
    parser.add_argument("--own-tokens", action=argparse.BooleanOptionalAction, default=True, help="and a mirror image of the dataset, so that analysts share only the nodes")
    parser.add_argument("--width", type=int, metavar="NODES", help="of every gang (default: the cluster's choice)")
    parser.add_argument("--traces", type=Path, metavar="FOLDER", help="keeps some evaluations' traces, for phases.py")
    parser.add_argument("--traced-one-in", type=int, default=7, metavar="POINTS", help="a trace costs its gang a little, and a node keeps only its last sixteen")
    parser.add_argument("--against", type=Path, metavar="FILE", help="the --json of another program, with the same seed")
    parser.add_argument("--verify", type=int, default=0, help="answers to hold against all double")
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
    with ProcessPoolExecutor(harness.cores()) as pool:
        list(pool.map(Data.path, set(chosen), [options] * len(data)))
        paths = dict(zip(distinct, pool.map(Data.mirrored, *zip(*distinct), [options] * len(distinct))))

    def send(key):
        owner = cluster.for_new_analyst() if options.own_tokens else cluster
        return Dataset(owner.client().upload(paths[key].read_bytes()), key[0], owner)

    with ThreadPoolExecutor(len(distinct)) as pool:
        return list(map(dict(zip(distinct, pool.map(send, distinct))).get, uploads))


def main():
    options = parse_arguments()
    sizes = itertools.cycle(map(int, options.sites.split(",")))
    data = [Data(case, sites, options.seed) for case, sites in zip(options.cases.split(","), sizes)]
    with harness.cluster_from(options) as cluster:
        datasets = upload(cluster, data, options)
        analysts = [Analyst(dataset, f"{options.seed}/{index}", options) for index, dataset in enumerate(datasets)]
        window = run_load(cluster, analysts, options)
        if options.traces:
            keep_traces(analysts, window, options.traces)
        saved = [o for analyst in analysts for o in analyst.outcomes if is_saved(o.evaluation)]
        gaps = compare_with_double(saved, options)
        wrong = [f for o in saved for f in harness.flaws(o.evaluation, o.parameters, o.dataset.sites)]
        wrong += [f"{gap:.1e} from all double" for gap in gaps if not gap <= harness.TOLERANCE]
        answers = [referee.answer(o.dataset.data, o.parameters, o.evaluation) for o in saved]
        if options.against:
            compare_with_other_run(answers, options.against)
        figures = summarize(analysts, window) | {"seed": options.seed, "gaps_to_double": gaps, "wrong": wrong, "answers": answers}
        show(figures)
        return referee.conclude(cluster, figures, options)


if __name__ == "__main__":
    sys.exit(main())
