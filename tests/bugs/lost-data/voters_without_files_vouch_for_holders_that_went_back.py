"""The folders of eight running nodes are snapshotted, and later put back by `rm -r data/datasets; cp -a backup/. data`.
The older ledger knows a table as a loan, and lacks the upload that made it last. Every ledger has kept its inode, and
most voters hold no file, so nothing on their disks shows the rollback. When the loan ends, every copy is erased.

It breaks P94. A right program keeps a note on every voter. In the control `datasets/` is not removed first."""

import os
import shutil
import signal

from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(8)


def copies_after_a_rollback(is_cleared):
    with Nodes(8, seeds=3) as nodes:
        nodes.found()
        nodes.restart(*EVERYONE[3:])
        nodes.await_voters(5)
        path = make_known(nodes, "loan")
        wait_until(lambda: copies_in(nodes, "datasets") >= 3, "all copies")
        for process in nodes.processes.values():
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
        copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in EVERYONE]
        for process in nodes.processes.values():
            process.send_signal(signal.SIGCONT)
        make_lasting(nodes, "loan", path)
        nodes.kill(*EVERYONE)
        for node, copy in enumerate(copies):
            if is_cleared:
                shutil.rmtree(nodes.data(node) / "datasets", ignore_errors=True)
            shutil.copytree(copy, nodes.data(node), dirs_exist_ok=True)
        nodes.restart(*EVERYONE)
        return copies_left(nodes, path)


assert copies_after_a_rollback(is_cleared=False), "the control"
left = copies_after_a_rollback(is_cleared=True)
verdict(not left, f"{left} copies are left of an acknowledged table, after all folders were put back; right is 3")
