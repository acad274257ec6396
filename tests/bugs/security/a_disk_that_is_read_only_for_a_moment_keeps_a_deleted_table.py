"""A dataset is deleted while one node's `datasets/` is read-only. When that disk takes writes again, the node does not
erase its copy. It sets it aside for 14 days, and `cholla status` tells the operator that the cluster may have forgotten
a dataset.

The sweep forgets that it has seen the file wanted before it tries to erase it (crates/node/src/datasets/sweep.rs), and
a failed `remove_file` counts as done (disk.rs). So the next sweep takes the deletion for an old ledger's (sweep.rs).

It breaks P51 and N105: the ledger knows the file as deleted, and the node saw that happen. A right program tries to
erase it again."""

import contextlib
import subprocess
import time

from _forgotten_table import TABLE, copies_in
from _storage2_disks import isolate, run
from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict


def copies_left(turns_read_only):
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        (folder := nodes.data(2) / "datasets").mkdir(parents=True)
        run("mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", folder)
        stack.callback(subprocess.run, ["umount", "--lazy", folder])
        nodes.found()
        dataset = nodes.upload(TABLE)
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        time.sleep(2)
        run("mount", "-o", "remount," + ("ro" if turns_read_only else "rw"), folder)
        nodes.request("DELETE", f"/v1/datasets/{dataset}")
        wait_until(lambda: copies_in(nodes, "datasets") <= 1, "the other nodes' sweeps")
        time.sleep(1)
        run("mount", "-o", "remount,rw", folder)
        # This brings the next sweep on.
        nodes.request("DELETE", f"/v1/datasets/{nodes.upload(sites(30, 9))}")
        wait_until(lambda: not copies_in(nodes, "datasets"), "the sweep")
        return copies_in(nodes, "datasets*")


isolate()
assert not copies_left(turns_read_only=False), "the control"
left = copies_left(turns_read_only=True)
verdict(bool(left), f"{left} copies of a deleted table are left after its disk takes writes again; right is 0")
