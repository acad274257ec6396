"""A newer backup is tried on seed 0 and given up. An older one is restored on seed 1, grows to three voters and saves a result.

It goes down, seed 2 is gone for good, and seed 1 is recovered. Seed 0 boots, then seed 1, then node 3. Both seeds halt.
With `--control`, seed 0 stays down.
"""

import shutil
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict


def ask():
    answers = [patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node, timeout=2), 0) for node in everyone]
    return [it["state"] if isinstance(it, dict) else getattr(it, "code", "no answer") for it in answers]


def work(node, fits=1):
    for _ in range(fits):
        fit = nodes.new_fit(dataset, node)
        assert nodes.evaluate(fit, POINT, node)["state"] == "saved"
    return fit


def restore(backup, node, address):
    assert cholla("restore", backup, "--data", nodes.data(node), "--address", nodes.addresses[address]).returncode == 0


def lose_all():
    nodes.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(nodes.data(node))


everyone = range(4)
with Nodes(4, seeds=3) as nodes:
    nodes.found()
    dataset, old, new = nodes.upload(sites(40)), nodes.directory / "old", nodes.directory / "new"
    assert nodes.command("backup", old).returncode == 0
    work(0, 30)
    assert nodes.command("backup", new).returncode == 0
    lose_all()
    restore(new, 0, 0)
    nodes.restart(0)
    time.sleep(2)
    nodes.kill(0)
    restore(old, 1, 1)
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
    time.sleep(3)
    nodes.start(3)
    time.sleep(18)
    after = ask()
    halted = [node for node in everyone if (nodes.data(node) / "second-cluster").exists()]
verdict("not_found" in after or "saved" not in after, f"nodes {halted} have halted; the result is {after}")
