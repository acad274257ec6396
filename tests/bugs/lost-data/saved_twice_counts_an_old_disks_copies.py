"""Of three nodes one is down, and another comes back on an old disk. The status says that all is saved twice while a file is on one disk.

A right status counts a returning disk's copy only once it has been looked for. It needs root.
"""

import shutil
import signal
import subprocess
import time

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import metric, wait_until
from samples import sites
from verdict import needs, verdict

needs("nft", "tc", root=True)
network.isolate(0)
with Nodes(3, seeds=3, flags=["--failure-timeout=1"]) as nodes:
    files = lambda node: {it.name for it in (nodes.data(node) / "datasets").glob("?" * 64)}
    nodes.found()
    body = sites(50_000)
    for number in range(80):
        if number == 79:
            wait_until(lambda: len(files(1)) == 79, "the copies")
            nodes.kill(1, sent=signal.SIGINT)
            shutil.copytree(nodes.data(1), nodes.directory / "old")
            nodes.restart(1)
        nodes.upload(body + b"2,2,%d\n" % number)
    wait_until(lambda: all(len(files(it)) == 80 and metric(nodes, "owed_copies", it) == 0 for it in range(3)), "three copies")
    nodes.kill(2)
    status = lambda: it if isinstance(it := patiently(nodes.status, 0), dict) else {"nodes": [], "saved_twice": False}
    wait_until(lambda: len(status()["nodes"]) == 2, "the eviction")
    time.sleep(6)
    before = nodes.ids()[1]
    nodes.kill(1)
    shutil.rmtree(nodes.data(1))
    (nodes.directory / "old").rename(nodes.data(1))
    subprocess.run("tc qdisc add dev lo root tbf rate 200mbit burst 256kb latency 50ms".split(), check=True)
    nodes.start(1)
    is_back = lambda it: len(it["nodes"]) == 2 and before not in [node["id"] for node in it["nodes"]]
    deadline = time.monotonic() + 120
    while not (is_back(it := status()) and it["saved_twice"]):
        assert time.monotonic() < deadline, "the copies were never checked"
    nodes.kill(0, 1)
    alone = files(0) - files(1)

verdict(bool(alone), f"the status said saved_twice with {len(alone)} of 80 files on one disk")
