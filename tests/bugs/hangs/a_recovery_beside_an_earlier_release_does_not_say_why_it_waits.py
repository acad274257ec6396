"""Of three nodes of 5f7bdd7f, one is lost. A survivor is upgraded and recovered, with the other as its second voter.
That one cannot read the recovered log, and both say only that there is no quorum.

A right program says which node must be upgraded. It needs the program of 5f7bdd7f."""

import time

import _storage_nodes
import cluster
from _operator_nodes import earlier
from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

later, _storage_nodes.BINARY = _storage_nodes.BINARY, earlier("5f7bdd7f")
with Nodes(3, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(30)))
    nodes.evaluate(fit, POINT)
    # So node 0 has the longer log.
    nodes.kill(1)
    patiently(lambda: nodes.upload(sites(40)), 60)
    nodes.kill(0, 2)
    nodes.start(1)
    _storage_nodes.BINARY = cluster.BINARY = later
    assert nodes.recover(0, 1).returncode == 0
    nodes.start(0)
    deadline, said = time.monotonic() + 90, ""
    while not (nodes.addresses[1] in said and "upgrade it" in said) and time.monotonic() < deadline:
        said = str(patiently(lambda: nodes.request("GET", "/v1/ready"), 0))
        time.sleep(0.5)
    nodes.kill(1)
    nodes.start(1)
    assert nodes.state(fit, 0, 120) == "saved", "the upgrade does not end the wait"
verdict("upgrade it" not in said, f"the recovered node says: {said}")
