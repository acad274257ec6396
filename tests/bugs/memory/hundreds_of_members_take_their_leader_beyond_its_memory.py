"""In a cluster of hundreds of small nodes, the leader passes its `--memory` with next to no work.

Among 500 nodes of 128 MiB the leader had 158 MiB resident. It has three to eight connections for each member, of
about 50 kB each, and no part of its budget grows with them.

Breaks P68 ("`--memory` is the most that the node's process has resident"), at a size that the brief asks for ("up to
1,000 small nodes").

This measures what a connection takes, among fewer nodes. Each is asked for the status, and so dials all the others.
A right program needs about the 16 kB that it counts for one.
"""

import os
import statistics

from _limits_common import nodes_of
from _node_and_children import kibibytes
from verdict import needs, verdict

NODES, MOST_KIBIBYTES = 48, 25

needs(gibibytes=8)
with nodes_of(NODES, 128) as cluster:

    def after_asking_each(path):
        """Each node's private memory, and its open files."""
        for node in range(NODES):
            cluster.request("GET", path, node=node)
        return [
            (kibibytes(node["pid"], "RssAnon"), len(os.listdir(f"/proc/{node['pid']}/fd"))) for node in cluster.nodes
        ]

    before, after = after_asking_each("/v1/status?usage=false"), after_asking_each("/v1/status")
each = statistics.median(
    (memory - then) / max(files - files_then, NODES)
    for (then, files_then), (memory, files) in zip(before, after, strict=True)
)
verdict(each > MOST_KIBIBYTES, f"a connection takes {each:.0f} KiB of the median node; up to {MOST_KIBIBYTES} is right")
