"""A cluster of one is backed up, and restored on a seed of three. The third seed is the old machine, and is started with the
common command line, but still on its old folder. It serves as a second cluster, beside the restored one, and nobody halts.

A right node halts itself, as in 4f559c5. `twice`: the old folder is an abandoned first restore. `control`: it is emptied.
"""

import shutil
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    source = 3 if "twice" in sys.argv else 2
    nodes.seed_addresses = [nodes.addresses[source]]
    nodes.data(source).mkdir()
    (nodes.data(source) / "found").touch()
    nodes.restart(source)
    fit = nodes.new_fit(nodes.upload(sites(50), node=source), node=source)
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup, node=source).returncode == 0
    nodes.kill(source)
    nodes.seed_addresses = None
    for node in (2, 0) if "twice" in sys.argv else (0,):
        assert cholla("restore", backup, "--data", nodes.data(node), "--address", nodes.addresses[node]).returncode == 0
    nodes.restart(0, 1)
    nodes.await_voters(2)
    first = nodes.evaluate(fit, POINT)
    assert first["state"] == "saved"
    if "control" in sys.argv:
        shutil.rmtree(nodes.data(2))
    nodes.start(2)
    time.sleep(10)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=2)["state"], 3)
    second = patiently(lambda: nodes.evaluate(fit, POINT | {"variance": 3.0}, node=2), 1)
    halted = [node for node in range(3) if (nodes.data(node) / "second-cluster").exists()]
    show = lambda it: {k: it.get(k) for k in ("seq", "state", "loglik")} if isinstance(it, dict) else str(it)[:90]

verdict(isinstance(second, dict) and second["seq"] == first["seq"], f"seed 0 saved {show(first)}; seed 2 says of it: {str(read)[:80]}; and saves {show(second)}; halted: {halted}")
