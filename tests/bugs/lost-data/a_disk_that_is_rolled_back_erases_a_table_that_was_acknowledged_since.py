"""The disk of a cluster of one is rolled back to a snapshot. The older ledger knows a table as a loan, and lacks the
upload that made it last. When the loan ends, the table is erased.

It breaks P94. A right program sets the file aside, as it does in the control, where only the ledger goes back."""

import contextlib
import shutil

from _forgotten_table import copies_left, copies_left_by_an_older_ledger, make_known, make_lasting
from _storage2_disks import Ext4, isolate, run
from _storage_nodes import Nodes
from verdict import verdict

isolate()
with Nodes(1, seeds=1) as nodes:
    assert copies_left_by_an_older_ledger(nodes, "loan"), "the control"
with Nodes(1, seeds=1) as nodes, contextlib.ExitStack() as stack:
    disk, snapshot = Ext4(stack, nodes.data(0), nodes.directory / "image", 64), nodes.directory / "snapshot"
    stack.callback(lambda: nodes.kill(*nodes.processes))

    def copy_while_stopped(source, target):
        nodes.kill(0)
        run("umount", disk.root)
        shutil.copyfile(source, target)
        disk.mount()
        nodes.restart(0)

    nodes.found()
    path = make_known(nodes, "loan")
    copy_while_stopped(disk.image, snapshot)
    make_lasting(nodes, "loan", path)
    copy_while_stopped(snapshot, disk.image)
    left = copies_left(nodes, path)
verdict(not left, f"{left} copies of the table are left; right is 1")
