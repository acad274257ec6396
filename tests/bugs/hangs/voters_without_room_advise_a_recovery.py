"""No voter has room to write its ledger. The refusal must say so, and a little room must end the outage.

It says only that there is no quorum, or blames empty or old disks and advises `cholla recover --accept-loss`.
"""

import os

from _no_reserve import ALL, started_without_room
from _small_disks import isolate
from _storage_nodes import patiently
from verdict import verdict

isolate()


def other_refusal(node):
    """At first a node may rightly say that it awaits the others."""
    for _ in range(4):
        answer = patiently(lambda: nodes.request("GET", f"{dataset}/content", node=node), 10)
        if isinstance(answer, str) or "disk is too full" in str(answer):
            return None
        if "is waiting for" not in str(answer):
            break
    return str(answer)


with started_without_room() as (nodes, dataset):
    refusal = next(filter(None, map(other_refusal, ALL)), None)
    for node in ALL:
        os.truncate(other := nodes.data(node) / "other", other.stat().st_size - (1 << 20))
    assert isinstance(deleted := patiently(lambda: nodes.request("DELETE", dataset), 60), dict), deleted

verdict(bool(refusal), f"a refusal that names no full disk: {refusal}; right is none")
