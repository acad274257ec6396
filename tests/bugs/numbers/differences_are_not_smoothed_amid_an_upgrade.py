"""While any node runs another build, no finite difference is smoothed. So a search that runs across an upgrade gets
slopes that are noise, and only the missing `smoothed_from` shows it.

It breaks N83. A right program smooths whichever build takes the request, and whichever computes.
"""

import os
import signal
import tempfile
from pathlib import Path

from _record_margin import point, table
from builds import another_build
from cluster import BINARY, Cluster, members, wait_until
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(3, folder) as cluster:
    dataset, program = cluster.upload(table(500)), another_build(BINARY, Path(folder) / "node-0.log", Path(folder))
    os.kill(cluster.nodes[2]["pid"], signal.SIGTERM)
    wait_until(lambda: len(members(cluster)) == 2, "the node to leave")
    cluster.nodes[2]["command"][0] = program
    cluster.restart(2)
    wait_until(lambda: len(members(cluster)) == 3, "the node to join")
    cluster.await_ready(2)
    bases = []
    for door in (0, 2):
        fit, centre = cluster.new_fit(dataset), point(0.1)
        points = [centre, *(centre | {name: value + 1e-8} for name, value in centre.items())]
        seqs = [cluster.submit(fit, it, door) for it in points]
        bases += [cluster.result(fit, seq)["report"].get("smoothed_from") for seq in seqs[1:]]
verdict(bases != [0] * 8, f"the steps through a node of each build were smoothed from {bases}")
