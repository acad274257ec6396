"""Every seed has lost its disk, and the cluster's other nodes are down. A restored copy runs elsewhere, with the cluster's secret and
seeds. The seeds join it, and deny a result that was saved after the backup.

Right seeds wait for the cluster of their key.
"""

import shutil

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3) as real, Nodes(2, seeds=2) as copy:
    real.found()
    real.restart(3, 4)
    real.await_voters(5)
    fit = real.new_fit(real.upload(sites(50)))
    assert real.command("backup", real.directory / "backup").returncode == 0
    assert real.evaluate(fit, POINT)["state"] == "saved"
    real.kill(*range(5))

    copy.give(copy.restore(real.directory / "backup", 0, 1))
    copy.restart(0, 1)
    copy.await_voters(2)
    copy.new_fit(copy.upload(sites(60)))
    copy.kill(0, 1)
    copy.seed_addresses = real.addresses[:3]
    copy.restart(0, 1)

    for seed in range(3):
        shutil.rmtree(real.data(seed))
    real.start(0, 1, 2)
    read = patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 60)

verdict(read != "saved" and getattr(read, "code", "") != "unavailable", f"of the saved result an emptied seed says {read}")
