"""While the cluster is down, a backup is restored on its first seed, with the same command line, and a new node joins that.
When the other two seeds return, the new node's call halts them, and only the copy answers. It denies a saved result.

A right copy halts itself, as the manual says, and the cluster goes on.
"""

import shutil
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.kill(0)
    nodes.new_fit(nodes.upload(sites(60), node=1), node=1)
    nodes.kill(1, 2)

    shutil.rmtree(nodes.data(0))
    assert cholla("restore", nodes.directory / "backup", "--data", nodes.data(0), "--address", nodes.addresses[0]).returncode == 0
    nodes.restart(0, 3)
    nodes.await_voters(2)
    nodes.start(1, 2)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=1)["state"], 30)
    deadline = time.monotonic() + 20
    while (halted := [node for node in range(4) if (nodes.data(node) / "second-cluster").exists()]) != [0, 3]:
        if time.monotonic() > deadline:
            break
        time.sleep(0.2)

verdict(read != "saved" or halted != [0, 3], f"an old seed says {read}; halted nodes: {halted}")
