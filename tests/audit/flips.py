"""Flips bits in nodes that compute, and counts what comes of it. `python -m audit.flips SEED ROUNDS [ROUTE ...]`; it needs root.

Each round evaluates a new dataset calmly, and then again while bits flip. No number is spared.
"""

import collections
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import Cluster

from . import jobs
from .corners import flip_a_number

TREND = {"mean": {"covariates": ["height"], "reml": True}}
NEW = {"x": list(np.linspace(0, 1, 300)), "y": list(np.linspace(0, 30, 300) % 1)}
ROUTES = {
    "double": (lambda rng: jobs.plane(rng, 1500), {"precision": "double"}),
    "whole": (lambda rng: jobs.plane(rng, 1500), {"method": "cholesky"} | TREND),
    "multiscale": (lambda rng: jobs.plane(rng, 3000), {"method": "multiscale"} | TREND),
    "far_field": (lambda rng: jobs.plane(rng, 6000), {"method": "multiscale", "product": "far_field"}),
    "noisy": (lambda rng: jobs.noisy_days(rng, 3000), {"method": "multiscale", "noise": "noise", "replicate": "day"}),
    "stations": (lambda rng: repeated(rng, jobs.noisy_days(rng, 1500), 8), {"method": "multiscale", "noise": "noise"} | TREND),
    "whole_gradient": (lambda rng: jobs.plane(rng, 1500), {"method": "cholesky", "gradient": True}),
    "multiscale_gradient": (lambda rng: jobs.plane(rng, 3000), {"method": "multiscale", "gradient": True}),
    "kriging": (lambda rng: jobs.plane(rng, 1500), {"method": "cholesky", "predict": NEW}),
    "map": (lambda rng: jobs.plane(rng, 3000), {"method": "multiscale", "predict": NEW}),
}


def repeated(rng, table, times):
    return pd.concat([table.assign(value=table.value + rng.normal(0, 0.3, len(table))) for _ in range(times)])


def outcome(answer, calm):
    if answer["state"] == "failed":
        return "refused"
    if abs(answer["loglik"] / calm["loglik"] - 1) > 1e-8:
        return "WRONG loglik"
    if "gradient" in calm:
        gap = np.subtract(*(list(it["gradient"].values()) for it in (answer, calm)))
        allowed = sum(it.get("gradient_error_bound", 0) for it in (answer, calm))
        if gap @ np.linalg.solve(pd.DataFrame(calm["information"]), gap) > allowed**2:
            return "WRONG gradient"
    if "prediction" in calm:
        both = answer["prediction"], calm["prediction"]
        for name in "mean", "variance":
            if np.abs(np.subtract(*(it[name] for it in both))).max() > sum(it[f"{name}_error_bound"] for it in both):
                return "WRONG prediction"
    return "tried again" if answer["report"]["attempts"] > calm["report"]["attempts"] else "unharmed"


def one_round(cluster, rng, route, counts):
    make, fields = ROUTES[route]
    fit, point = cluster.new_fit(dataset := cluster.upload(make(rng).to_csv(index=False))), jobs.point(rng)
    fields = fields | {"nodes": len(cluster.nodes)}
    calm = cluster.evaluate(fit, point, **fields)
    assert calm["state"] == "saved", calm
    assert ("information" in calm) == ("gradient" in fields), "only a very weak field may have its information withheld"
    seq, began = cluster.submit(fit, point, **fields), time.monotonic()
    for moment in np.sort(rng.uniform(0, calm["report"]["seconds"], 8)):
        time.sleep(max(0, began + moment - time.monotonic()))
        counts["flips"] += bool(flip_a_number(cluster.nodes[rng.integers(len(cluster.nodes))]["pid"], rng, ()))
    # With a spoilt probe a map refines its regressions up to its limit of work, before the seal is looked at.
    counts[outcome(cluster.result(fit, seq, seconds=3600), calm)] += 1
    for path in f"fits/{fit}", f"datasets/{dataset}":
        cluster.request("DELETE", f"/v1/{path}")


def main(seed, rounds, *routes):
    wrong = 0
    for nth, route in enumerate(ROUTES):
        if route in routes or not routes:
            rng, counts = np.random.default_rng([int(seed), nth]), collections.Counter()
            for nodes in 1, 2:
                with tempfile.TemporaryDirectory() as root, Cluster(nodes, Path(root), flags=["--memory", "1GiB"]) as cluster:
                    for _ in range(int(rounds) // 2):
                        one_round(cluster, rng, route, counts)
            print(route, dict(sorted(counts.items())), flush=True)
            wrong += any(name.startswith("WRONG") for name in counts)
    return wrong


if __name__ == "__main__":
    sys.exit(bool(main(*sys.argv[1:])))
