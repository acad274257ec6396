"""A recovery is made under a clock that is an hour ahead, works, and is lost. A node that remembers it outranks the
next recovery. That must deny nothing, and one more `cholla recover` must bring the result back (docs/operations.md).
"""

import os
import time
from unittest import mock

import _storage_nodes
from _clock_ahead import prepare_leap
from _storage_nodes import Nodes
from cluster import wait_until
from samples import POINT, sites
from verdict import needs, verdict

needs("gcc")
with Nodes(4, seeds=4) as nodes:
    nodes.give(nodes.init(0, 1))
    nodes.restart(0, 1)
    fit = nodes.new_fit(nodes.upload(sites(30)))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    time.sleep(2)
    nodes.kill(0, 1)
    prepare_leap(nodes.directory, "CLOCK_REALTIME").touch()
    with mock.patch.dict(os.environ, LD_PRELOAD=_storage_nodes.ENVIRONMENT.pop("LD_PRELOAD")):
        assert nodes.recover(1, 2).returncode == 0
    nodes.restart(1, 2)
    nodes.kill(1, 2)
    nodes.start(1, 3)
    wait_until(lambda: "waiting for the voters" in nodes.log(3).read_text(), "node 3 to hear of the recovery")
    nodes.kill(1)

    assert nodes.recover(0, 3).returncode == 0
    nodes.start(0)
    seen = [nodes.state(fit, 0, 10)]
    nodes.kill(0)
    assert nodes.recover(0, 3).returncode == 0
    nodes.start(0)
    seen.append(nodes.state(fit, 0, 60))
verdict("not_found" in seen or seen[1] != "saved", f"the two recoveries give {seen}; right is saved in the end")
