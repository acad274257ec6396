"""A restored copy runs elsewhere, and is then given the real cluster's command line. An emptied seed starts before the
other two, and joins the copy. It then denies a saved result.

A right node waits for its seeds.
"""

import shutil
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3) as real, Nodes(2, seeds=2) as copy:
    real.found()
    fit = real.new_fit(real.upload(sites(50)))
    assert real.command("backup", real.directory / "backup").returncode == 0
    assert real.evaluate(fit, POINT)["state"] == "saved"
    real.kill(0, 1, 2)

    copy.give(copy.restore(real.directory / "backup", 0, 1))
    copy.restart(0, 1)
    copy.await_voters(2)
    copy.new_fit(copy.upload(sites(60)))
    copy.kill(0, 1)
    copy.seed_addresses = real.addresses
    copy.restart(0, 1)

    shutil.rmtree(real.data(2))
    real.start(2)
    time.sleep(3)
    real.start(0, 1)
    read = patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0", node=2)["state"], 60)

verdict(read != "saved", f"the node with the new disk says of a saved result: {read}")
