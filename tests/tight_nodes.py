"""Draws requests of every kind, model and method, and gives each to a node that only just admits it.

    python tests/tight_nodes.py FIRST_SEED COUNT

No node may pass its `--memory`, `cholla plan` must agree with admission, and a cancelled fit must stop within seconds.
"""

import bisect
import io
import random
import re
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from cluster import Cluster, Refused, as_flags, metric, printed

sys.path.append(str(Path(__file__).parent / "bugs/lib"))
from _node_and_children import Watch, cpu_seconds

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
NETWORK = {"static_variance": 0.3, "effect_variance": 0.2, "drift_variance": 0.1, "drift_range": 9}
COVARIANCES = {
    None: {},
    "anisotropic": {"ratio": 0.5, "angle": 30},
    "nested": {"variance2": 0.5, "range2": 0.3, "smoothness2": 1.5},
    "spacetime": {"time_range": 3},
    "separable": {"time_range": 3},
    "network": {"time_range": 3} | NETWORK,
}
KINDS = ["loglik", "gradient", "fit", "map", "draws", "leave_one_out", "leave_sites_out", "screen"]
MEBIBYTES = range(128, 3072, 8)
# In seconds of the node's processor time: when work is cancelled, and how long it may then go on for each thread.
CANCELLED_AFTER, LONGEST_AFTER = 20, 5


def csv(columns):
    rows, file = np.column_stack(list(columns.values())), io.BytesIO()
    np.savetxt(file, rows, "%.8g", ",", header=",".join(columns), comments="")
    return file.getvalue()


def table(seed, stations, times, covariates, levels, gaps=0.0):
    rng = np.random.default_rng(seed)
    station, hour = np.repeat(np.arange(stations), times), np.tile(np.arange(times), stations)
    x, y = rng.random((2, stations))[:, station] ** (1 + seed % 2)
    columns = {"x": x, "y": y, "time": hour, "group": station % levels, "copy": station % 3}
    columns |= {f"c{nth}": rng.random(len(x)) for nth in range(covariates)} | {"noise": 0.1 * rng.random(len(x))}
    columns["value"] = np.exp(0.5 * np.sin(6 * x + hour / 3) * np.cos(5 * y) + 0.3 * rng.standard_normal(len(x)))
    is_kept = rng.random(len(x)) >= gaps
    return csv({name: column[is_kept] for name, column in columns.items()})


class Draw:
    """A dataset and a request. `options` are those that the API and `cholla plan` both take."""

    def __init__(self, seed):
        pick = random.Random(seed).choice
        covariance, self.kind, self.threads = pick([None, *COVARIANCES]), pick(KINDS), pick([1, 1, 3, 16])
        is_panel = covariance in ("separable", "network")
        shapes = [(1500, 1), (5000, 1), (20_000, 1), (90_000, 1), (200, 300)]
        if "time_range" in COVARIANCES[covariance]:
            shapes = [(60, 400), (400, 30), (2100, 12), (2100, 40)]
        self.shape, self.further = pick(shapes), dict(COVARIANCES[covariance])
        self.options = {"covariance": covariance} if covariance else {}
        self.options |= pick([{}, {}, {"noise": "noise"}, {"replicate": "copy"}, {"effects": "group"}])
        self.options |= pick([{}, {}, {}, {"transform": "log"}])
        methods = [{"method": "kronecker"}] if is_panel else [{"method": "cholesky"}, {"precision": "double"}]
        self.options |= pick([{}, {}, {}, *methods])
        if "effects" in self.options:
            self.further["effect_variance"] = 0.2
        self.covariates, levels, self.targets = pick([0, 0, 3, 40]), pick([5, 100]), pick([300, 20_000, 150_000])
        self.data = table(seed, *self.shape, self.covariates, levels, pick([0, 0.05, 0.25]))
        self.new_sites = self.kind in ("map", "draws") and table(seed + 1, self.targets, 1, self.covariates, levels)

    def __str__(self):
        size = f"{self.shape}, {self.covariates} covariates" + f", {self.targets} targets" * bool(self.new_sites)
        return f"{self.kind} of {size}, {self.threads} threads, {self.options}"

    def planned(self, folder):
        """The least memory that `cholla plan` accepts, if it can be asked."""
        if self.kind not in ("loglik", "gradient") or self.covariates:
            return None
        (path := folder / "data.csv").write_bytes(self.data)
        words = ["plan", path, "--nodes=1", *as_flags(POINT | self.options | {"threads": self.threads})]
        words += [f"--with={name}={value}" for name, value in self.further.items()]
        words += ["--gradient"] * (self.kind == "gradient")
        place = bisect.bisect_left(
            MEBIBYTES, True, key=lambda it: printed(*words, f"--memory={it}MiB")["fits_in_memory"]
        )
        return MEBIBYTES.start + place * MEBIBYTES.step

    def begin(self, cluster):
        """Returns the fit, and the path of what is to be awaited."""
        fields, dataset = dict(self.options), cluster.upload(self.data)
        if self.covariates:
            fields["mean"] = {"covariates": [f"c{nth}" for nth in range(self.covariates)]}
        if self.kind == "fit":
            fit = cluster.new_fit(dataset, optimize=fields)
            return fit, f"/v1/fits/{fit}"
        if self.new_sites:
            fields |= {"predict_at": cluster.upload(self.new_sites)} | ({"draws": 20} if self.kind == "draws" else {})
        elif self.kind != "loglik":
            fields |= {"leave_one_out": True, "screen": 4} if self.kind == "screen" else {self.kind: True}
        fit = cluster.new_fit(dataset)
        return fit, f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, POINT | self.further, **fields)}"


def seconds_until_idle(cluster):
    """The processor time that the node takes until it has given all memory back."""
    began = cpu_seconds(cluster)
    while metric(cluster, "reserved_bytes"):
        if cpu_seconds(cluster) > began + 60:
            break
        time.sleep(0.1)
    return cpu_seconds(cluster) - began


def attempt(draw, mebibytes, cancelled_after=CANCELLED_AFTER):
    """How it ended, any error's message, the node's peak, and how long it outlived its cancellation."""
    flags, after = ["--memory", f"{mebibytes}MiB"], 0
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, draw.threads, flags) as cluster:
        with Watch(cluster) as watch:
            try:
                fit, path = draw.begin(cluster)
                while (seen := cluster.request("GET", f"{path}?wait=0.3"))["state"] in ("queued", "running"):
                    if cpu_seconds(cluster) > cancelled_after:
                        cluster.request("POST", f"/v1/fits/{fit}/cancel")
                        after = seconds_until_idle(cluster)
                error = seen.get("error") or {}
                return error.get("code", seen["state"]), error.get("message", ""), watch.peak(), after
            except Refused as refusal:
                return refusal.code, str(refusal), watch.peak(), after


def faults(seed):
    """Tries one draw on ever larger nodes, until it is not refused for its size. Returns what was wrong."""
    draw, found = Draw(seed), []
    outcome, message, peak, after = attempt(draw, mebibytes := MEBIBYTES.start)
    with tempfile.TemporaryDirectory() as folder:
        planned = draw.planned(Path(folder)) if outcome == "too_large" else None
    while True:
        if peak > mebibytes:
            found.append(f"a node of {mebibytes} MiB had {peak}")
        if after > LONGEST_AFTER * min(draw.threads, 4):
            found.append(f"it went on for {after:.0f} s after it was cancelled")
        if outcome in ("internal", "unavailable") or outcome == "too_large" and mebibytes == planned:
            found.append(f"with {mebibytes} MiB, and a plan for {planned}: {message}")
        sizes = [int(size) for size in re.findall(r"(\d+) MiB", message)] + [0, 0]
        more = min(max(16, int(1.3 * (sizes[0] - sizes[1]))), mebibytes)
        larger = planned if planned and planned > mebibytes else mebibytes + more
        if outcome != "too_large" or larger >= MEBIBYTES.stop:
            print(f"{seed}: {draw}: {outcome} with {peak} of {mebibytes} MiB", *found, sep="\n  WRONG: ", flush=True)
            return found
        outcome, message, peak, after = attempt(draw, mebibytes := larger)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    sys.exit(sum(bool(faults(seed)) for seed in range(first, first + count)) > 0)
