"""A restored cluster of three gets a fourth node, whose seeds name two living nodes and one that is down.

The new node rightly waits for that seed, and ignores the answers to its heartbeats. But the leader enrols it on the first of them,
and hears it for ever. It is put into gangs, never learns of that, and the evaluations of the sound nodes hang.
With `--not-restored` the cluster is the founded one. With `--no-node` nothing is added.
"""

import shutil
import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import verdict

PATIENCE = 60

with Nodes(5, seeds=3) as nodes:
    nodes.found()
    dataset, backup = nodes.upload(sites(300)), nodes.directory / "backup"
    if "--not-restored" not in sys.argv:
        assert nodes.command("backup", backup).returncode == 0
        nodes.kill(0, 1, 2, sent=signal.SIGINT)
        for node in range(3):
            shutil.rmtree(nodes.data(node))
        nodes.give(nodes.restore(backup, 0, 1, 2))
        nodes.restart(0, 1, 2)
    nodes.await_voters(3)
    assert nodes.evaluate(nodes.new_fit(dataset), POINT)["state"] == "saved"

    if "--no-node" not in sys.argv:
        nodes.seed_addresses = [nodes.addresses[node] for node in (0, 1, 4)]
        nodes.start(3)
    time.sleep(6)
    is_ready = isinstance(patiently(lambda: nodes.request("GET", "/v1/ready", node=3), 0), dict)
    members = len(nodes.status()["nodes"])

    fits = [nodes.new_fit(dataset) for _ in range(8)]
    paths = [f"/v1/fits/{fit}/evaluations/{nodes.submit(fit, point(step))}" for step, fit in enumerate(fits)]
    deadline = time.monotonic() + PATIENCE
    while (unsaved := [it for it in (nodes.request("GET", path) for path in paths) if it["state"] != "saved"]) and time.monotonic() < deadline:
        time.sleep(1)
    why = {str(it.get("error") or it.get("waiting_for") or it["state"]) for it in unsaved}
verdict(
    bool(unsaved),
    f"{members} members, the added node ready: {is_ready}; {len(unsaved)} of 8 small evaluations are not saved after {PATIENCE} s {why or ''}; all should be",
)
