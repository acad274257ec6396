"""A cluster of five was restored at its second seed, and its other seeds have since lost their votes. All stop. The seeds lose their disks,
come up first, and are given `found`. One of the other nodes comes back. The second cluster serves on, and denies saved results.

A right second cluster halts as soon as an older node reaches it (P48). With the argument `control`, both other nodes come back.
"""

import shutil
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3, flags=["--explicit-founding", "--failure-timeout=2"]) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    assert cholla("restore", backup, "--data", nodes.data(1), "--address", nodes.addresses[1]).returncode == 0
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
    nodes.found()
    nodes.start(*((3, 4) if "control" in sys.argv else (3,)))
    deadline = time.monotonic() + 20
    while (halted := [node for node in range(5) if (nodes.data(node) / "second-cluster").exists()]) != [0, 1, 2]:
        if time.monotonic() > deadline:
            break
        time.sleep(0.2)
    second = str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 1))[:70]

verdict(halted != [0, 1, 2], f"the second cluster says {second}; halted nodes: {halted}")
