"""A cluster's third seed loses its disk, and another cluster's backup is restored there, with the same command line. A new node joins that while the others
are down. When they are back, the cluster in use halts, and the copy serves on.

A right cluster serves without its third voter, and takes it back once it is emptied. The copy refuses its token.
"""

import shutil
import signal
import time

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    backup = nodes.directory / "backup"
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    with Nodes(1, seeds=1) as other:
        other.found()
        assert other.command("backup", backup).returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    time.sleep(1)
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    shutil.rmtree(nodes.data(2))
    nodes.give(nodes.restore(backup, 2, 3), 2, 3)
    nodes.restart(2, 3)
    nodes.start(0, 1)
    time.sleep(10)
    meanwhile = [nodes.state(fit, 0, 30), nodes.state(fit, 2, 5)]
    nodes.kill(2)
    nodes.give(nodes.keys[0], 2)
    refusal = nodes.refusal_to_start(2)
    nodes.kill(2)
    nodes.wipe(2)
    nodes.start(2)
    in_use = nodes.state(fit, 2, 30)

verdict(
    in_use != "saved" or meanwhile != ["saved", "unauthorized"] or "the key is of another" not in refusal,
    f"the cluster and the copy say {meanwhile}; the copy's folder with the cluster's key: '{refusal}'; emptied: {in_use}",
)
