"""One of three nodes is copied to a new machine. Once it is ready, a second is copied to a new disk. Both set all
their files aside, so tables that are deleted later stay for 14 days.

It breaks P51. A right program is ready only once it can vouch for the next node."""

import signal
import time

from _copied_folders import left_after_deleting, move, post
from _storage_nodes import Nodes
from samples import sites
from verdict import verdict

TABLES = [sites(30, seed) for seed in range(100, 104)]

with Nodes(4, seeds=3) as nodes:
    nodes.found()
    paths = ["/v1/datasets/" + post(nodes, "/v1/datasets", table) for table in TABLES]
    time.sleep(2)
    for node, address in (0, nodes.addresses[3]), (1, nodes.addresses[1]):
        nodes.kill(node, sent=signal.SIGINT)
        move(nodes, node)
        nodes.addresses[node] = address
        nodes.restart(node)
    left = sum(left_after_deleting(nodes, paths, TABLES))
verdict(left > 0, f"{left} copies of {len(TABLES)} deleted tables stay, and none may")
