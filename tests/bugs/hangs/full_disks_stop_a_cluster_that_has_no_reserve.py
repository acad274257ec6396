"""On full disks a dataset must still be read and deleted (operations.md, The data folder).

If the ledgers have no reserve, no voter can write its vote, and so no leader is elected until room is made.
"""

from _no_reserve import started_without_room
from _small_disks import isolate
from _storage_nodes import patiently
from verdict import verdict

isolate()

with started_without_room() as (nodes, dataset):
    answer = patiently(lambda: nodes.request("GET", f"{dataset}/content") and nodes.request("DELETE", dataset), 30)

verdict(not isinstance(answer, dict), f"reading and deleting a dataset gave: {answer}; right is that both work")
