"""The time to check or hand over copies grows with the square of the number of datasets, so SIGTERM ends as a loss.

Each copy that is checked has a node's whole list of fetches sent again. This counts the bytes, which do not depend on the machine.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import verdict

COUNT = 800
with Nodes(4, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    nodes.restart(3)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(lambda nth: patiently(lambda: nodes.upload(sites(20, nth), nth % 4), 30), range(COUNT)))
    time.sleep(2)
    received = lambda: sum(it["bytes_received"] for it in nodes.request("GET", "/v1/status")["nodes"] if it["url"] != nodes.urls[3])
    before, began = received(), time.monotonic()
    nodes.request("POST", f"/v1/nodes/{nodes.ids()[3]}/leave")
    while not nodes.has_exited(3) and time.monotonic() < began + 240:
        time.sleep(0.2)
    took, left, moved = time.monotonic() - began, nodes.has_exited(3), received() - before
verdict(not left or moved > COUNT * 15_000, f"{COUNT} datasets of 1 kB: left={left} after {took:.0f} s, and the others received {moved >> 20} MiB")
