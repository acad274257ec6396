"""Three nodes know a table as a loan. Their folders are kept, and the cluster runs on copies, where the table is
uploaded to last. It then goes back to the originals, which show nothing. When the loan ends, every copy in them is
erased.

It breaks P94. The disks equal those of a cluster that was only stopped, so no program can tell."""

import time

from _copied_folders import move
from _forgotten_table import TABLE, copies_in, copies_left, make_known
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(3)

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    path = make_known(nodes, "loan")
    wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
    time.sleep(1.5)
    nodes.kill(*EVERYONE)
    for node in EVERYONE:
        move(nodes, node)
    nodes.restart(*EVERYONE)
    nodes.upload(TABLE)
    nodes.kill(*EVERYONE)
    nodes.wipe(*EVERYONE)
    for node in EVERYONE:
        (nodes.directory / f"former-{node}").rename(nodes.data(node))
    nodes.restart(*EVERYONE)
    left = copies_left(nodes, path)
verdict(not left, f"{left} copies are left of an acknowledged table, back on the original folders; right is 3")
