"""Five nodes, of which the last has a result that a recovery has left out."""

import time

from _storage_nodes import patiently
from cluster import wait_until
from samples import POINT, sites


def readiness(nodes, node, seconds=0):
    return patiently(lambda: nodes.request("GET", "/v1/ready", node=node), seconds)


def recover_without_node_4(nodes, *workers):
    """Node 4 saves a result and stops. Nodes 0 to 2 are recovered without it, and are ready. Returns the fit."""
    nodes.give(nodes.init(0, 1, 4))
    nodes.restart(0, 1, 4)
    fit = nodes.new_fit(nodes.upload(sites(30)))
    time.sleep(2)
    nodes.kill(0)
    assert patiently(lambda: nodes.evaluate(fit, POINT, 1), 30)["state"] == "saved"
    time.sleep(2)
    nodes.kill(1, 4)
    nodes.wipe(1)
    nodes.recover(0, 1, 2)
    nodes.restart(0, 1, 2, *workers)
    return fit


def recover_node_4(nodes):
    """Makes and starts a rival recovery, which the working cluster is to refuse."""
    assert nodes.recover(4, 0, 1).returncode == 0
    nodes.start(4)


def await_advice(nodes):
    """Waits until node 4 names a log that has more than a recovery kept."""
    wait_until(lambda: "recover from its folder" in str(readiness(nodes, 4)), "node 4's advice")
