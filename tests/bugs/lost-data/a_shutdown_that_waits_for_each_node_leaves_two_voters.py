"""Five nodes are stopped with SIGTERM, each of the first three once the last has exited. One of the other two loses its disk.
The cluster stayed down even with an empty node at that address, which is what its refusal advised.

The last two go on saving results, and one of them may come back old, so the other four must wait for the fifth
(journal/decisions/small-clusters.md). A right cluster names it, and goes on as soon as it is back, even empty.
"""

import signal

from _storage_nodes import Nodes, patiently
from cluster import history
from samples import point, sites
from verdict import verdict

with Nodes(5, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    saved = [nodes.evaluate(fit, point(0))]
    for node in range(3):
        nodes.kill(node, sent=signal.SIGTERM)
    saved.append(nodes.evaluate(fit, point(1), 3))
    assert [evaluation["state"] for evaluation in saved] == ["saved"] * 2
    nodes.kill(3, 4)
    nodes.start(0, 1, 2, 3)
    refusal = str(patiently(lambda: history(nodes, fit, 3), 5))
    nodes.wipe(4)
    nodes.start(4)
    read = patiently(lambda: history(nodes, fit), 30)

verdict(
    nodes.addresses[4] not in refusal or "with an empty folder" not in refusal or read != saved,
    f"four of five say '{refusal}', and with an empty fifth {'both results' if read == saved else read}",
)
