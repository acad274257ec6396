"""A cluster of one is backed up, and restored on a seed of three. The third seed is the old machine, and is started with the
common command line, but still on its old folder. It serves as a second cluster, and saves another result under the same `seq`.

A right node halts itself, and the restored cluster goes on.
"""

import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    source = 2
    nodes.seed_addresses = [nodes.addresses[source]]
    nodes.data(source).mkdir()
    (nodes.data(source) / "found").touch()
    nodes.restart(source)
    fit = nodes.new_fit(nodes.upload(sites(50), node=source), node=source)
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup, node=source).returncode == 0
    nodes.kill(source)
    nodes.seed_addresses = None
    assert cholla("restore", backup, "--data", nodes.data(0), "--address", nodes.addresses[0]).returncode == 0
    nodes.restart(0, 1)
    nodes.await_voters(2)
    first = nodes.evaluate(fit, POINT)
    assert first["state"] == "saved"
    nodes.start(2)
    deadline = time.monotonic() + 30
    while not (nodes.data(2) / "second-cluster").exists() and time.monotonic() < deadline:
        time.sleep(0.2)
    second = patiently(lambda: nodes.evaluate(fit, POINT | {"variance": 3.0}, node=2), 1)
    halted = [node for node in range(3) if (nodes.data(node) / "second-cluster").exists()]
    show = lambda it: {k: it.get(k) for k in ("seq", "state", "loglik")} if isinstance(it, dict) else str(it)[:90]

verdict(isinstance(second, dict) or halted != [2], f"seed 0 saved {show(first)}; seed 2 saves {show(second)}; halted: {halted}")
