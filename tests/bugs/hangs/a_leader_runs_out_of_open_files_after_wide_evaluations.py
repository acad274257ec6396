"""After wide evaluations the leader has no file descriptor left, and answers no client for over a minute, though the
cluster is idle.

A node keeps three to eight sockets for each member. Here 24 nodes have a hard limit of 160 open files, which is
about the proportion of 600 nodes under the kernel's default of 4,096. They compute together, and each is asked for
the status. Their sockets then stay open for two minutes, and the leader's log has "cannot accept a client: Too many
open files".

Breaks P38 ("Every node serves the whole API ... and does not hang") and P74 (up to 1,000 small nodes).

Cause. Each service has a connection of its own to each peer, in each direction. Those are in no budget of
descriptors, and no idle one is closed when the descriptors run out.

A right program closes idle links, and leaves room for its clients and files.
"""

import contextlib
import os
import resource

from _limits_common import POINT, nodes_of, square, upload
from cluster import Refused, wait_until
from verdict import needs, verdict

NODES, LIMIT = 24, 160

needs(gibibytes=8)
resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
with nodes_of(NODES, 400) as cluster:
    fit = cluster.new_fit(upload(cluster, square(3_000)))
    assert cluster.evaluate(fit, POINT, nodes=NODES, method="cholesky", tile=128)["state"] == "saved"
    for node in range(NODES):
        with contextlib.suppress(OSError, Refused):
            cluster.request("GET", "/v1/status", node=node, timeout=3)

    def most_open():
        return max(len(os.listdir(f"/proc/{node['pid']}/fd")) for node in cluster.nodes)

    # Clients and datasets may each have a quarter.
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: most_open() <= LIMIT * 5 // 8, "idle links to close")
    kept = most_open()
    if kept <= LIMIT * 3 // 4:
        for node in range(NODES):
            cluster.await_ready(node)
verdict(kept > LIMIT * 3 // 4, f"a node of the idle cluster keeps {kept} of its {LIMIT} files open")
