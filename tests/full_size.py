#!/usr/bin/env python3
"""Holds log-likelihoods at full size against exact ones by Fourier transform. Exits with 1 if one is over its bound or refused.

    CHOLLA_BIN=target/release/cholla python tests/full_size.py rings grid --sites 800000

The values are drawn exactly from the model, and the rows are shuffled.
"""

import argparse
import json
import os
import sys
import tempfile
import time

import cases
import numpy as np
from cluster import Cluster
from exact.fourier import Factor, Rings, RingSolution

MEDIUM = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}


def disc(sites, rng, repeats=1, thickness=None):
    """A disc of diameter 1 with a hole. Its sites are about as far apart along the rings as across them."""
    rings = round(np.sqrt(sites / repeats / 5))
    radii = np.repeat(np.linspace(0.1, 0.5, rings), repeats)
    return Rings.concentric(radii, 2 * round(sites / len(radii) / 2), thickness and thickness * rng.random(len(radii))), 1


def grid(sites, rng):
    """The centres of the cells of a global raster."""
    counts = np.outer([1, 3, 5, 9, 15, 45], 2 ** np.arange(1, 16)).ravel()
    count = counts[abs(counts - np.sqrt(2 * sites)).argmin()]
    rows = round(sites / count)
    return Rings.grid((np.arange(rows) + 0.5) * 180 / rows - 90, count), 12_742


# Each gives the rings and their diameter.
LAYOUTS = {
    "rings": disc,
    "grid": grid,
    "stations": lambda sites, rng: disc(sites, rng, repeats=3),
    "slab": lambda sites, rng: disc(sites, rng, thickness=0.003),
}


def make(layout, sites, model, seed):
    """The model's range is relative to the diameter."""
    rng = np.random.default_rng(seed)
    rings, diameter = LAYOUTS[layout](sites, rng)
    factor = Factor(rings, model | {"range": model["range"] * diameter})
    values, order = factor.draw(rng), rng.permutation(len(rings.coordinates))
    axes = ("lon", "lat") if rings.geographic else ("x", "y", "z")[: rings.coordinates.shape[1]]
    return cases.Case(layout, axes, rings.coordinates[order], values[order], factor.parameters, solution=RingSolution(factor, values))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("layouts", nargs="+", choices=LAYOUTS)
    parser.add_argument("--sites", type=int, default=800_000)
    for name, value in MEDIUM.items():
        parser.add_argument(f"--{name}", type=float, default=value, help="relative to the diameter" if name == "range" else None)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--request", type=json.loads, action="append", help='further fields, such as {"method": "cholesky"}; one evaluation for each')
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    options, failed = parser.parse_args(), False
    with tempfile.TemporaryDirectory() as folder, Cluster(options.nodes, folder, options.threads) as cluster:
        for layout in options.layouts:
            began = time.process_time()
            case = make(layout, options.sites, {name: getattr(options, name) for name in MEDIUM}, options.seed)
            print(f"{case}: exactly {case.exact.loglik}, in {time.process_time() - began:.0f} core-seconds", flush=True)
            fit = cluster.new_fit(cluster.upload(case.csv()))
            for request in options.request or [{}]:
                evaluation = cluster.result(fit, cluster.submit(fit, case.parameters, **request), seconds=np.inf)
                if evaluation["state"] != "saved":
                    print(f"  {request}: REFUSED, {evaluation['error']['message']}", flush=True)
                    failed = True
                    continue
                report, is_wrong = evaluation["report"], case.exact.shares(evaluation)["loglik"] > 1
                print(
                    f"  {request}: {evaluation['loglik']}, {'WRONG' if is_wrong else 'off'} by {case.exact.error(evaluation):.1e} under a bound of"
                    f" {evaluation['error_bound']:.1e}; {report['method']}, {report['attempts']} attempts, {report['task_seconds']:.0f} s in tasks",
                    flush=True,
                )
                failed |= is_wrong
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
