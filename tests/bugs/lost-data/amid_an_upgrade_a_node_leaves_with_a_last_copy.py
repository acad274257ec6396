"""Under a leader of 555d46dc, an upgraded node left with status 0 although its folder had the last sound copy of a
dataset.

The ledger did not count that copy. The node asks which files lack copies before it leaves, and took that leader's
silence for "none". A right program hands the copy over first.

The earlier release is a copy of this one that does not know the question, or else the program in $CHOLLA_EARLIER.
"""

import os

import _storage_nodes
from _storage_nodes import Nodes
from builds import without_the_count_of_copies
from cluster import BINARY, metric, refusal, wait_until
from samples import sites
from verdict import verdict

CSV = sites(2000)

with Nodes(1, seeds=1) as first, Nodes(4, seeds=3) as nodes:
    first.found()
    earlier = os.environ.get("CHOLLA_EARLIER") or without_the_count_of_copies(BINARY, first.log(0), first.directory)
    _storage_nodes.BINARY = earlier
    nodes.found()
    dataset = nodes.upload(CSV)
    wait_until(lambda: metric(nodes, "cluster_sound_copies") == 3, "three copies")
    wait_until(lambda: not any(metric(nodes, "owed_copies", node) for node in range(3)), "their checks")
    copies = list(nodes.directory.glob("node-*/datasets/" + "?" * 64))
    _storage_nodes.BINARY = BINARY
    nodes.restart(3)
    (nodes.data(3) / "datasets").mkdir(exist_ok=True)
    (nodes.data(3) / "datasets" / copies[0].name).write_bytes(CSV)
    for copy in copies:
        copy.write_bytes(CSV[:100])
    refusal(nodes.request, "GET", f"/v1/datasets/{dataset}/content")
    wait_until(lambda: metric(nodes, "cluster_sound_copies") == 0, "the damage to be known")
    nodes.request("POST", f"/v1/nodes/{nodes.ids()[3]}/leave", node=3)
    wait_until(lambda: nodes.has_exited(3), "the node to leave")
    assert nodes.processes[3].returncode == 0
    sound = sum(copy.exists() and copy.read_bytes() == CSV for copy in copies)

verdict(sound < 2, f"{sound} sound copies stayed; right is two or more")
