"""An idle cluster has enough processor time to keep a leader. That one pauses, and its successors fall one by one.

Late answers make every member ask for more, above all for the list of all members. That takes the time which the
next leader needs to keep its quorum. On 250 machines, 985 idle nodes kept no leader for five minutes. See
journal/decisions/thousand-members.md.

The collapse goes by the clock, so `scripts/simulate --crowd` plays it on a simulated one. This counts its largest
cause on real nodes: what a member gets for each probe of its readiness, across a pause of the leader. In a right
program that is less than a list of the members.
"""

import statistics
import tempfile
import time

from cluster import Cluster, members, metric, wait_until
from verdict import needs, verdict

NODES, PROBED, PROBES = 30, 5, 20
# About the bytes of one member in a list, and at most those that an idle member gets in a second.
LISTED, IDLE = 150, 4_000


def bytes_per_probe(cluster, node):
    """Without what the node gets anyway, so that a slow machine adds nothing."""
    began, before = time.monotonic(), metric(cluster, "received_bytes_total", node)
    for _ in range(PROBES):
        cluster.await_ready(node)
    return (metric(cluster, "received_bytes_total", node) - before - IDLE * (time.monotonic() - began)) / PROBES


needs(gibibytes=8)
with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=["--memory", "256MiB"]) as cluster:
    roles = {
        cluster.urls.index(url): node["role"]
        for url, node in wait_until(lambda: members(cluster), "the status").items()
    }
    leader = next(node for node, role in roles.items() if role == "leader")
    cluster.pause(leader)
    probed = [node for node, role in roles.items() if role == "other"][:PROBED]
    each = statistics.median(bytes_per_probe(cluster, node) for node in probed)
    cluster.resume(leader)
verdict(
    each > NODES * LISTED,
    f"a member gets {each:.0f} bytes for each probe; a list of all members takes {NODES * LISTED}",
)
