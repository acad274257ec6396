"""Just after all nodes restart, an open upload must not show its acknowledged parts as missing (P58, N44).

Their holders have not checked them yet, but a client would send them all again.
"""

import contextlib
import time

from _storage_nodes import Nodes
from cluster import Refused
from samples import sites
from verdict import verdict

PARTS = 40


def most_missing(seconds):
    counts, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, Refused):
            counts.append(len(nodes.request("GET", upload)["missing"]))
        time.sleep(0.01)
    return max(counts)


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    upload = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": PARTS})["id"]
    for part in range(1, PARTS + 1):
        nodes.request("POST", f"{upload}/parts/{part}", sites(200, part))
    assert most_missing(3) == 0, "the control"
    nodes.kill(0, 1, 2)
    nodes.start(0, 1, 2)
    count = most_missing(15)
verdict(count > 0, f"after a restart, {count} of {PARTS} acknowledged parts were shown as missing; right is none")
