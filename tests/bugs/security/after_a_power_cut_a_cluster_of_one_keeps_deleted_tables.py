"""A cluster of one loses power just after it has acknowledged its first upload. When it is back, deleting that dataset
erases nothing: the table stays for 14 days, and `cholla status` says that the cluster may have forgotten it. The ledger
has lost nothing.

The note of the history is written and renamed, but neither it nor its folder is synced
(crates/node/src/datasets/history.rs). After the cut it is missing or empty, which reads as another history, so every
file is set aside (sweep.rs).

It breaks P51 (a deletion erases every copy), and the manual's "a cluster of one writes the note before it acknowledges
an upload". A right program syncs the note, as 2bd36ceb synced its bookmark, and then erases the table."""

import contextlib
import time

from _forgotten_table import TABLE, copies_in
from _storage2_disks import Ext4, isolate, run
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict


def copies_left(is_written_out):
    with Nodes(1, seeds=1) as nodes, contextlib.ExitStack() as stack:
        disk = Ext4(stack, nodes.data(0), nodes.directory / "image")
        stack.callback(lambda: nodes.kill(*nodes.processes))
        nodes.found()
        dataset = nodes.upload(TABLE)
        if is_written_out:
            run("sync", "--file-system", disk.root)
        disk.cut_power()
        nodes.kill(0)
        disk.reboot()
        nodes.restart(0)
        time.sleep(2)
        nodes.request("DELETE", f"/v1/datasets/{dataset}")
        wait_until(lambda: not copies_in(nodes, "datasets"), "the sweep")
        return copies_in(nodes, "datasets*")


isolate()
assert not copies_left(is_written_out=True), "the control, in which the cache was written out before the cut"
# A second sweep may replace the note in time, and ext4 writes a replaced file out.
left = next(filter(None, (copies_left(is_written_out=False) for _ in range(6))), 0)
verdict(bool(left), f"after a power cut, {left} copies of a deleted table are left; right is 0")
