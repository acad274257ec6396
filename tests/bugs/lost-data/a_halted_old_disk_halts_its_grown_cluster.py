"""One backup is restored on seed 0, tried and stopped, and then on seed 1. That grows to three voters and saves results.

After a power cut, seed 1 has its disk from before it grew. Seeds 0 and 1 boot first, and 1 halts. It then learns the lineage of the
cluster in use, and halts its two sound voters too. With `--control`, seed 0 stays down.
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
    dataset, backup, old = nodes.upload(sites(40)), nodes.directory / "backup", nodes.directory / "old"
    assert nodes.command("backup", backup).returncode == 0
    lose_all()
    restore(backup, 0, 0)
    nodes.restart(0)
    time.sleep(2)
    nodes.kill(0)
    restore(backup, 1, 1)
    shutil.copytree(nodes.data(1), old)
    nodes.restart(1, 2, 3)
    nodes.await_voters(3, node=1)
    fit = work(1, 10)
    time.sleep(2)
    nodes.kill(1, 2, 3)
    shutil.rmtree(nodes.data(1))
    old.rename(nodes.data(1))
    if "--control" not in sys.argv:
        nodes.start(0)
    time.sleep(1)
    nodes.start(1)
    time.sleep(3)
    nodes.start(2, 3)
    time.sleep(18)
    after = ask()
    halted = [node for node in everyone if (nodes.data(node) / "second-cluster").exists()]
verdict("not_found" in after or "saved" not in after, f"nodes {halted} have halted; the result is {after}")
