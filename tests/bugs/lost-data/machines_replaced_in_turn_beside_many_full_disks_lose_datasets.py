"""Three nodes have room, and so hold the datasets. The disks of 24 others are full. The three are replaced one at a
time by machines with sound, empty disks at new addresses, each when the last one's successor is ready.

No dataset may be lost (P45, P49): the search for a new holder must pass all the full nodes.
"""

import contextlib
import signal
import time

from _small_disks import fill, give_small_disks, isolate
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

isolate()

# Less than datasets leave.
LEFT = 1 << 20


def lost_beside(full_nodes):
    count = 3 + full_nodes
    with Nodes(count + 3, seeds=3, memory="256MiB") as nodes, contextlib.ExitStack() as stack:
        give_small_disks(nodes, stack, range(3, count))
        nodes.found()
        nodes.restart(*range(3, count))
        nodes.await_voters(5)
        fill(nodes, range(3, count), LEFT)
        time.sleep(5)
        wait_until(lambda: not nodes.status()["can_lose"]["voters_are_moving"], "the voters to settle")
        fill(nodes, range(3, count), LEFT)
        datasets = {nodes.upload(table): table for table in (sites(2000, seed) for seed in range(20))}
        time.sleep(15)

        nodes.seed_addresses = nodes.addresses[3:6]
        for node in range(3):
            nodes.kill(node, sent=signal.SIGINT)
            nodes.wipe(node)
            nodes.restart(count + node)
            time.sleep(10)
            listed = nodes.request("GET", "/v1/datasets", node=count)["datasets"]
            print(f"successor {node + 1} is ready; copies: {[it['copies'] for it in listed]}", flush=True)

        def read(dataset):
            return patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset}/content", node=count).encode(), 1)

        assert nodes.status(count)["leader"]
        return sum(read(dataset) != table for dataset, table in datasets.items())


lost = lost_beside(24)
verdict(lost > 0, f"{lost} of 20 acknowledged datasets have no copy left; right is none")
