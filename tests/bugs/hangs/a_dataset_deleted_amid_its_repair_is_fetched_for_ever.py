"""In a cluster of over eight nodes, a dataset is deleted while a node is to make a copy of it. That node is never told.

It goes on showing `cholla_owed_copies 1`, and asks the others for the deleted file every three seconds. Here every
copy is gone, so that the order stands until the deletion.

Cause. The record drops the order without marking that member's assignments as changed, and a deletion wakes no
others.

A right program drops the order.
"""

import contextlib
import tempfile

from _crowd import sites
from cluster import Cluster, copies, metric, wait_until
from verdict import verdict

NODES = 10

with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=["--memory", "256MiB"]) as cluster:

    def owed():
        return sum(metric(cluster, "owed_copies", node) for node in range(NODES))

    dataset = cluster.upload(sites(8_000, 1))
    wait_until(lambda: sum(map(len, copies(cluster))) >= 3 and not owed(), "three copies")
    for files in copies(cluster):
        for file in files:
            file.unlink()
    wait_until(owed, "a copy to be ordered", 120)
    cluster.request("DELETE", f"/v1/datasets/{dataset}")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not owed(), "the orders to go")
    left = owed()
verdict(left > 0, f"after the only dataset was deleted, the nodes owe {left:.0f} copies of it")
