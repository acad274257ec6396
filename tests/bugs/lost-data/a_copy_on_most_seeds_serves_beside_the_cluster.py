"""While the cluster is down, a backup is restored on two seeds that had lost their seats, with the same command line.
The cluster comes back without them, and both serve for good.

A right copy refuses the cluster's token, and the cluster goes on.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    for seed in (1, 2):
        nodes.kill(seed, sent=signal.SIGTERM)
        assert nodes.processes[seed].returncode == 0
        shutil.rmtree(nodes.data(seed))
    nodes.kill(0, 3, 4)

    nodes.give(nodes.restore(nodes.directory / "backup", 1, 2), 1, 2)
    nodes.restart(1, 2)
    nodes.start(0, 3, 4)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 30)
    copy = [nodes.state(fit, node, 20) for node in (1, 2)]

verdict(read != "saved" or copy != ["unauthorized"] * 2, f"the old seed says {read}; the copy says {copy}")
