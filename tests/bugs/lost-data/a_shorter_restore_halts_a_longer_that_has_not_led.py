"""An old backup is restored on seed 0, tried and stopped. A newer one is restored on seed 1, with more results.

Seed 0 boots again, and waits for its seeds. Seed 1 is started: it halts, though its log is the longer. Once seed 2 is up, 0 denies the results.
With `--recover`, seed 1 has grown to two voters and saved the results itself, and is recovered after losing seed 2.
With `--control`, seed 1 leads before seed 0 boots.
"""

import shutil
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict


def ask():
    answers = [patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node, timeout=2), 0) for node in range(3)]
    return [it["state"] if isinstance(it, dict) else getattr(it, "code", "no answer") for it in answers]


def work(node):
    for _ in range(10):
        fit = nodes.new_fit(dataset, node)
        assert nodes.evaluate(fit, POINT, node)["state"] == "saved"
    return fit


def restore(backup, node):
    assert cholla("restore", backup, "--data", nodes.data(node), "--address", nodes.addresses[node]).returncode == 0


with Nodes(3, seeds=3) as nodes:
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
    if "--recover" in sys.argv:
        nodes.restart(1, 2)
        nodes.await_voters(2, node=1)
        fit = work(1)
        nodes.kill(1, 2)
        shutil.rmtree(nodes.data(2))
        done = cholla("recover", "--data", nodes.data(1), "--address", nodes.addresses[1], "--accept-loss")
        assert done.returncode == 0, done
    if "--control" in sys.argv:
        nodes.start(1)
        time.sleep(10)
        nodes.start(0)
    else:
        nodes.start(0)
        time.sleep(1)
        nodes.start(1)
    time.sleep(10)
    before = ask()
    nodes.start(2)
    time.sleep(10)
    after = ask()
    halted = [node for node in range(3) if (nodes.data(node) / "second-cluster").exists()]
verdict("not_found" in before + after or "saved" not in after, f"nodes {halted} have halted; the result is {before}, and with seed 2 {after}")
