"""A cluster moves to new machines by a backup and a restore, and saves results there. The old machines then boot on their old
folders, with seeds that now lead to the new machines. Both clusters serve, and one denies what the other saved.

Of two clusters with the same secret and seeds, one should halt.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(6, seeds=3) as nodes:
    new = nodes.addresses[3:]
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    assert cholla("restore", backup, "--data", nodes.data(3), "--address", new[0]).returncode == 0
    nodes.seed_addresses = new
    nodes.restart(3, 4, 5)
    nodes.await_voters(3, node=3)
    assert nodes.evaluate(fit, POINT, node=3)["state"] == "saved"
    nodes.start(0, 1, 2)
    time.sleep(8)
    read = lambda node: str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 30))[:230]
    in_use, abandoned = read(3), read(0)
    halted = [node for node in range(6) if (nodes.data(node) / "second-cluster").exists()]

verdict(not halted and in_use != abandoned, f"halted: {halted}; the cluster in use says: {in_use}; the abandoned one says: {abandoned}")
