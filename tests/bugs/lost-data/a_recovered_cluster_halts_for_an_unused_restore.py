"""An old backup is tried on seed 0. The cluster in use is restored on seed 1, grows to three voters and saves results.

It goes down, seed 2 is gone for good, and seed 1 is recovered. Seed 0 boots and waits. Seed 1 is started, and node 3 ten seconds later.
Both seeds halt and nothing serves, though seed 1 has by far the longer log. With `--control`, seed 0 stays down.
"""

import shutil
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict


def ask():
    answers = [patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node, timeout=2), 0) for node in range(4)]
    return [it["state"] if isinstance(it, dict) else getattr(it, "code", "no answer") for it in answers]


def work(node):
    for _ in range(10):
        fit = nodes.new_fit(dataset, node)
        assert nodes.evaluate(fit, POINT, node)["state"] == "saved"
    return fit


def restore(backup, node):
    assert cholla("restore", backup, "--data", nodes.data(node), "--address", nodes.addresses[node]).returncode == 0


with Nodes(4, seeds=3) as nodes:
    nodes.found()
    dataset, old, new = nodes.upload(sites(40)), nodes.directory / "old", nodes.directory / "new"
    assert nodes.command("backup", old).returncode == 0
    fit = work(0)
    assert nodes.command("backup", new).returncode == 0
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    restore(old, 0)
    nodes.restart(0)
    time.sleep(2)
    nodes.kill(0)
    restore(new, 1)
    nodes.restart(1, 2, 3)
    nodes.await_voters(3, node=1)
    fit = work(1)
    time.sleep(2)
    nodes.kill(1, 2, 3)
    assert cholla("recover", "--data", nodes.data(1), "--address", nodes.addresses[1], "--accept-loss").returncode == 0
    if "--control" not in sys.argv:
        nodes.start(0)
    time.sleep(1)
    nodes.start(1)
    time.sleep(10)
    before = ask()
    nodes.start(3)
    time.sleep(15)
    after = ask()
    halted = [node for node in range(4) if (nodes.data(node) / "second-cluster").exists()]
verdict("not_found" in before + after or "saved" not in after, f"nodes {halted} have halted; the result is {before}, and with node 3 {after}")
