"""A cluster moves to new machines by a backup and a restore, and saves results there. The old machines then boot on their old
folders, with seeds that now lead to the new machines. Both clusters serve, and one denies what the other saved.

Right old machines do not start with the new key. With their own, they refuse the new token.
"""

import signal
import time

from _storage_nodes import Nodes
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
    refusals = [nodes.refusal_to_start(node) for node in range(3)]
    nodes.kill(0, 1, 2)
    nodes.give(former, 0, 1, 2)
    nodes.start(0, 1, 2)
    time.sleep(8)
    in_use, abandoned = nodes.state(fit, 3, 30), nodes.state(fit, 0, 30)

verdict(
    (in_use, abandoned) != ("saved", "unauthorized") or not all("the key is of another" in it for it in refusals),
    f"the cluster in use says: {in_use}; the abandoned one says: {abandoned}, and with the new key {refusals}",
)
