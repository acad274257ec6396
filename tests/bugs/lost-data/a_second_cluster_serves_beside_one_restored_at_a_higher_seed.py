"""A cluster of eight was restored at its second seed, and its seeds have since lost their votes. All stop. The seeds lose their disks,
come up first, and are given `found`. When the others are back, both clusters serve for good.

A right second cluster refuses the first one's token, and the first goes on.
"""

import shutil

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(8, seeds=3, flags=["--failure-timeout=2"]) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    nodes.give(nodes.restore(backup, 1, 0, 2))
    nodes.restart(*range(8))
    nodes.await_voters(5)
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    for seed in range(3):
        nodes.processes[seed].terminate()
        nodes.processes[seed].wait()
    nodes.kill(*range(3, 8))
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    nodes.give(nodes.init(0, 1, 2), 0, 1, 2)
    nodes.restart(0, 1, 2)
    nodes.start(*range(3, 8))
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=3)["state"], 60)
    second = [nodes.state(fit, node, 20) for node in range(3)]

verdict(read != "saved" or second != ["unauthorized"] * 3, f"the older cluster says {read}, and the second {second}")
