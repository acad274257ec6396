"""A node's only worker stops within a task, as on a page that a dead disk never delivers.

Its heartbeats go on, and it is never idle, so the run does not count as stuck. The run must go on without that node.
Here a debugger's call stops the thread.
"""

import ctypes
import os
import time
from pathlib import Path

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import needs, verdict

needs(root=True)
SEIZE, INTERRUPT, DETACH, ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
FIELDS = {"nodes": 3, "precision": "double", "tile": 1024}
ptrace = ctypes.CDLL(None).ptrace


def computed(thread):
    return int((thread / "schedstat").read_text().split()[0])


def stop_in_a_task(thread):
    """Tasks are long, and the time between them is spent asleep. So a thread that is in no system call is in one."""
    before, deadline = computed(thread), time.monotonic() + 300
    while True:
        assert time.monotonic() < deadline, "the worker was never seen to compute"
        if computed(thread) > before + 5e7:
            assert ptrace(SEIZE, int(thread.name), None, None) == 0
            ptrace(INTERRUPT, int(thread.name), None, None)
            os.waitpid(int(thread.name), ANY_THREAD)
            if (thread / "syscall").read_text().startswith("-1"):
                return
            ptrace(DETACH, int(thread.name), None, None)
        time.sleep(0.005)


with Nodes(3, seeds=3, memory="2GiB") as nodes:
    nodes.found()
    dataset = nodes.upload(sites(8_000))
    threads = Path(f"/proc/{nodes.processes[2].pid}/task").iterdir()
    worker = next(thread for thread in threads if (thread / "comm").read_text() == "worker-0\n")
    fit = nodes.new_fit(dataset)
    nodes.submit(fit, POINT, **FIELDS)
    stop_in_a_task(worker)
    try:
        for _ in range(18):
            harmed = nodes.request("GET", f"/v1/fits/{fit}/evaluations/0?wait=10")
    finally:
        ptrace(DETACH, int(worker.name), None, None)
    calm = nodes.evaluate(nodes.new_fit(dataset), POINT, **FIELDS)["loglik"]
verdict(abs(harmed.get("loglik", 0) / calm - 1) > 2e-8, f"after up to three minutes it is {harmed['state']}")
