"""Six nodes are moved to new disks by copying their folders, one in each stop of the whole cluster. Most of the voters
hold no file, beside the one that has moved. If that one then leads, it sets its files aside, and a table that is
deleted later stays for 14 days.

It breaks P51. A right program lets the other voters vouch for the copy. The control moves by `mv`."""

import shutil
import time

from _forgotten_table import TABLE, copies_in, copies_left
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(6)


def left_after_moves(move, moved):
    with Nodes(6, seeds=3) as nodes:
        nodes.found()
        nodes.restart(3, 4, 5)
        nodes.await_voters(5)
        dataset = nodes.upload(TABLE)
        wait_until(lambda: copies_in(nodes, "datasets") >= 3, "all copies")
        for node in moved:
            time.sleep(2)
            nodes.kill(*EVERYONE)
            move(nodes.data(node).rename(nodes.directory / f"former-{node}"), nodes.data(node))
            nodes.restart(*EVERYONE)
        return copies_left(nodes, f"/v1/datasets/{dataset}")


assert not left_after_moves(shutil.move, [0]), "the control"
left = left_after_moves(shutil.copytree, EVERYONE)
verdict(bool(left), f"{left} copies of a deleted table are left after the nodes were copied one at a time; right is 0")
