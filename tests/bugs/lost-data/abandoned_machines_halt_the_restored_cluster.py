"""A cluster moves to new machines by a backup and a restore, and saves results there. The old machines then boot on their old
folders, with seeds that now lead to the new machines. The cluster in use halts.

A right one goes on.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(6, seeds=3) as nodes:
    new = nodes.addresses[3:]
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    former = nodes.keys[0]
    nodes.give(nodes.restore(backup, 3, 4, 5))
    nodes.seed_addresses = new
    nodes.restart(3, 4, 5)
    nodes.await_voters(3, node=3)
    assert nodes.evaluate(fit, POINT, node=3)["state"] == "saved"
    nodes.give(former, 0, 1, 2)
    nodes.start(0, 1, 2)
    time.sleep(8)
    read = lambda node: str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 30))[:230]
    in_use = read(3)

verdict(in_use != "saved", f"the cluster in use says: {in_use}")
