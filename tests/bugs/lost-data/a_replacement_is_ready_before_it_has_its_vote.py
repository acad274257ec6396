"""One of three nodes has lost its vote, and comes back on an empty disk. It says that it is ready before it votes.
An operator who then replaces the next node leaves two voters with one disk, and the cluster waits for `cholla recover`.

In a right program the cluster has three voters by the time that the replacement is ready.
"""

import json
import urllib.request

from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

with Nodes(3, seeds=3, flags=["--failure-timeout=2"]) as nodes:
    nodes.found()
    nodes.await_voters(3)
    nodes.kill(2)
    wait_until(lambda: nodes.seats() == 2, "the third to lose its vote")
    nodes.wipe(2)
    nodes.restart(2)
    with urllib.request.urlopen(f"{nodes.urls[2]}/v1/ready") as reply:
        voters = json.load(reply)["voters"]

verdict(voters < 3, f"the replacement is ready, and the cluster has {voters} voters")
