"""Three nodes hold a table as a loan, and their folders are backed up. The disks of `datasets/` then fill, and the
same table is uploaded to last, which is acknowledged. All folders are put back by `cp -a backup/. data`. When the
loan ends, every copy of the table is erased, and none is set aside.

On a full disk the note is written in place (`NoteFile::write`), so it keeps its inode. The older note that is copied
over it names that very inode, and passes for an original.

It breaks P94, and operations.md ("the files are set aside if you copy ... an older folder over a newer one"). In the
control no disk is full."""

import contextlib
import subprocess
import time

from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage2_disks import fill, isolate, run
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(3)


def copies_after_a_rollback(are_full):
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        folders = [nodes.data(node) / "datasets" for node in EVERYONE]
        for folder in folders:
            folder.mkdir(parents=True)
            run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", folder)
            stack.callback(subprocess.run, ["umount", "--lazy", folder])
        nodes.found()
        path = make_known(nodes, "loan")
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        time.sleep(1.5)
        nodes.kill(*EVERYONE)
        for node in EVERYONE:
            run("cp", "-a", nodes.data(node), nodes.directory / f"copy-{node}")
        for folder in folders if are_full else ():
            fill(folder)
        nodes.restart(*EVERYONE)
        make_lasting(nodes, "loan", path)
        time.sleep(1)
        nodes.kill(*EVERYONE)
        for node in EVERYONE:
            run("cp", "-a", f"{nodes.directory}/copy-{node}/.", nodes.data(node))
        nodes.restart(*EVERYONE)
        return copies_left(nodes, path)


isolate()
assert copies_after_a_rollback(are_full=False), "the control"
left = copies_after_a_rollback(are_full=True)
verdict(not left, f"{left} copies are left of an acknowledged table, after all folders were put back; right is 3")
