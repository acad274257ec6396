"""Three folders are copied before an upgrade from format 23, when they know a table only as a loan. They are later
put back by `rm -r data/datasets; cp -a backup/. data`. The ledgers keep their inodes, and the notes name none. When
the loan ends, every copy of the table is erased, though it was uploaded to last since.

It breaks P94. The disks equal those of a cluster that is being upgraded, so no program can tell."""

import shutil

from _copied_folders import make_as_format_23
from _forgotten_table import TABLE, copies_in, copies_left, make_known
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(3)

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    path = make_known(nodes, "loan")
    wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
    nodes.kill(*EVERYONE)
    copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in EVERYONE]
    nodes.restart(*EVERYONE)
    nodes.upload(TABLE)
    nodes.kill(*EVERYONE)
    for node, copy in enumerate(copies):
        make_as_format_23(copy)
        shutil.rmtree(nodes.data(node) / "datasets")
        shutil.copytree(copy, nodes.data(node), dirs_exist_ok=True)
    nodes.restart(*EVERYONE)
    left = copies_left(nodes, path)
verdict(not left, f"{left} copies are left of an acknowledged table, after old folders were put back; right is 3")
