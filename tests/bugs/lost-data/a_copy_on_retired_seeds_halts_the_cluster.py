"""Two retired seeds are reused in a restored copy. One of the copy's nodes is started with the real cluster's command line,
and its call at the third seed halts the real cluster.

A right cluster is never halted by its own copy.
"""

import signal
import time

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3) as real, Nodes(3, seeds=3) as copy:
    real.found()
    real.restart(3, 4)
    real.await_voters(5)
    fit = real.new_fit(real.upload(sites(50)))
    assert real.command("backup", real.directory / "backup").returncode == 0
    assert real.evaluate(fit, POINT)["state"] == "saved"
    for seed in (0, 1):
        real.kill(seed, sent=signal.SIGTERM)
        assert real.processes[seed].returncode == 0

    copy.addresses[1:3] = real.addresses[:2]
    copy.give(copy.restore(real.directory / "backup", 0, 1, 2))
    copy.restart(0, 1, 2)
    copy.await_voters(3)
    copy.kill(0)
    copy.seed_addresses = real.addresses[:3]
    copy.restart(0)
    time.sleep(3)
    read = [real.state(fit, node, 15) for node in range(2, 5)]

verdict(read != ["saved"] * 3, f"the cluster's nodes say {read}")
