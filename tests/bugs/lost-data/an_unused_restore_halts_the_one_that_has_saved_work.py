"""A backup is restored on seed 0 and then on seed 1. Seed 1 is started and saves a result, and seed 2 joins it. Then seed 0 is started.

The cluster of two halts, and the restore that never took work serves and denies the result. The argument is the pause before seed 0 starts.
"""

import shutil
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    dataset, backup = nodes.upload(sites(40)), nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    for node in 0, 1:
        assert cholla("restore", backup, "--data", nodes.data(node), "--address", nodes.addresses[node]).returncode == 0
    nodes.restart(1)
    fit = nodes.new_fit(dataset, 1)
    assert nodes.evaluate(fit, POINT, 1)["state"] == "saved"
    nodes.start(2)
    time.sleep(float(sys.argv[1]) if sys.argv[1:] else 0.2)
    nodes.start(0)
    time.sleep(12)
    halted = [node for node in range(3) if (nodes.data(node) / "second-cluster").exists()]
    answers = [patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node, timeout=2), 0) for node in range(3)]
seen = [it["state"] if isinstance(it, dict) else getattr(it, "code", "no answer") for it in answers]
verdict("not_found" in seen or "saved" not in seen, f"nodes {halted} have halted, and the result is {seen}")
