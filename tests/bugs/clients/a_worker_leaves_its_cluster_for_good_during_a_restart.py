"""A Python model on a shared cluster is sent to a worker process while that cluster restarts, which takes a few
seconds. The parent waits that out, as it has 60 s of patience. The worker asks each node once, takes the cluster for
gone, and silently starts a cluster of its own on the analyst's machine, with all of its cores and memory. It stays
there for the rest of its life, also once the cluster is back. Each worker does so. Their answers are in other fits than
the parent's, so differences are not smoothed, and data that needs the cluster is refused as `too_large`. If the machine
lacks the program, the worker fails with `invalid_input`.

It breaks P85 (Python repeats an unanswered request, and "What still fails is a typed error") and N87 (workers that are
sent a model are in its fit).

The cause: `Ticket.redeem` (clients/python/src/cholla/placement.py) falls back on `default_cluster()` unless
`Cluster.answers` (cluster.py), which has no patience. That suits a pickle from another day, but not a worker of a
living program, whose ticket even names an open fit.

A right program waits for its cluster as the parent does. In the control, the cluster is not restarted.
"""

import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cholla
from _clients_differences import field
from cluster import BINARY, Cluster
from verdict import verdict


def evaluate(model):
    model.loglik([1, 15, 0.5, 0.1])
    return model.cluster.urls


if __name__ == "__main__":
    os.environ["CHOLLA_BIN"] = BINARY
    os.environ.pop("CHOLLA_SERVER", None)
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(1, Path(folder) / "cluster", 1, ["--memory", "2GiB"]) as shared,
    ):
        model = cholla.Model(field(100), cluster=cholla.Cluster(shared.urls, shared.token))
        model.loglik([2, 15, 0.5, 0.1])

        def where(is_restarted):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as worker:
                worker.submit(field, 10).result()
                if is_restarted:
                    shared.kill(0)
                    time.sleep(0.5)
                first = worker.submit(evaluate, model)
                if is_restarted:
                    time.sleep(4)
                    shared.restart(0)
                assert evaluate(model) == shared.urls, "the parent goes on"
                return [first.result(), worker.submit(evaluate, model).result()]

        assert where(False) == [shared.urls] * 2, "the control"
        during, after = where(True)
    verdict(
        during != shared.urls or after != shared.urls,
        f"the cluster is at {shared.urls}; the worker computed at {during} during its restart, and at {after} after it",
    )
