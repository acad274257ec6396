"""Three voters are moved to new disks one at a time, each by a copy of its folder, while the other two work on. The
manual says that "nodes may be copied one at a time". But the last one sets all its files aside, so every table that
is deleted afterwards stays on it for 14 days.

`started_on_a_copy` (crates/ledger/src/context.rs) lasts as long as the process, even once the others have brought
that voter up to date. When the last voter moves, any leader was started on a copy (`Findings::went_back`).

It breaks P51. A right program lets a voter vouch once a leader that was no copy has led it. The control moves by
`mv`."""

import shutil
import signal
import time

from _forgotten_table import TABLE, copies_in, copies_left
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict


def left_after_moves(move):
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        dataset = nodes.upload(TABLE)
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        for node in range(3):
            nodes.kill(node, sent=signal.SIGINT)
            former = nodes.data(node).rename(nodes.directory / f"former-{node}")
            move(former, nodes.data(node))
            nodes.restart(node)
            wait_until(lambda: nodes.status()["can_lose"]["nodes"], "a calm cluster")
            time.sleep(2)
        return copies_left(nodes, f"/v1/datasets/{dataset}")


assert not left_after_moves(shutil.move), "the control"
left = left_after_moves(shutil.copytree)
verdict(bool(left), f"{left} copies of a deleted table are left after the voters were copied one at a time; right is 0")
