"""A backup that is tried out elsewhere, with the same secret, takes an emptied node of the real cluster for its own.

The restored cluster calls at its former members' addresses, and a blank node believes the first caller. At its usual address
and with its usual seeds, that node then denies saved results. Here the copy also names it as a seed, so it is sure to be called.

A right node joins the cluster of its key.
"""

import shutil
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3) as real, Nodes(2, seeds=2) as drill:
    real.found()
    fit = real.new_fit(real.upload(sites(100)))
    assert real.command("backup", real.directory / "backup").returncode == 0
    assert real.evaluate(fit, POINT)["state"] == "saved"
    real.kill(0, 1, 2)

    drill.give(drill.restore(real.directory / "backup", 0, 1))
    drill.addresses, drill.seeds = [*drill.addresses, real.addresses[2]], 3
    drill.restart(0, 1)
    shutil.rmtree(real.data(2))
    real.start(2)
    time.sleep(3)
    real.start(0, 1)
    read = patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0", node=2)["state"], 60)

verdict(read != "saved", f"the node with the new disk says of a saved result: {read}")
