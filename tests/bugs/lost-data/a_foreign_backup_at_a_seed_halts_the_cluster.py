"""A cluster's third seed loses its disk, and another cluster's backup is restored there, with the same command line. A new node joins that while the others
are down. When they are back, the cluster in use halts, and the copy serves on. A right cluster goes on.
"""

import shutil
import signal
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    backup = nodes.directory / "backup"
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    with Nodes(1, seeds=1) as other:
        other.found()
        assert other.command("backup", backup).returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    time.sleep(1)
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    shutil.rmtree(nodes.data(2))
    assert cholla("restore", backup, "--data", nodes.data(2), "--address", nodes.addresses[2]).returncode == 0
    nodes.restart(2, 3)
    nodes.await_voters(2, node=2)
    nodes.start(0, 1)
    time.sleep(10)
    read = lambda node: str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 5))[:60]
    in_use, copy = read(0), read(2)
    halted = [node for node in range(4) if (nodes.data(node) / "second-cluster").exists()]

verdict(in_use != "saved", f"halted: {halted}; the cluster in use says: {in_use}; the copy says: {copy}")
