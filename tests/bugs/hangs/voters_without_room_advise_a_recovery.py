"""No voter has room to write its ledger. The refusal must say so, and a little room must end the outage.

It says only that there is no quorum, or blames empty or old disks and advises `cholla recover --accept-loss`.
"""

import os

from _no_reserve import ALL, started_without_room
from _small_disks import isolate
from _storage_nodes import patiently
from verdict import verdict

isolate()

with started_without_room() as (nodes, dataset):
    answers = [patiently(lambda node=node: nodes.request("GET", f"{dataset}/content", node=node), 10) for node in ALL]
    for node in ALL:
        os.truncate(other := nodes.data(node) / "other", other.stat().st_size - (1 << 20))
    assert isinstance(deleted := patiently(lambda: nodes.request("DELETE", dataset), 60), dict), deleted

refusals = [str(answer) for answer in answers if not isinstance(answer, str)]
verdict(
    any("disk is too full" not in refusal for refusal in refusals),
    f"the refusals are {refusals}; right is that each names full disks",
)
