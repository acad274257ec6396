"""A cluster moves by a backup and a restore to two new machines and one old one, which is emptied. The other two old machines then boot with the
new seeds. The cluster in use halts, and the abandoned one serves. A right one goes on."""

import shutil
import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

new = [3, 4, 2]
with Nodes(5, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", backup := nodes.directory / "backup").returncode == 0
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    shutil.rmtree(nodes.data(2))
    former = nodes.keys[0]
    nodes.give(nodes.restore(backup, *new))
    nodes.seed_addresses = [nodes.addresses[it] for it in new]
    nodes.restart(*new)
    nodes.await_voters(3, node=3)
    assert nodes.evaluate(fit, POINT, node=3)["state"] == "saved"
    nodes.give(former, 0, 1)
    nodes.start(0, 1)
    time.sleep(10)
    in_use = str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=3)["state"], 5))[:60]

verdict(in_use != "saved", f"the cluster in use says: {in_use}")
