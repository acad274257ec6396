"""Amid a rolling upgrade from 5f7bdd7f, a finite difference fails for good as `too_large`, though its base was just
answered. It takes a leader that has not been upgraded, and a dataset whose value the cluster holds, but not its
gradient. The same step is answered before the upgrade, after it, and in a new fit. So an optimizer ends at its next
difference.

It breaks api.md, Finite differences ("That gradient never costs a point its answer"), N84, and the promise that work
goes on through an upgrade.

Cause: `neighbours::foreseen` and `sequel` (Ending::Unready) add the gradient without asking whether it fits. They count
on admission to hand a raised demand back (`Roster::waive_if_unheld`). The earlier leader has no such rule, and refuses.

A right program asks admission first while the leader may be of an earlier release.
"""

import tempfile

import cluster as harness
from _operator_nodes import earlier
from _record_margin import largest_accepted, point
from cluster import Cluster, members
from verdict import verdict


def upgrade(node):
    cluster.kill(node)
    harness.wait_until(lambda: not harness.is_listening(cluster, node), "its end")
    cluster.nodes[node]["command"][0] = later
    cluster.restart(node)


def step(node):
    fit = cluster.new_fit(dataset)
    assert cluster.evaluate(fit, point(0.1), node)["state"] == "saved"
    return cluster.evaluate(fit, point(0.1 + 1e-8), node)


later, harness.BINARY = harness.BINARY, str(earlier("5f7bdd7f"))
with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, threads=1, flags=["--memory", "256MiB"]) as cluster:
    dataset, rows = largest_accepted(cluster, 1_000, 5_900)
    leader = next(cluster.urls.index(url) for url, it in members(cluster).items() if it["role"] == "leader")
    first, second = (node for node in range(3) if node != leader)
    assert step(first)["state"] == "saved", "before the upgrade"
    upgrade(first)
    upgrade(second)
    amid = step(first)
    upgrade(leader)
    assert step(first)["state"] == "saved", "after the upgrade"

verdict(amid["state"] != "saved", f"on {rows} sites, the step was {amid['state']} {amid.get('error', '')}")
