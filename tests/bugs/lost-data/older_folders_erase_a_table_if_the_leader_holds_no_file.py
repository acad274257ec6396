"""All the data folders of six nodes are put back from a copy, over the present ones, as `cp -a backup/. data` does.
The older ledger knows a table as a loan, and lacks the upload that made it last. If the node that then leads holds no
file, every copy of the table is erased when the loan ends.

A ledger that is copied over keeps its inode, so only the leader's own note says that it is a copy
(`Findings::at_start`), and a node without files has none. It then vouches for the history, and overrules holders
whose notes show as put back.

It breaks P94, and operations.md ("the files are set aside if you copy ... all the voters at once"). A right program
sets aside the files of a note that was put back into its own folder. In the control, every voter holds some other
file."""

import shutil

from _forgotten_table import TABLE, copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

EVERYONE = range(6)


def has_files(nodes, node):
    return any((nodes.data(node) / "datasets").glob("?" * 64))


def copies_after_a_rollback(all_hold_files):
    """Returns None if the run has not had the leader that it needs."""
    with Nodes(6, seeds=3) as nodes:
        nodes.found()
        nodes.restart(3, 4, 5)
        path = make_known(nodes, "loan")
        wait_until(lambda: copies_in(nodes, "datasets", TABLE) == 3, "all copies")
        for seed in range(100, 200) if all_hold_files else ():
            if not all(has_files(nodes, node) for node in range(3)):
                nodes.upload(sites(30, seed))
        nodes.kill(*EVERYONE)
        copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in EVERYONE]
        nodes.restart(*EVERYONE)
        make_lasting(nodes, "loan", path)
        nodes.kill(*EVERYONE)
        for node, copy in enumerate(copies):
            shutil.copytree(copy, nodes.data(node), dirs_exist_ok=True)
        nodes.restart(*EVERYONE)
        leader = next(node for node, id in nodes.ids().items() if id == nodes.status()["leader"])
        return copies_left(nodes, path) if has_files(nodes, leader) == all_hold_files else None


def first_that_applies(all_hold_files):
    return next(left for _ in range(20) if (left := copies_after_a_rollback(all_hold_files)) is not None)


assert first_that_applies(all_hold_files=True), "the control"
left = first_that_applies(all_hold_files=False)
verdict(not left, f"{left} copies are left of an acknowledged table, after all folders were put back; right is 3")
