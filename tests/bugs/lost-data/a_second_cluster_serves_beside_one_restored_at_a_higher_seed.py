"""A cluster of eight was restored at its second seed, and its seeds have since lost their votes. All stop. The seeds lose their disks,
come up first, and are given `found`. When the others are back, both clusters serve for good.

A right second cluster halts, as the manual says.
"""

import shutil
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(8, seeds=3, flags=["--explicit-founding", "--failure-timeout=2"]) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    assert cholla("restore", backup, "--data", nodes.data(1), "--address", nodes.addresses[1]).returncode == 0
    nodes.restart(*range(8))
    nodes.await_voters(5)
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    for seed in range(3):
        nodes.processes[seed].terminate()
        nodes.processes[seed].wait()
    nodes.kill(*range(3, 8))
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    nodes.found()
    nodes.start(*range(3, 8))
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=3)["state"], 60)
    deadline = time.monotonic() + 20
    while (halted := [node for node in range(8) if (nodes.data(node) / "second-cluster").exists()]) != [0, 1, 2]:
        if time.monotonic() > deadline:
            break
        time.sleep(0.2)

verdict(read != "saved" or halted != [0, 1, 2], f"the older cluster says {read}; halted nodes: {halted}")
