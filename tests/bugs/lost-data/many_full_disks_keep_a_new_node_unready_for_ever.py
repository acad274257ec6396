"""The disks of 32 nodes are too full for datasets. Machines are replaced in turn by ones with large, empty disks.

Each successor must become ready (P39), however many others have refused a file before it.
"""

import contextlib
import random
import signal

from _small_disks import fill, give_small_disks, isolate
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

isolate()

# Less than datasets leave.
LEFT = 1 << 20


def refusal_among(count):
    with Nodes(2 * count, seeds=3, memory="256MiB") as nodes, contextlib.ExitStack() as stack:
        random.Random(1).shuffle(nodes.addresses)
        give_small_disks(nodes, stack, range(count))
        nodes.found()
        nodes.restart(*range(3, count))
        nodes.await_voters(5)
        for seed in range(40):
            nodes.upload(sites(2000, seed))
        wait_until(lambda: (it := nodes.status()["can_lose"])["nodes"] == 2 and not it["voters_are_moving"], "calm")
        fill(nodes, range(count), LEFT)

        nodes.seed_addresses = nodes.addresses[count - 3 : count]
        for node, successor in zip(range(4), range(count, count + 4), strict=True):
            nodes.kill(node, sent=signal.SIGINT)
            nodes.start(successor)
            answer = patiently(lambda it=successor: nodes.request("GET", "/v1/ready", node=it), 150)
            if not isinstance(answer, dict):
                return str(answer)
    return ""


refusal = refusal_among(32)
verdict(bool(refusal), f"after 150 s a node with an empty disk says: {refusal or 'ready'}; right is ready")
