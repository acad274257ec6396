"""A cancelled gradient goes on holding a worker, and its memory, for 13 to 21 seconds.

2,500 rows, a mean of 100 covariates and a scale of eight terms are all within the stated limits. The evaluation's
graph ends after a second or two. It then shows a `progress` of 0.99 while one worker works out the gradient and its
information. A cancellation is acknowledged at once, but the node computes to the end. Effects of 500 levels with a
scale of four terms take 12 s, and so do four slopes on 400 knots. On a node of one thread the analyst's next
evaluation waits for all of it, and a cancelled fit has one such point on each node that it used.

Breaks P59: "Cancelling stops a fit's evaluations and its search within seconds. Only the arithmetic on one tile is
not interrupted, which takes 2.5 s at the largest `tile`", and P70.

Cause. The verdict is made by `program.output` (crates/executor/src/worker.rs:120), after the kernel has returned,
and so outside of the run's stop flag and of its watch on memory. It calls `Gradient::new`
(crates/likelihood/src/evaluation.rs:325), which has no checkpoint. Its time goes on `Pools::matrix`
(crates/problem/src/landmarks.rs:228), twice and more for each parameter of a scale, and on `check::form` for each
level of the effects.

A right program stops within a few seconds of processor time, as it does when the same request is cancelled while its
graph runs.
"""

import time

import numpy as np
from _limits_common import POINT, nodes_of, square, upload
from _node_and_children import cpu_seconds
from verdict import verdict

ROWS, LONGEST = 2500, 6
rng = np.random.default_rng(1)
covariates, scale = [f"c{nth}" for nth in range(100)], [f"s{nth}" for nth in range(8)]
data = square(ROWS) | {name: rng.standard_normal(ROWS) for name in covariates + scale}
point = POINT | {f"scale_{name}": 0.05 for name in scale}


def lingers(cluster, dataset, progress):
    """The node's processor time after a cancellation, which comes once the evaluation has been so far for a moment."""
    fit = cluster.new_fit(dataset)
    seq = cluster.submit(fit, point, gradient=True, scale=scale, mean={"covariates": covariates})
    path = f"/v1/fits/{fit}/evaluations/{seq}"
    reached = None
    while (seen := cluster.request("GET", f"{path}?wait=0.02"))["state"] in ("queued", "running"):
        if seen.get("progress", 0) >= progress:
            reached = reached or cpu_seconds(cluster)
            if progress < 0.9 or cpu_seconds(cluster) > reached + 1.5:
                break
    else:
        assert seen["state"] == "saved", seen
        return 0
    assert cluster.request("POST", f"{path}/cancel", b"")["error"]["code"] == "cancelled"
    began = now = cpu_seconds(cluster)
    while now - began < 60:
        time.sleep(2)
        before, now = now, cpu_seconds(cluster)
        if now - before < 0.06:
            break
    return now - began


with nodes_of(1, 2048) as cluster:
    dataset = upload(cluster, data)
    early = lingers(cluster, dataset, 0.001)
    assert early < LONGEST, early
    late = lingers(cluster, dataset, 0.99)
verdict(
    late > LONGEST,
    f"cancelled at a progress of 0.99, the node computed for {late:.1f} s more; cancelled early, for {early:.1f} s",
)
