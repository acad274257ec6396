"""When all nodes have new addresses, `cholla recover` goes on without results that a living survivor has.

The survivor is no seed, so nobody calls it, and it calls the recovered node only in turn with all the old addresses. A node that
never voted joins sooner, and then objections are ignored. Three voters of five are lost here.

A right program takes no work, and names the survivor.
"""

import signal

from _storage_nodes import Nodes, patiently
from cluster import Refused, wait_until
from samples import POINT, sites
from verdict import verdict


def outcome(nodes, node):
    """Whether the node takes work or names a longer log, once it does either."""
    answer = patiently(lambda: nodes.request("GET", "/v1/ready", node=node), 0)
    if isinstance(answer, Refused) and "has saved results" in answer.message:
        return "refused"
    return isinstance(answer, dict) and "accepted"


with Nodes(7, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3, 4, 5, 6)
    nodes.await_voters(5)
    roles = {nodes.urls.index(it["url"]): it["role"] for it in nodes.status()["nodes"]}
    lagging = next(node for node in range(3) if roles[node] == "voter")
    *lost, survivor = (node for node in range(7) if node != lagging and roles[node] != "other")
    bystanders = [node for node in range(7) if roles[node] == "other"]
    fit = nodes.new_fit(nodes.upload(sites(50)))

    # With two voters of five down, the result needs the survivor's disk.
    nodes.kill(lagging, lost.pop(next(at for at, node in enumerate(lost) if roles[node] == "voter")))
    assert patiently(lambda: nodes.evaluate(fit, POINT, node=survivor), 60)["state"] == "saved"
    nodes.kill(*lost, survivor, *bystanders, sent=signal.SIGINT)

    nodes.addresses = [address.replace("127.0.0.1", "127.0.0.9") for address in nodes.addresses]
    assert nodes.recover(lagging, *bystanders).returncode == 0
    nodes.start(survivor, *bystanders)
    wait_until(lambda: isinstance(patiently(lambda: nodes.request("GET", "/v1/ready", node=survivor), 0), Refused), "its start")
    nodes.start(lagging)
    recovery = wait_until(lambda: outcome(nodes, lagging), "the recovered node's word")

verdict(recovery != "refused", f"a recovery that lacks a survivor's result was {recovery}")
