"""The very same `cholla restore`, with seed 0's address, is run on every seed, and on seed 0 last.

Seed 0 halts for folders that can never lead, so nothing serves. With `--control`, seed 0 is restored first.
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


everyone = range(3)
with Nodes(3, seeds=3) as nodes:
    nodes.found()
    dataset, backup = nodes.upload(sites(40)), nodes.directory / "backup"
    fit = work(0)
    assert nodes.command("backup", backup).returncode == 0
    lose_all()
    for node in [0, 1, 2] if "--control" in sys.argv else [2, 1, 0]:
        restore(backup, node, 0)
    nodes.start(2, 1)
    time.sleep(1)
    nodes.start(0)
    time.sleep(15)
    after = ask()
    halted = [node for node in everyone if (nodes.data(node) / "second-cluster").exists()]
verdict("not_found" in after or "saved" not in after, f"nodes {halted} have halted; the result is {after}")
