"""Draws requests of every kind, model and method, and gives each to a cluster that only just admits it.

    python tests/tight_nodes.py FIRST_SEED COUNT [KIND ...]

No node may pass its `--memory`, `cholla plan` must agree with admission, and cancelled work must stop within seconds.
If kinds of request are named, only those are drawn, and each has `PATIENCE` to reach its end.
"""

import bisect
import contextlib
import io
import itertools
import json
import random
import re
import sys
import tempfile
import time
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
from cluster import Cluster, Refused, as_flags, metric, printed

sys.path.append(str(Path(__file__).parent / "bugs/lib"))
from _node_and_children import Watch, cpu_seconds

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
OTHER_POINTS = [{"smoothness": 1.3, "nugget": 0.01}, {"range": 0.02, "nugget": 1}, {"smoothness": 2.5, "nugget": 1e-4}]
FURTHER = {
    "matern": {},
    "anisotropic": {"ratio": 0.5, "angle": 30},
    "nested": {"variance2": 0.5, "range2": 0.3, "smoothness2": 1.5},
    "spacetime": {"time_range": 3},
    "separable": {"time_range": 3},
    "network": {"time_range": 3, "static_variance": 0.3, "effect_variance": 0.2, "drift_variance": 1, "drift_range": 9},
    "bivariate": {"scale2": 2, "correlation": 0.5, "nugget2": 0.2},
}
COVARIANCES = [*FURTHER, "matern", "matern", "nested,anisotropic", "anisotropic,spacetime", "network,anisotropic"]
# What each kind of request adds to an evaluation, or to a fit's `optimize`.
KINDS = {
    "loglik": {},
    "gradient": {"gradient": True},
    "trace": {"trace": True},
    "batch": {},
    "fit": {},
    "fit with inference": {"standard_errors": True, "intervals": ["range"], "test": {"smoothness": 0.5}},
    "listed sites": {},
    "map": {"interval": "field", "limit": 1},
    "map twice": {"map_only": True},
    "map with draws": {"draws": 20},
    "map of regions": {"regions": {"column": "group", "percentile": 90}, "draws": 30},
    "leave_one_out": {"leave_one_out": True},
    "leave_sites_out": {"leave_sites_out": True},
    "screen": {"leave_one_out": True, "screen": 4},
}
# The nodes that are tried, in MiB.
SMALLEST, LARGEST = 128, 3072
# How many seconds of processor time each worker may take after a cancellation.
LONGEST_AFTER = 5
# In seconds of the nodes' processor time.
PATIENCE = 120


def csv(columns):
    rows, file = np.column_stack(list(columns.values())), io.BytesIO()
    np.savetxt(file, rows, "%.8g", ",", header=",".join(columns), comments="")
    return file.getvalue()


@dataclass
class Draw:
    """A dataset, a request and a cluster. `model` has the fields that a fit shows, and `numerics` the others."""

    seed: int
    kind: str
    shape: tuple
    model: dict
    numerics: dict = field(default_factory=dict)
    point: dict = field(default_factory=dict)
    space: str = "plane"
    covariates: int = 0
    levels: int = 100
    gaps: float = 0
    targets: int = 0
    nodes: int = 1
    threads: int = 1
    # In seconds of the nodes' processor time.
    cancelled_after: float = 600
    # So many stations are far off, which screening and leaving out meet with further attempts.
    wild: int = 0

    @classmethod
    def of(cls, seed):
        pick = random.Random(seed).choice
        covariance, kind = pick(COVARIANCES), pick([*KINDS, *["loglik", "gradient"] * 2])
        marks = [{}, {}, {"noise": "noise"}, {"replicate": "copy"}, {"effects": "group"}]
        shapes = [(1500, 1), (5000, 1), (11_000, 1), (11_000, 1), (20_000, 1), (90_000, 1), (200, 300)]
        methods = [{"method": "cholesky"}, {"method": "multiscale"}, {"precision": "double"}, {"tile": 1024}]
        methods += [{"product": "every_entry"}]
        if "spacetime" in covariance:
            shapes = [(100, 40), (60, 200), (400, 30), (400, 30), (2100, 6), (2100, 40)]
        elif covariance == "bivariate" or covariance == "matern" and pick(range(5)) == 0:
            shapes, marks, methods = [(1500, 1), (400, 30), (100, 200)], [{"nugget_by": "kind"}], []
        elif "network" in covariance or covariance == "separable":
            shapes = [(60, 400), (400, 30), (800, 6), (2100, 6), (2100, 40), (6000, 4)]
            shapes, methods = [pick(shapes)], [{"method": "kronecker"}]
            marks = marks[:4] if shapes[0][0] <= 2000 else [{}]
        return cls(
            seed,
            kind,
            pick(shapes),
            {"covariance": covariance} | pick(marks) | pick([{}, {}, {}, {"transform": "log"}]),
            pick([{}] * (1 + len(methods)) + methods),
            pick([{}] * 5 + OTHER_POINTS),
            pick(["plane", "plane", "sphere"] + ["solid"] * (covariance in ("matern", "nested"))),
            covariates=pick([0, 0, 3, 40]),
            levels=pick([5, 100]),
            gaps=pick([0, 0.05, 0.25]),
            targets=pick([300, 5000, 20_000, 150_000]) if "map" in kind else pick([5, 4000]) * (kind == "listed sites"),
            nodes=pick([1, 1, 2, 3, 5]),
            threads=pick([1, 1, 3, 16]),
            cancelled_after=pick([1, 5, 30, 30, 30]),
            wild=pick([0, 1, 1, 3]) * kind.startswith(("leave", "screen")),
        )

    def table(self, seed, stations, times, gaps=0):
        rng = np.random.default_rng(seed)
        station, hour = np.repeat(np.arange(stations), times), np.tile(np.arange(times), stations)
        x, y, z = rng.random((3, stations))[:, station] ** (1 + seed % 2)
        columns = {"lon": 0.01 * x, "lat": 0.01 * y} if self.space == "sphere" else {"x": x, "y": y}
        columns |= {"z": z} if self.space == "solid" else {}
        columns |= {"time": hour, "group": station % self.levels, "copy": station % 3, "kind": 1 + station % 2}
        columns |= {name: rng.random(len(x)) for name in self.terms} | {"noise": 0.1 * rng.random(len(x))}
        columns["value"] = np.exp(0.5 * np.sin(6 * x + hour / 3) * np.cos(5 * y) + 0.3 * rng.standard_normal(len(x)))
        is_wild = station < self.wild
        columns["value"][is_wild] *= 1e30 if "transform" in self.model else 1e4
        for name, row in zip(self.terms, np.flatnonzero(is_wild & (hour == 0)), strict=False):
            columns[name][row] = 1e9
        is_kept = rng.random(len(x)) >= gaps
        return {name: column[is_kept] for name, column in columns.items()}

    @cached_property
    def data(self):
        return csv(self.table(self.seed, *self.shape, self.gaps))

    @cached_property
    def new_sites(self):
        return csv(self.table(self.seed + 1, self.targets, 1))

    @property
    def terms(self):
        return [f"c{nth}" for nth in range(self.covariates)]

    @property
    def mean(self):
        return {"mean": {"covariates": self.terms, "reml": self.seed % 3 == 0}} if self.terms else {}

    @property
    def parameters(self):
        parameters = POINT | self.point
        for name in self.model["covariance"].split(","):
            parameters |= FURTHER[name]
        parameters |= {"effect_variance": 0.2} if "effects" in self.model else {}
        return parameters | ({"nugget2": 0.2} if "nugget_by" in self.model else {})

    @property
    def can_be_planned(self):
        """`cholla plan` has no flag for a tile or a product, and reads two pollutants from another form of table."""
        is_beyond_it = self.numerics.keys() & {"tile", "product"} or self.model["covariance"] == "bivariate"
        return self.kind in ("loglik", "gradient") and not is_beyond_it

    def plan_accepts(self, mebibytes):
        fit = {"id": "1", "dataset": "1", "n": 1, "owner": "", "state": "done", "evaluations": 1, "ended": 1}
        fit |= self.model | self.mean | {"parameters": self.parameters}
        with tempfile.TemporaryDirectory() as folder:
            (data := Path(folder, "data.csv")).write_bytes(self.data)
            (saved := Path(folder, "fit.json")).write_text(json.dumps(fit))
            cluster = {"nodes": self.nodes, "threads": self.threads, "memory": f"{mebibytes}MiB"}
            flags = as_flags(self.numerics | cluster) + ["--gradient"] * (self.kind == "gradient")
            return printed("plan", data, "--fit", saved, *flags)["fits_in_memory"]

    def planned(self):
        """The least memory that a plan accepts, in steps of 8 MiB."""
        return SMALLEST + 8 * bisect.bisect_left(range(SMALLEST, LARGEST, 8), True, key=self.plan_accepts)

    def steps(self, cluster):
        """Makes the requests. Yields the path of each thing to await, and that by which to cancel it."""
        fields, dataset = self.model | self.numerics | self.mean | KINDS[self.kind], cluster.upload(self.data)
        if "fit" in self.kind:
            yield [f"/v1/fits/{cluster.new_fit(dataset, optimize=fields)}"] * 2
            return
        if "map" in self.kind:
            fields["predict_at"] = cluster.upload(self.new_sites)
        elif self.targets:
            names = {"x", "y", "z", "lon", "lat", *self.terms, *self.model.values()}
            names |= {"time"} if "time_range" in self.parameters else set()
            listed = self.table(self.seed + 1, self.targets, 1)
            fields["predict"] = {name: column.tolist() for name, column in listed.items() if name in names}
        fit = cluster.new_fit(dataset)

        def submitted(**changes):
            return f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, self.parameters | changes, **fields)}"

        if self.kind == "batch":
            yield from [(submitted(variance=1 + nth / 20), f"/v1/fits/{fit}") for nth in range(4)]
        else:
            yield from ([submitted()] * 2 for _ in range(1 + (self.kind == "map twice")))


class Outcome(NamedTuple):
    state: str  # or the code of an error
    message: str
    peak: int  # of the fullest node, in MiB
    lingered: float  # the most processor time that a node took after a cancellation


def processor_times(cluster):
    return np.array([cpu_seconds(cluster, node) for node in range(len(cluster.nodes))])


def seconds_until_idle(cluster):
    """The most processor time that a node takes until all have given their memory back, and compute no more."""
    began = now = processor_times(cluster)
    while max(now - began) < 60:
        is_held = any(metric(cluster, "reserved_bytes", node) for node in range(len(cluster.nodes)))
        time.sleep(0.5)
        before, now = now, processor_times(cluster)
        if not is_held and max(now - before) < 0.05:
            break
    return max(now - began)


def await_or_cancel(draw, cluster):
    """The last thing that was awaited, as it ended, and how long the work outlived any cancellation."""
    began, lingered = None, 0
    for path, cancelled_by in draw.steps(cluster):
        began = began or sum(processor_times(cluster))
        while (seen := cluster.request("GET", f"{path}?wait=0.3"))["state"] in ("queued", "running"):
            if sum(processor_times(cluster)) > began + draw.cancelled_after:
                cluster.request("POST", f"{cancelled_by}/cancel")
                lingered = seconds_until_idle(cluster)
        if seen["state"] not in ("saved", "done"):
            break
    return seen, lingered


def attempt(draw, mebibytes):
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        cluster = stack.enter_context(Cluster(draw.nodes, folder, draw.threads, ["--memory", f"{mebibytes}MiB"]))
        watches = [stack.enter_context(Watch(cluster, node)) for node in range(draw.nodes)]
        try:
            seen, lingered = await_or_cancel(draw, cluster)
            error = seen.get("error") or {"code": seen["state"], "message": ""}
        except Refused as refusal:
            error, lingered = vars(refusal), 0
        return Outcome(error["code"], error["message"], max(watch.peak() for watch in watches), lingered)


def climb(draw):
    """Tries a draw on ever larger nodes, until it is not refused for its size. Returns the outcome for each size."""
    outcomes, mebibytes, had_before = {}, SMALLEST, None
    while mebibytes <= LARGEST:
        outcome = outcomes[mebibytes] = attempt(draw, mebibytes)
        if outcome.state != "too_large":
            break
        needed, had, *_ = [int(size) for size in re.findall(r"(\d+) MiB", outcome.message)] + [0, 0]
        # Under four fifths of any further memory go to runs, and none while a node saves up for a workspace.
        lacking = 1.25 * (needed - had) / draw.nodes if 0 < had <= needed else mebibytes / 5
        mebibytes += max(int(lacking), 64 if had == had_before else 8)
        had_before = had
    return outcomes


def disagreements(draw, outcomes):
    """A plan allows for a point that its trial finds hard, so it may ask for a quarter more than will do.

    Where the sites fill a solid it may ask for more still, since it allows for the whole factor.
    """
    refused = max((size for size, it in outcomes.items() if it.state == "too_large"), default=0)
    if refused and draw.plan_accepts(refused):
        yield f"a plan accepts {refused} MiB"
    if outcomes[largest := max(outcomes)].state == "saved" and not draw.plan_accepts(largest):
        print(f"{draw.seed}: a plan asks for more than {largest} MiB")
        is_solid = draw.space == "solid" or "spacetime" in draw.model["covariance"]
        if not is_solid and not draw.plan_accepts(more := largest * 5 // 4):
            yield f"a plan refuses {more} MiB"


def faults(draw):
    """Prints how a draw fares, and returns what was wrong."""
    outcomes, lines = climb(draw), [str(draw)]
    found = list(disagreements(draw, outcomes)) if draw.can_be_planned else []
    if draw.can_be_planned and (planned := draw.planned()) < LARGEST and planned not in outcomes:
        outcomes[planned] = attempt(draw, planned)
        if outcomes[planned].state == "too_large":
            found.append(f"a plan accepts {planned} MiB")
    for mebibytes, (state, message, peak, lingered) in outcomes.items():
        lines.append(f"{mebibytes} MiB: {state}, peak {peak}, {lingered:.1f} s; {message}")
        if peak > mebibytes:
            found.append(f"a node of {mebibytes} MiB had {peak}")
        if lingered > LONGEST_AFTER * min(draw.threads, 4):
            found.append(f"a node went on for {lingered:.0f} s after the cancellation")
        if state in ("internal", "unavailable"):
            found.append(f"with {mebibytes} MiB: {message}")
    print(*lines, *(f"WRONG: {it}" for it in found), sep="\n  ", flush=True)
    return found


if __name__ == "__main__":
    first, count, *kinds = sys.argv[1:]
    draws = map(Draw.of, itertools.count(int(first)))
    if kinds:
        draws = (replace(draw, cancelled_after=PATIENCE) for draw in draws if draw.kind in kinds)
    sys.exit(sum(bool(faults(draw)) for draw in itertools.islice(draws, int(count))) > 0)
