"""A cluster of five was restored at its second seed, and its other seeds have since lost their votes. All stop. The seeds lose their disks,
come up first, and are given `found`. One of the other nodes comes back. The second cluster serves on, and denies saved results.

A right second cluster refuses the first one's token, and does not take in its node.
"""

import shutil
import time

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3, flags=["--failure-timeout=2"]) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    nodes.give(nodes.restore(backup, 1, 0, 2))
    nodes.restart(*range(5))
    time.sleep(4)
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    for seed in 0, 2:
        nodes.processes[seed].terminate()
        nodes.processes[seed].wait()
    time.sleep(1)
    assert set(nodes.status(3)["voters"]) == {nodes.ids(3)[node] for node in (1, 3, 4)}
    nodes.kill(1, 3, 4)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    nodes.give(nodes.init(0, 1, 2), 0, 1, 2)
    nodes.restart(0, 1, 2)
    nodes.start(3)
    first = nodes.state(fit, 3, 5)
    second = [nodes.state(fit, node, 20) for node in range(3)]

verdict(
    second != ["unauthorized"] * 3 or first != "unavailable",
    f"the second cluster says {second}, and the node of the first {first}",
)
