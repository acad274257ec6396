"""Three nodes are put back from a backup that knows a table only as a loan, and lacks the upload that made it last.
The operator clears `datasets/` first, so that no newer file stays: `rm -r data/datasets; cp -a backup/. data`. When
the loan ends, every copy of the table is erased, and none is set aside.

The note and its folder are then both copies (`CopiedWithItsFolder`), so the leader's word decides
(`Findings::went_back`). But a ledger that is copied over keeps its inode, so the leader vouches, though its own note
is a copy too. A cluster of one does the same.

It breaks P94, and operations.md ("the files are set aside if you copy a cluster of one, or all the voters at once, or
an older folder over a newer one"). In the control `datasets/` is not removed first."""

import shutil
import time

from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(3)


def copies_after_a_rollback(is_cleared):
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        path = make_known(nodes, "loan")
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        time.sleep(1.5)
        nodes.kill(*EVERYONE)
        copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in EVERYONE]
        nodes.restart(*EVERYONE)
        make_lasting(nodes, "loan", path)
        time.sleep(1)
        nodes.kill(*EVERYONE)
        for node, copy in enumerate(copies):
            if is_cleared:
                shutil.rmtree(nodes.data(node) / "datasets")
            shutil.copytree(copy, nodes.data(node), dirs_exist_ok=True)
        nodes.restart(*EVERYONE)
        return copies_left(nodes, path)


assert copies_after_a_rollback(is_cleared=False), "the control"
left = copies_after_a_rollback(is_cleared=True)
verdict(not left, f"{left} copies are left of an acknowledged table, after all folders were put back; right is 3")
