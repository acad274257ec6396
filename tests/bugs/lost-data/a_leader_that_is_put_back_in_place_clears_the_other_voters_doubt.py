"""Eight nodes go back to a snapshot that knows a table only as a loan. The holders' folders are cleared first. Voters
without files are put back as by `rsync -a`, so only their ledgers show as copies. One, which then leads, is written
over in place, and its word makes the others forget that. They vouch, and every copy is erased when the loan ends.

It breaks P94. A right program keeps what a voter saw at its start until half the voters have vouched for it."""

import filecmp
import os
import shutil

from _copied_folders import EIGHT, cluster_with_bare_voters, snapshot
from _forgotten_table import TABLE, copies_left
from verdict import verdict

# Of voters with equal logs, the one with the highest address is elected.
LEADER = EIGHT[-1]


def replace_if_changed(source, target):
    if not (os.path.exists(target) and filecmp.cmp(source, target, shallow=False)):
        os.rename(shutil.copy2(source, f"{target}.new"), target)


with cluster_with_bare_voters(lambda bare: len(bare) >= 3 and LEADER in bare) as (nodes, bare):
    copies = snapshot(nodes, EIGHT)
    nodes.upload(TABLE)
    nodes.kill(*EIGHT)
    for node, copy in copies.items():
        if node not in bare:
            nodes.wipe(node)
        put_back = shutil.copy2 if node == LEADER else replace_if_changed
        shutil.copytree(copy, nodes.data(node), copy_function=put_back, dirs_exist_ok=True)
    nodes.restart(*EIGHT)
    left = copies_left(nodes, "/v1/loans/77")
verdict(not left, f"{left} copies are left of an acknowledged table, after all folders were put back; right is 3")
