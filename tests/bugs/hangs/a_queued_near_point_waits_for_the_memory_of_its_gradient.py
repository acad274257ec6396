"""Four of five nodes just hold a point's gradient, and two are lost. A step of 1e-8 from a saved point is priced with a
gradient that nobody asked for, so it waits beside three idle nodes that could hold it, and is refused after ten
minutes.

It breaks N84: if the gradient for smoothing is refused for memory, the cluster takes differences.

A right program answers the step, in line with its base.
"""

import tempfile

from _record_margin import largest_accepted, point
from _runtime_scenes import outcome_within
from cluster import Cluster, members, wait_until
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(5, folder, threads=1, flags=["--memory", "256MiB"]) as cluster:
    dataset, rows = largest_accepted(cluster, 1_000, 5_900, gradient=True)
    fit = cluster.new_fit(dataset)
    base = cluster.evaluate(fit, point(0.1))
    assert base["state"] == "saved", base
    leader = next(cluster.urls.index(url) for url, it in members(cluster).items() if it["role"] == "leader")
    lost = [node for node in range(1, 5) if node != leader][:2]
    for node in lost:
        cluster.kill(node)
    wait_until(lambda: len(members(cluster)) == 3, "the eviction")
    control = cluster.evaluate(cluster.new_fit(dataset), point(0.1 + 1e-8))
    assert control["state"] == "saved", control
    near = outcome_within(cluster, fit, cluster.submit(fit, point(0.1 + 1e-8)), 45)
    if near["state"] == "running":
        near = cluster.result(fit, near["seq"])

verdict(
    near["state"] != "saved" or "smoothed_from" not in near["report"],
    f"on {rows} sites, the step was {near['state']} ({near.get('waiting_for') or near.get('error')})",
)
