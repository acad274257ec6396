"""Two retired seeds are reused in a restored copy. A node that is added to the real cluster joins the copy, and its call halts the real one.

A right node joins the third seed, which still has the same seeds as itself.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(7, seeds=3) as real, Nodes(4, seeds=3) as copy:
    real.found()
    real.restart(3, 4, 5)
    real.await_voters(5)
    dataset = real.upload(sites(50))
    fit = real.new_fit(dataset)
    assert real.command("backup", real.directory / "backup").returncode == 0
    assert real.evaluate(fit, POINT)["state"] == "saved"
    for seed in (0, 1):
        real.kill(seed, sent=signal.SIGTERM)
        assert real.processes[seed].returncode == 0

    copy.addresses[1:3] = real.addresses[:2]
    copy.give(copy.restore(real.directory / "backup", 0, 1, 2))
    copy.restart(0, 1, 2, 3)
    copy.await_voters(3)

    real.restart(6)
    time.sleep(5)
    read = [patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 15) for node in (3, 6)]

verdict(read != ["saved"] * 2, f"an old node and the added one say {read}")
