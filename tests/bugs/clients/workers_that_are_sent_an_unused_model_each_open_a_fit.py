"""A Python `Model` that is sent to spawned workers before it has evaluated anything gets a fit of its own in each of
them. So differences between their answers are not smoothed, and a slope by scipy's default step is noise. Spawned
workers are the default on macOS and Windows, and so are the like in joblib and in Python 3.14. An optimizer that leaves
every point to its pool, as optimparallel does, never evaluates in the parent. At 6,500 sites, L-BFGS-B then reported
success 1.6 below the peak.

It breaks N87: "A Python `Model` keeps its threads, and the workers that inherit it or are sent it, in one fit", and so
N83.

The cause: `Model.__getstate__` (clients/python/src/cholla/model.py) names the fit only if the series has been opened,
and `Placement.fit` (placement.py) does not open it. Nor does the pickle carry the placement's `_key`, by which forked
workers get one fit. `test_worker_processes_evaluate_in_their_parents_fit` evaluates in the parent first, and so misses
it.

A right program uses one fit. In the control, the parent has evaluated one far point. The points are sent one after
another, so that this shows nothing of requests that race.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from itertools import cycle

import cholla
from _clients_differences import field, judge, places, slopes
from _maps_common import node
from verdict import verdict


def in_workers(model, points):
    """The slopes, and how many fits the workers have opened."""
    with ExitStack() as stack:
        context = multiprocessing.get_context("spawn")
        workers = cycle([stack.enter_context(ProcessPoolExecutor(1, context)) for _ in range(3)])
        before = {it["id"] for it in model.cluster.request("GET", "/v1/fits")["fits"]}
        found = [
            slopes(lambda some: [next(workers).submit(model.loglik, it).result() for it in some], point)
            for point in points
        ]
        return found, len({it["id"] for it in model.cluster.request("GET", "/v1/fits")["fits"]} - before)


if __name__ == "__main__":
    table, points = field(2500), places(3)
    with node(threads=4):
        errors_of = judge(cholla.Model(table), points)
        used = cholla.Model(table)
        used.loglik([2, 30, 1, 1])
        found, fits = in_workers(used, points)
        assert fits == 0 and (control := errors_of(found).max()) < 1e-3, "the control"
        found, fits = in_workers(cholla.Model(table), points)
    error = errors_of(found).max()
    verdict(
        fits > 1 or error > 0.01,
        f"3 workers used {fits} fits, and slopes are off by up to {error:.2f} standard deviations of the score; "
        f"in the control, by {control:.5f}",
    )
