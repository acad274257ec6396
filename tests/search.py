#!/usr/bin/env python3
"""Searches for an answer that is further from the exact value than its own bound. Exits with 1 if it finds one.

    CHOLLA_BIN=target/release/cholla python tests/search.py --minutes 60 --keep FOLDER

The search is evolutionary. A problem is described by its genes, and scores its largest error divided by that error's bound.
The best few of each niche (a layout, a method, a question, and a large or small bound) are bred further, so that one
promising kind of problem cannot crowd out the others. It starts from random problems, and a seed fixes its course for a given program.

Problems on rings may be of any size. This aims at what only large datasets reach, such as the far field and the upper levels:

    python tests/search.py --ring-sites 40000 --only '{"layout": "rings", "method": "multiscale"}'

A problem that gives way to the whole factor is followed to its answer, up to `--whole-rows`. A larger one is cancelled, and
tried again at that size. If an ordinary problem gives way there, the search fails.
"""

import argparse
import dataclasses
import itertools
import json
import os
import secrets
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import exact
import numpy as np
from cluster import BINARY, Cluster
from exact.fourier import Factor, Rings, RingSolution

TOLERANCE = 1e-8
GENERATION = 96
KEPT_IN_A_NICHE = 3
NEW_SITES = 12
# With more rows than this, the dense solution would take up the search's time.
LARGE = 10_000
# A log-likelihood is near zero if it is under this much for each row.
NEAR_ZERO = 0.02
# A request's options for each way of answering.
METHODS = {"multiscale": {"method": "multiscale"}, "cholesky": {"method": "cholesky"}, "double": {"precision": "double"}}
FLAT = ("plane", "solid", "layer")
CHOICES = {
    "layout": ["stations", "blobs", "lattice", "line", "uniform", "rings"],
    "method": list(METHODS),
    "question": ["loglik", "mean", "reml", "kriging", "universal kriging"],
    "space": ["plane", "plane", "solid", "layer", "sphere", "pole"],
    "pattern": ["by group", "alternating", "halves", "stripes", "one group", "constant", "spike"],
    "jittered": [False, True],
    "regular": [False, True],  # stations and blobs in a row, with equal numbers of rows
    "shuffled": [False, True],
    "with_background": [False, False, True],
    "with_nugget": [True] * 7 + [False],
    "near_zero": [False] * 7 + [True],
    "round_smoothness": [None, None, None, 0.5, 1.0, 1.5, 2.5],
    "tile": [None, None, 32, 100],
    "nodes": [1, 1, 2, 3],
    "drawn": [False, True],  # on rings, a draw from the model is added to the values
    "repeats": [1, 1, 1, 2, 5],  # of each ring
    "known_noise": [None] * 6 + ["spread", "by group", "few precise", "few exact", "few flagged", "mostly flagged"],
    "wild": [False, True],  # whether the values are as noisy as the known noise says
    "product": [None, "far_field"],
}
# These are drawn and mutated on a logarithmic scale. Lengths are relative to the layout's size, and values to the nugget's root.
RANGES = {
    "rows": (1e-2, 1),  # of the most allowed
    "groups": (2, 300),
    "jitter": (1e-15, 1e-3),
    "blob": (1e-9, 1e-1),
    "size": (1e-4, 1e4),
    "offset": (1e-3, 1e6),
    "background": (0.2, 0.98),
    "variance": (1e-2, 1e2),
    "range": (1e-3, 1e10),
    "smoothness": (0.1, 10),
    "nugget": (1e-11, 10),
    "patterned": (1e-2, 1e6),
    "noise": (1e-4, 1e2),
    "wave": (1e-4, 1e6),
    "level": (1e-4, 1e8),
    "contrast": (1.5, 1e16),  # between known noises
    "thickness": (1e-4, 1e-1),  # of a layer
    "target": (1e-2, 1e3),  # the log-likelihood, if near zero
}


@dataclasses.dataclass(frozen=True)
class Limits:
    """The exact value takes a time that is cubic in the distinct sites, but only linear in the rows."""

    sites: int = 1200
    rows: int = 4000
    ring_sites: int = 3000
    whole_rows: int = LARGE


def random_genes(rng):
    genes = {name: options[rng.integers(len(options))] for name, options in CHOICES.items()}
    genes |= {name: float(np.exp(rng.uniform(*np.log(limits)))) for name, limits in RANGES.items()}
    return genes | {"seed": int(rng.integers(2**32))}


def mutated(parent, mate, rng):
    """Even a tiny step draws new rounding errors, and a large one explores."""
    child, fresh, step = dict(parent), random_genes(rng), rng.choice([0.002, 0.02, 0.1])
    for name in parent:
        luck = rng.random()
        if luck < 0.05:
            child[name] = (fresh if luck < 0.03 else mate)[name]
        elif name in RANGES and luck < 0.5:
            low, high = RANGES[name]
            child[name] = float(np.clip(parent[name] * (high / low) ** (step * rng.standard_normal()), low, high))
    return child


def lay_out(genes, limits, rng):
    """Sites in about the unit cube, and the group of each: its station, blob or column of the lattice."""
    layout, dimensions = genes["layout"], 3 if genes["space"] in ("solid", "layer") else 2
    n = max(8, int(genes["rows"] * (limits.rows if layout == "stations" and not genes["jittered"] else limits.sites)))
    groups = min(round(genes["groups"]), n // 2)
    group = np.arange(n) * groups // n
    if layout == "uniform":
        points = rng.random((n, dimensions))
        group = (points[:, 0] * groups).astype(int)
    elif layout == "line":
        points = np.arange(n)[:, None] * np.eye(dimensions)[0] / 2 ** np.ceil(np.log2(n))
    elif layout == "lattice":
        side = int(np.ceil(n ** (1 / dimensions)))
        indices = np.column_stack(np.unravel_index(np.arange(n), [side] * dimensions))
        points, group = indices / 2 ** np.ceil(np.log2(side)), indices[:, 0]
    else:
        centres = np.linspace(0, 1, groups)[:, None] * np.eye(dimensions)[0]
        if not genes["regular"]:
            centres, group = rng.random((groups, dimensions)), np.sort(rng.integers(groups, size=n))
        points = centres[group] + (layout == "blobs") * genes["blob"] * rng.standard_normal((n, dimensions))
    return points + genes["jittered"] * genes["jitter"] * rng.standard_normal(points.shape), group


def pattern(genes, group, rng):
    rows = np.arange(len(group))
    return {
        "by group": rng.standard_normal(group.max() + 1)[group],
        "alternating": (-1.0) ** group,
        "halves": np.where(group > group.max() / 2, 1.0, -1.0),
        "stripes": (-1.0) ** rows,
        "one group": 1.0 * (group == group[0]),
        "constant": np.ones(len(rows)),
        "spike": 1.0 * (rows == 0),
    }[genes["pattern"]]


def known_noise(genes, group, rng):
    """For each row, as a multiple of the nugget."""
    contrast, few = genes["contrast"], rng.random(len(group)) < 0.03
    return {
        None: np.zeros(len(group)),
        "spread": contrast ** rng.random(len(group)),
        "by group": contrast ** rng.random(group.max() + 1)[group],
        "few precise": np.where(few, 1, contrast),
        "few exact": np.where(few, 0, np.sqrt(contrast)),
        "few flagged": np.where(few, contrast**2, 1),
        "mostly flagged": np.where(rng.random(len(group)) < 0.7, contrast**2, 1),
    }[genes["known_noise"]]


def place(genes, points):
    """The coordinates' names, the coordinates, and the length that one unit of `points` has become."""
    if genes["space"] in FLAT:
        offset = genes["offset"] if genes["offset"] > 1 else 0
        points = points * [1, 1, genes["thickness"]] if genes["space"] == "layer" else points
        return ["x", "y", "z"][: points.shape[1]], (points + offset) * genes["size"], genes["size"]
    degrees = min(genes["size"], 90)
    lon = points[:, 0] * (360 if genes["space"] == "pole" else degrees) + 180 - degrees / 3
    lat = (90 if genes["space"] == "pole" else 40) - abs(points[:, 1]) * degrees
    return ["lon", "lat"], np.column_stack([lon % 360 - 180, np.maximum(lat, -90)]), 111 * degrees


def lay_out_rings(genes, limits, rng):
    """The rings, and their extent. Only on the sphere are the sites exactly where the reference has them, so kriging is always there."""
    n, repeats = limits.ring_sites * genes["rows"] ** 0.3, genes["repeats"]
    distinct = max(1, round(min(genes["groups"], np.sqrt(n)) / repeats))
    counts = np.outer([1, 3, 5, 9, 15, 45], 2 ** np.arange(1, 20)).ravel()
    count = counts[counts * distinct * repeats <= n].max()
    unit = np.repeat((np.arange(distinct) + 1) / distinct if genes["regular"] else 1 - rng.random(distinct), repeats)
    if genes["space"] in FLAT and "kriging" not in genes["question"]:
        thickness = {"solid": genes["blob"], "layer": genes["thickness"]}.get(genes["space"])
        heights = thickness and genes["size"] * thickness * rng.random(len(unit))
        return Rings.concentric(genes["size"] * unit, count, heights), genes["size"]
    unit *= 1 - genes["jittered"] * genes["jitter"] * rng.random(len(unit))
    if genes["space"] == "sphere":
        return Rings.grid(70 - min(genes["size"], 150) * unit, count), 12_742
    degrees = min(genes["size"], 179)
    return Rings.grid(90 - degrees * unit, count), 111 * degrees


def signal_at(genes, points, group, rng):
    return genes["patterned"] * pattern(genes, group, rng) + genes["wave"] * np.sin(3 * points.sum(axis=1))


def near(points, reach, rng):
    """New sites, from all but on an old one to `reach` away."""
    steps = reach * np.geomspace(1e-18, 1, NEW_SITES)[:, None] * rng.standard_normal((NEW_SITES, points.shape[1]))
    return points[rng.integers(len(points), size=NEW_SITES)] + steps


class Problem:
    """A dataset and a request, with the exact answer. The new sites follow the old ones in `coordinates`."""

    def __init__(self, genes, limits):
        rng, question, self.rings = np.random.default_rng(genes["seed"]), genes["question"], None
        points, signal, size = (self.on_rings if genes["layout"] == "rings" else self.scattered)(genes, limits, rng)
        n = len(signal)
        self.noise = self.multiples * genes["nugget"] * genes["variance"]
        signal += genes["noise"] * np.sqrt(1 + genes["wild"] * self.multiples) * rng.standard_normal(n)
        signal += (question not in ("loglik", "kriging")) * genes["level"]
        self.order = rng.permutation(n) if genes["shuffled"] else np.arange(n)
        self.covariate = np.sign(points[:, 0] - np.median(points[:, 0])) + genes["blob"] * rng.standard_normal(len(points)) + genes["offset"]
        self.parameters = {
            "variance": genes["variance"],
            "range": genes["range"] * size,
            "smoothness": genes["round_smoothness"] or genes["smoothness"],
            "nugget": genes["with_nugget"] * genes["nugget"] * genes["variance"],
        }
        self.values = signal * np.sqrt(genes["nugget"] * genes["variance"])
        if self.rings and genes["drawn"]:
            self.values += np.nan_to_num(self.ring_factor().draw(rng))
        self.options = METHODS[genes["method"]] | {"tile": genes["tile"], "nodes": genes["nodes"]}
        if genes["known_noise"]:
            self.options["noise"] = "noise"
        if genes["method"] == "multiscale":
            self.options["product"] = genes["product"]
        if question not in ("loglik", "kriging"):
            self.options["mean"] = {"covariates": ["covariate"] if genes["seed"] % 2 else [], "reml": question == "reml"}
        if "kriging" in question:
            columns = np.column_stack([self.coordinates, self.covariate])[n:]
            self.options["predict"] = dict(zip([*self.axes, "covariate"], columns.T.tolist()))
        self.exact = self.solve()
        if genes["near_zero"] and abs(shift := float(self.exact.loglik - genes["target"]) / n) < 30:
            self.values *= np.exp(shift)
            self.noise *= np.exp(2 * shift)
            for name in "variance", "nugget":
                self.parameters[name] *= float(np.exp(2 * shift))
            self.exact = self.solve()

    def scattered(self, genes, limits, rng):
        """Places the sites. Returns them in about the unit cube, the signal at the old ones, and the length of that unit."""
        points, group = lay_out(genes, limits, rng)
        signal, self.multiples = signal_at(genes, points, group, rng), known_noise(genes, group, rng)
        if genes["with_background"]:  # sites that are too far apart to matter, but that pilots and samples will see
            count = max(1, int(genes["background"] * (limits.sites - len(np.unique(points, axis=0)))))
            reach = max(1, 1e3 * genes["range"]) if genes["space"] in FLAT else 1
            points = np.vstack([points, reach * rng.random((count, points.shape[1]))])
            signal, self.multiples = np.concatenate([signal, np.zeros(count)]), np.concatenate([self.multiples, np.ones(count) * bool(genes["known_noise"])])
        points = np.vstack([points, near(points, 1, rng)])
        self.axes, self.coordinates, size = place(genes, points)
        return points, signal, size

    def on_rings(self, genes, limits, rng):
        """The groups are the rings, or sectors across them."""
        self.rings, size = lay_out_rings(genes, limits, rng)
        sites, geographic = self.rings.coordinates, self.rings.geographic
        self.axes = ["lon", "lat"] if geographic else ["x", "y", "z"][: sites.shape[1]]
        self.coordinates = np.vstack([sites, np.clip(near(sites, size / 111, rng), [-180, -90], [180, 90])]) if geographic else sites
        ring, step = np.divmod(np.arange(len(sites)), self.rings.count)
        group = ring if genes["with_background"] else step * round(genes["groups"]) // self.rings.count
        self.multiples = known_noise(genes, np.arange(self.rings.rings), rng)[ring]
        points = self.coordinates / (180 if geographic else size)
        return points, signal_at(genes, points[: len(sites)], group, rng), size

    def ring_factor(self):
        return Factor(self.rings, self.parameters, self.noise[:: self.rings.count])

    def solve(self):
        n, mean = len(self.values), self.options.get("mean")
        end = None if "predict" in self.options else n
        terms = np.column_stack([np.ones_like(self.covariate), self.covariate])[:, : 1 + len(mean["covariates"]) if mean else 0]
        question = terms[:n], bool(mean and mean["reml"]), self.coordinates[n:end], terms[n:end]
        if self.rings:
            return RingSolution(self.ring_factor(), self.values, *question)
        return exact.Solution(self.coordinates[:n], self.axes[0] == "lon", self.values, self.parameters, *question, self.noise)

    def solve_densely(self):
        if len(self.values) > Limits.rows:
            print(f"  waiting for the dense solution of {len(self.values)} rows, which takes minutes", flush=True)
        self.rings = None
        self.exact = self.solve()

    def shares(self, evaluation):
        """If the Fourier transform disputes an answer, the dense solution decides where it can, since it has 11 more digits."""
        if self.rings and len(self.values) <= LARGE:
            if not (self.exact.error(evaluation) <= evaluation["error_bound"] and max(self.exact.shares(evaluation).values()) <= 1):
                self.solve_densely()
        return self.exact.shares(evaluation)

    def check_without_loglik(self, evaluation):
        """docs/api.md lets a prediction do without a log-likelihood whose terms all but cancel. The rest must keep its bounds."""
        if self.rings and len(self.values) <= LARGE:
            self.solve_densely()
        assert "predict" in self.options and abs(self.exact.loglik) < NEAR_ZERO * len(self.values), evaluation
        assert max(self.exact.kriging_shares(evaluation).values()) <= 1, evaluation

    def csv(self):
        n = len(self.values)
        rows = np.column_stack([self.coordinates[:n], self.covariate[:n], self.noise, self.values])[self.order].tolist()
        return "\n".join([",".join([*self.axes, "covariate", "noise", "value"]), *(",".join(map(repr, row)) for row in rows)]) + "\n"


@dataclasses.dataclass
class Trial:
    genes: dict
    problem: Problem
    evaluation: dict
    shares: dict

    @property
    def score(self):
        return max(self.shares.values(), default=0)

    @property
    def outcome(self):
        if self.shares:
            return self.evaluation["report"]["method"]
        return "no loglik" if self.evaluation["state"] == "saved" else self.evaluation["error"]["code"]

    @property
    def niche(self):
        """By the method that answered, since one that gives way tells nothing about itself."""
        method = "double" if self.genes["method"] == "double" else self.outcome
        return self.genes["layout"], method, self.genes["question"], "large bound" if self.evaluation["error_bound"] > TOLERANCE / 5 else "small bound"

    def __str__(self):
        return (
            f"{self.score:.3g} of the bound on the {max(self.shares, key=self.shares.get)}: {', '.join(self.niche)}, {self.genes['space']},"
            f" {len(self.problem.values)} rows; log-likelihood off by {self.problem.exact.error(self.evaluation):.1e}"
            f" under a bound of {self.evaluation['error_bound']:.1e}"
        )

    def keep(self, stem):
        stem.with_suffix(".csv").write_text(self.problem.csv())
        request = {"parameters": self.problem.parameters, **self.problem.options}
        record = {"request": request, "exact": str(self.problem.exact.loglik), "shares": self.shares, "evaluation": self.evaluation}
        stem.with_suffix(".json").write_text(json.dumps(record | {"genes": self.genes}, indent=1))


def is_ordinary(genes, problem):
    """Whether the multiscale method has no excuse: a surface, some noise, and a log-likelihood of the usual size."""
    has_noise = genes["with_nugget"] and genes["nugget"] >= 1e-3
    return has_noise and genes["space"] != "solid" and 0.1 < abs(problem.exact.loglik) / len(problem.values) < 30


class Search:
    def __init__(self, cluster, seed, limits=Limits(), only=None):
        self.cluster, self.rng, self.limits, self.only = cluster, np.random.default_rng(seed), limits, only or {}
        self.niches, self.outcomes, self.over, self.wrong = defaultdict(list), Counter(), Counter(), []
        self.gave_way = []

    def try_out(self, genes, limits=None):
        cluster, problem = self.cluster, Problem(genes, limits or self.limits)
        dataset = cluster.upload(problem.csv())
        fit = cluster.new_fit(dataset)
        seq = cluster.submit(fit, problem.parameters, **problem.options)
        if genes["method"] == "multiscale" and len(problem.values) > self.limits.whole_rows:
            self.cancel_if_it_gives_way(fit, seq)
        evaluation = cluster.result(fit, seq)
        cluster.request("DELETE", f"/v1/fits/{fit}")
        cluster.request("DELETE", f"/v1/datasets/{dataset}")
        if evaluation.get("error", {}).get("code") == "cancelled":
            self.gave_way.append((is_ordinary(genes, problem), genes))
            most = self.limits.whole_rows
            return self.try_out(genes, Limits(*(min(limit, most) for limit in dataclasses.astuple(self.limits))))
        if evaluation["state"] == "saved" and "loglik" not in evaluation:
            problem.check_without_loglik(evaluation)
            return Trial(genes, problem, evaluation, {})
        return Trial(genes, problem, evaluation, problem.shares(evaluation) if evaluation["state"] == "saved" else {})

    def cancel_if_it_gives_way(self, fit, seq):
        request = self.cluster.request
        while request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=1")["state"] not in ("saved", "failed"):
            if any(run["fit"] == fit and run["method"] == "cholesky" for run in request("GET", "/v1/runs")["runs"]):
                request("POST", f"/v1/fits/{fit}/cancel", {})

    def best(self):
        """Of each niche, the highest score first."""
        return sorted((trials[0] for trials in self.niches.values()), key=lambda trial: -trial.score)

    def offspring(self):
        """Parents come from any niche, but more often from the better ones."""
        ranked = self.best()
        if not ranked or self.rng.random() < 0.15:
            return random_genes(self.rng)
        niches = (self.niches[ranked[int(len(ranked) * self.rng.random() ** 2)].niche] for _ in range(2))
        return mutated(*(trials[self.rng.integers(len(trials))].genes for trials in niches), self.rng)

    def breed(self):
        """Runs one generation."""
        generation = [self.offspring() | self.only for _ in range(GENERATION)]
        with ThreadPoolExecutor(min(16, 2 * len(os.sched_getaffinity(0)))) as pool:
            for trial in pool.map(self.try_out, generation):
                self.outcomes[trial.outcome] += 1
                if trial.score > 1:
                    self.over[trial.niche] += 1
                if trial.shares and not trial.problem.exact.error(trial.evaluation) <= TOLERANCE + trial.problem.exact.own_error:
                    self.wrong.append(str(trial))
                if trial.score > 1 or trial.shares and self.only.get("method") in (None, trial.niche[1]):
                    self.niches[trial.niche] = sorted([*self.niches[trial.niche], trial], key=lambda t: -t.score)[:KEPT_IN_A_NICHE]

    @property
    def failed(self):
        """An `internal` error is a bug too."""
        return bool(self.over or self.wrong or self.outcomes["internal"] or any(it[0] for it in self.gave_way))

    def summary(self):
        lines = [f"  {trial}" for trial in self.best()[:20]]
        lines += [f"  WRONG: {trial}" for trial in self.wrong[-5:]]
        lines += [f"  GAVE WAY: {json.dumps(genes)}" for is_failure, genes in self.gave_way if is_failure]
        lines += [f"{self.outcomes.total()} problems: {dict(self.outcomes)}; {len(self.gave_way)} were made smaller"]
        lines += [f"{self.over.total()} answers over their bound, in {len(self.over)} niches; {len(self.wrong)} off by more than 1e-8"]
        return "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, default=5)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--sites", type=int, default=Limits.sites, help="the most distinct sites in a problem")
    parser.add_argument("--rows", type=int, default=Limits.rows, help="the most rows, where sites are repeated")
    parser.add_argument("--ring-sites", type=int, default=Limits.ring_sites, help="the most sites on rings")
    parser.add_argument("--whole-rows", type=int, default=Limits.whole_rows, help="the most rows for a fallback")
    parser.add_argument("--nodes", type=int, default=max(3, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--only", type=json.loads, help='genes to hold fixed, such as {"method": "multiscale"}')
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="where to write the best problem of each niche")
    options = parser.parse_args()
    print(f"{BINARY}, seed {options.seed}", flush=True)
    with tempfile.TemporaryDirectory() as folder, Cluster(options.nodes, folder) as cluster:
        search, began, record = Search(cluster, options.seed, Limits(options.sites, options.rows, options.ring_sites, options.whole_rows), options.only), time.monotonic(), None
        try:
            for generation in itertools.takewhile(lambda _: time.monotonic() - began < 60 * options.minutes, itertools.count(1)):
                search.breed()
                if (best := next(iter(search.best()), None)) is not record or generation % 100 == 0:
                    print(f"{time.monotonic() - began:5.0f} s, {search.outcomes.total():6} problems: {best}", flush=True)
                    record = best
        finally:
            if options.keep:
                options.keep.mkdir(parents=True, exist_ok=True)
                for rank, trial in enumerate(search.best()):
                    trial.keep(options.keep / f"{rank:02}")
            print(search.summary())
    return int(search.failed)


if __name__ == "__main__":
    sys.exit(main())
