"""Eight nodes go back to a snapshot of a moment ago, which knows a table only as a loan. Most voters hold no copy,
and are written over in place. The holders' folders are cleared first. When the loan ends, every copy is erased.

It breaks P94. A right program leaves a trace of the upload on most voters, which the older files do not cover."""

import shutil

from _copied_folders import EIGHT, cluster_with_bare_voters, snapshot
from _forgotten_table import TABLE, copies_left
from verdict import verdict

with cluster_with_bare_voters(lambda bare: len(bare) >= 3) as (nodes, bare):
    copies = snapshot(nodes, EIGHT)
    nodes.upload(TABLE)
    nodes.kill(*EIGHT)
    for node, copy in copies.items():
        if node not in bare:
            nodes.wipe(node)
        shutil.copytree(copy, nodes.data(node), dirs_exist_ok=True)
    nodes.restart(*EIGHT)
    left = copies_left(nodes, "/v1/loans/77")
verdict(not left, f"{left} copies are left of an acknowledged table, after all folders were put back; right is 3")
