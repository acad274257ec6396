"""One thread of one node stops while it prepares a run, as on a page that a dead disk never delivers.

The node's heartbeats go on, and no call that it makes times out. The run must go on without it. On a cluster of one it
starts again, and is refused if it needs what that thread holds. Here a debugger's call stops the thread.
"""

import contextlib
import ctypes
import os
import time
from pathlib import Path

from _storage_nodes import Nodes
from samples import sites
from verdict import needs, verdict

needs(root=True)
POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
SEIZE, INTERRUPT, DETACH, ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
ptrace = ctypes.CDLL(None).ptrace


def stop(thread):
    """False if it has ended first."""
    if ptrace(SEIZE, thread, None, None) != 0:
        return False
    ptrace(INTERRUPT, thread, None, None)
    return os.WIFSTOPPED(os.waitpid(thread, ANY_THREAD)[1])


def stop_preparation(process, earlier):
    """Stops and returns the first new thread that has computed for 20 ms."""
    deadline = time.monotonic() + 60
    while True:
        assert time.monotonic() < deadline, "no thread was seen to prepare"
        for thread in set(os.listdir(f"/proc/{process}/task")) - earlier:
            with contextlib.suppress(OSError):
                nanoseconds = int(Path(f"/proc/{process}/task/{thread}/schedstat").read_text().split()[0])
                if nanoseconds > 2e7 and stop(int(thread)):
                    return int(thread)


def outcome(count):
    with Nodes(count, seeds=count, memory="2GiB") as nodes:
        nodes.found()
        dataset, process = nodes.upload(sites(60_000)), nodes.processes[count - 1].pid
        fit, earlier = nodes.new_fit(dataset), set(os.listdir(f"/proc/{process}/task"))
        nodes.submit(fit, POINT, nodes=count)
        thread = stop_preparation(process, earlier)
        try:
            for _ in range(18):
                harmed = nodes.request("GET", f"/v1/fits/{fit}/evaluations/0?wait=10")
        finally:
            ptrace(DETACH, thread, None, None)
        if count == 1 and "stood still" in harmed.get("error", {}).get("message", ""):
            return "right"
        calm = nodes.evaluate(nodes.new_fit(dataset), POINT)["loglik"]
        return "right" if abs(harmed.get("loglik", 0) / calm - 1) < 2e-8 else harmed["state"]


seen = outcome(3), outcome(1)
verdict(seen != ("right", "right"), f"after three minutes it is {seen[0]} on three nodes, and {seen[1]} on one")
