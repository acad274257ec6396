"""Nobody reads one node's standard error, as under a stalled log collector, and the pipe fills. Its gangs'
evaluations must be saved.

Each node has two threads. With one, a blocked write would silence the whole node, and its work would simply move.
"""

import contextlib
import os
import subprocess
import time

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict


def evaluate(nodes, dataset):
    fit, began = nodes.new_fit(dataset), time.monotonic()
    nodes.submit(fit, POINT, nodes=4, tile=64)
    return nodes.request("GET", f"/v1/fits/{fit}/evaluations/0?wait=75"), time.monotonic() - began


with Nodes(4, seeds=3, flags=["--threads=2"]) as nodes:
    nodes.found()
    datasets = [nodes.upload(sites(900, seed)) for seed in range(5)]
    reader, writer = os.pipe()
    nodes.processes[3] = subprocess.Popen(nodes.command_of(3), stderr=writer, env=nodes.environment(3))
    nodes.await_ready(3)
    time.sleep(6)
    control, usual = evaluate(nodes, datasets[0])
    assert control["state"] == "saved" and control["report"]["nodes"] == 4, f"the control: {control}"

    # Stands for the 64 KiB of lines that the node has logged since its reader stopped. The node's own end still blocks.
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    for dataset in datasets[1:]:  # By luck both threads may block, and the work then moves.
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
        seen, seconds = evaluate(nodes, dataset)
        if seen["state"] != "saved":
            break
        os.read(reader, 1 << 20)
        nodes.await_ready(3)
        time.sleep(6)
    sound = sum(not it["silent"] for it in nodes.status()["nodes"])
verdict(
    seen["state"] != "saved",
    f"with one node's log stalled, an evaluation is {seen['state']} after {seconds:.0f} s, waiting for "
    f"{seen.get('waiting_for')!r}, "
    f"and the status shows {sound} answering nodes; before, it took {usual:.1f} s",
)
