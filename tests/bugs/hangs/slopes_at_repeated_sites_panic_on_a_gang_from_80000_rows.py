"""With `slopes`, 80,000 rows or more that merge into fewer than 80,000 stations end as `internal` on any gang. No fault
is needed.

A network of 21,000 sensors has four rows each, and the cheap ones' bias varies over the map. One node answers that,
which is the control. On a cluster of three the same plain request fails with "a node's work on it panicked", and is not
retryable.

Promises: P39 (no node panics, and none answers `internal`), P140 and P4 (slopes keep P1 on any gang).

Cause: `prepare_within` (crates/node/src/preparing.rs:77) calls `Attempt::unsuited_to` on a thread of the async runtime,
outside `scan_within` and `stored::reading`. With few stations that goes on to `counted`
(crates/likelihood/src/stored.rs:91), whose `count_effects` takes the survey `AllKnots`
(crates/problem/src/effects.rs:33). Waiting for another member then calls `block_on`
(crates/node/src/datasets/rows.rs:157), which panics: "Cannot start a runtime from within a runtime". A lone node does
not wait, but passes over all its sites on a thread that serves its sockets.

A right program counts the knots on a thread that may block, and gives the control's answer.
"""

import tempfile

import numpy as np
from cluster import Cluster, members, wait_until
from verdict import verdict

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.5, "slope_variance": 0.1}
OPTIONS = {"slopes": ["cheap"], "knots": 1.0, "mean": {"covariates": ["cheap"]}}
rng = np.random.default_rng(1)
x, y, cheap = np.c_[rng.random((21_000, 2)), rng.integers(0, 2, 21_000)].repeat(4, axis=0).T
values = np.sin(7 * x) * np.cos(5 * y) + cheap * x + rng.normal(0, 0.7, len(x))
TABLE = "x,y,cheap,value\n" + "".join(",".join(map(str, row)) + "\n" for row in zip(x, y, cheap, values, strict=True))


def answer(nodes):
    with tempfile.TemporaryDirectory() as folder, Cluster(nodes, folder, flags=["--memory", "2GiB"]) as cluster:
        wait_until(lambda: len(members(cluster)) == nodes, "all nodes")
        return cluster.evaluate(cluster.new_fit(cluster.upload(TABLE)), POINT, **OPTIONS)


control, got = answer(1), answer(3)
assert control["state"] == "saved", control
verdict(
    abs(got.get("loglik", 0) / control["loglik"] - 1) > 2e-8,
    f"three nodes give {got.get('error') or got['loglik']}; one gives {control['loglik']}",
)
