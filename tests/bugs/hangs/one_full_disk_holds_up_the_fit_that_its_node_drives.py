"""One node of four has a full disk, and the fit that it drives never submits an evaluation.

The file has 200 MB, so that node cannot keep it in memory either. It tries for ten minutes, and then fails the fit because "no copy
can be reached". Four fits are started, so that each node drives one.

It breaks promise 3: one bad node may only delay the work. A right program gives the fit to another node.
"""

import tempfile
import time

from _promises_full_disk import MEMORY, fill_a_disk, wide_table
from cluster import Cluster
from verdict import verdict

NODES, PATIENCE = 4, 240

with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=["--memory", MEMORY]) as cluster:
    node = fill_a_disk(cluster)
    dataset = cluster.upload(wide_table(200, 2), node)
    fits, deadline = [cluster.new_fit(dataset, node, optimize={}) for _ in range(NODES)], time.monotonic() + PATIENCE

    def has_begun(fit):
        return bool(cluster.request("GET", f"/v1/fits/{fit}/evaluations", node=node)["evaluations"])

    while not all(begun := [has_begun(fit) for fit in fits]) and time.monotonic() < deadline:
        time.sleep(1)

verdict(not all(begun), f"{sum(begun)} of {NODES} fits have submitted an evaluation; all should have")
