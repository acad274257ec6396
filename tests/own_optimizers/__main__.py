"""Searches for an optimizer that reaches the dense likelihood's peak and misses Cholla's. See README.md."""

import argparse
import os
import secrets
import sys
import tempfile
from collections import Counter
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python/src"))

import cholla  # noqa: E402
import numpy as np  # noqa: E402
from cluster import Cluster  # noqa: E402
from r_package import r_library  # noqa: E402
from scipy.optimize import minimize  # noqa: E402

from . import problem, searches  # noqa: E402

NEAR_ENOUGH = 0.01


def try_case(rng, rows, bench):
    """Returns the verdict, and what was seen."""
    drawn = problem.draw(rng, rows)
    coordinates, search = drawn.coordinates, searches.draw(rng, drawn.coordinates.bounds is not None)

    def height(point):
        return drawn.dense.loglik(coordinates.parameters(point))

    def on_dense(noise):
        def loglik(parameters):
            return drawn.dense.loglik(parameters) + noise * rng.standard_normal()

        try:
            return height(searches.on_dense(search, coordinates, bench, loglik))
        except RuntimeError:
            return -np.inf

    dense = on_dense(0)
    simplex = minimize(lambda it: -height(it), coordinates.start, method="Nelder-Mead", bounds=coordinates.bounds)
    peak = max(dense, -simplex.fun)
    if dense < peak - NEAR_ENOUGH:
        return "void", f"{drawn}; {search}"
    try:
        gap, error = peak - height(searches.on_cluster(search, drawn, bench)), ""
    except (cholla.ChollaError, RuntimeError) as raised:
        gap, error = np.inf, f" ({raised})"
    seen = f"{drawn}; {search}: {gap:.4f} below the peak{error}"
    if gap <= NEAR_ENOUGH:
        return "reached", seen
    return "MISSED" if all(on_dense(1e-15 * rows) >= peak - NEAR_ENOUGH for _ in range(2)) else "void", seen


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**8))
    parser.add_argument("--cases", type=int, default=20)
    parser.add_argument("--case", type=int, nargs="+", help="only these")
    parser.add_argument("--rows", type=int, default=700)
    options, counts = parser.parse_args(), Counter()
    with tempfile.TemporaryDirectory() as scratch, Cluster(2, Path(scratch) / "cluster") as cluster:
        bench = cluster, Path(scratch), r_library()
        for index in options.case or range(options.cases):
            verdict, seen = try_case(np.random.default_rng([options.seed, index]), options.rows, bench)
            counts[verdict] += 1
            print(f"{verdict:8}{options.seed}:{index} {seen}", flush=True)
    print(f"{counts['MISSED']} missed and {counts['reached']} reached the peak, and {counts['void']} were void")
    sys.exit(counts["MISSED"] > 0)


if __name__ == "__main__":
    main()
