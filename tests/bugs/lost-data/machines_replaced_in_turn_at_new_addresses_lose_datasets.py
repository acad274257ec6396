"""Machines are replaced one at a time, each when the last one's successor is ready, and no dataset may be lost.

The successor has an empty disk and a new address, as a new pod does. So nothing tells the ledger at once that its
predecessor is gone.
"""

import signal

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

COUNT, DATASETS = 14, 60

with Nodes(2 * COUNT, seeds=3, memory="256MiB") as nodes:
    nodes.found()
    nodes.restart(*range(3, COUNT))
    nodes.await_voters(5)
    datasets = {nodes.upload(table): table for table in (sites(2000, seed) for seed in range(DATASETS))}
    wait_until(lambda: (it := nodes.status()["can_lose"])["nodes"] == 2 and not it["voters_are_moving"], "all copies")
    voters = [node for node, name in nodes.ids().items() if name in nodes.status()["voters"]]
    nodes.seed_addresses = nodes.addresses_of(voters)
    # The voters stay, so that the quorum plays no part.
    for node in sorted(set(range(COUNT)) - set(voters)):
        nodes.kill(node, sent=signal.SIGINT)
        nodes.wipe(node)
        nodes.restart(COUNT + node)

    def read(dataset):
        return patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset}/content", node=voters[0]).encode(), 2)

    count = sum(read(dataset) != table for dataset, table in datasets.items())

verdict(count > 0, f"{count} of {DATASETS} acknowledged datasets have no copy left; right is none")
