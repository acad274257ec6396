"""A file has two copies. One holder's disk is replaced by one that is too full for it, like all the others. That node
must not become ready even after an hour, since a rollout would then wipe the last copy (P45, P49). It is ready once
it has room.

A full node that was only restarted has wiped nothing, and so is ready after the hour.
"""

import contextlib

from _clock_ahead import prepare_leap
from _small_disks import fill, give_small_disks, isolate, make_room
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import needs, verdict

needs("gcc")
isolate()

REPLACED, RESTARTED = 1, 2
# Less than datasets leave.
LEFT = 1 << 20


def readiness(node, seconds=0):
    return patiently(lambda: nodes.request("GET", "/v1/ready", node=node), seconds)


def start_and_find_unready(node):
    nodes.start(node)
    wait_until(lambda: "copies of 1 files" in str(readiness(node)), "it to await the copy")


with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
    give_small_disks(nodes, stack, [RESTARTED])
    nodes.found()
    fill(nodes, [RESTARTED], LEFT)
    dataset = nodes.upload(table := sites(2000))

    nodes.kill(REPLACED)
    nodes.wipe(REPLACED)
    give_small_disks(nodes, stack, [REPLACED], "512m")
    # Enough for a voter's reserve, and then not for a dataset.
    fill(nodes, [REPLACED], 22 << 20)
    an_hour_later = prepare_leap(nodes.directory, "CLOCK_MONOTONIC")
    start_and_find_unready(REPLACED)
    for node in REPLACED, RESTARTED:
        nodes.kill(node)
        start_and_find_unready(node)

    an_hour_later.touch()
    nodes.await_ready(RESTARTED)
    if isinstance(readiness(REPLACED, 10), dict):
        verdict(True, "after an hour the replacement is ready, while the file has one copy")
    make_room(nodes, [REPLACED])
    nodes.await_ready(REPLACED)
    nodes.kill(0)
    read = patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset}/content", node=REPLACED).encode(), 60)

verdict(
    read != table,
    f"once the replacement is ready, the file is {'whole' if read == table else read} without its first holder",
)
