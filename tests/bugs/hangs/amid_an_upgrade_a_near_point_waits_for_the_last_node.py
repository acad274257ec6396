"""Three of five nodes have been upgraded, the leader among them. They are idle, and hold a point's value. But a finite
difference stays queued, and holds up its fit, for as long as no further node is upgraded.

It breaks api.md, Finite differences ("That gradient never costs a point its answer"), and `waive_if_unheld`'s own rule
that a raised demand "waits for nobody". 5f7bdd7f adds no gradient while builds differ.

Cause: `admit` (record/src/admission/mod.rs) makes its `Roster` before it drops the nodes of the rarer build. So the
gradient, which needs four, counts as held, though no gang can have them. `State::memories` counts them too.

A right program judges extras by the nodes that can be given work.
"""

import tempfile

import cluster as harness
from _operator_nodes import earlier
from _record_margin import largest_accepted, point
from _runtime_scenes import outcome_within
from cluster import Cluster, members, wait_until
from verdict import verdict


def leader():
    return next((cluster.urls.index(url) for url, it in members(cluster).items() if it["role"] == "leader"), None)


def restart(node, program):
    cluster.kill(node)
    wait_until(lambda: not harness.is_listening(cluster, node), "its end")
    cluster.nodes[node]["command"][0] = program
    cluster.restart(node)
    wait_until(lambda: len(members(cluster)) == 5 and leader() is not None, "all five")


later, harness.BINARY = harness.BINARY, earlier("5f7bdd7f")
with tempfile.TemporaryDirectory() as folder, Cluster(5, folder, threads=1, flags=["--memory", "256MiB"]) as cluster:
    dataset = largest_accepted(cluster, 1_000, 5_900, gradient=True)[0]
    fit = cluster.new_fit(dataset)
    assert all(cluster.evaluate(fit, point(it))["state"] == "saved" for it in (0.2, 0.2 + 1e-8)), "with one build"
    for node in range(3):
        restart(node, later)
    while (node := leader()) in (3, 4):
        restart(node, harness.BINARY)
    assert cluster.evaluate(fit, point(0.1))["state"] == "saved"
    near = outcome_within(cluster, fit, cluster.submit(fit, point(0.1 + 1e-8)), 20)
    assert cluster.evaluate(cluster.new_fit(dataset), point(0.1 + 1e-8))["state"] == "saved", "the control"
    if near["state"] == "running":
        near = cluster.result(fit, near["seq"])

verdict(near["state"] != "saved", f"after 20 s the step was {near['state']} ({near.get('waiting_for')})")
