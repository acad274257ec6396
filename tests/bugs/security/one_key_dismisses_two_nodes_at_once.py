"""Two requests that overlap, and have one idempotency key, can each have a different node leave.

The key is looked up before a node is asked, and recorded only once it has agreed. It breaks "a key that is used for another request is a
`conflict`, and has no effect". A right program lets one node leave.
"""

import contextlib
import tempfile
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Refused, members
from verdict import verdict

NODES = 5

with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder) as cluster, ThreadPoolExecutor(2) as pool:

    def dismiss(member):
        with contextlib.suppress(Refused):
            cluster.request("POST", f"/v1/nodes/{member['id']}/leave", key="leave")

    list(pool.map(dismiss, [members(cluster)[url] for url in cluster.urls[3:]]))
    staying = sum(not member["leaving"] for member in members(cluster).values())
    assert staying < NODES

verdict(staying < NODES - 1, f"one key had {NODES - staying} nodes leave")
