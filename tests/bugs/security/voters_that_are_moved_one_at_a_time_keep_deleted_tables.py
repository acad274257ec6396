"""Three voters are moved to new disks one at a time, each by a copy of its folder, while the other two work on. The
manual says that "nodes may be copied one at a time". But one that wins the election on its return sets all its files
aside, and so do those that move after it. Their tables then stay for 14 days, even if they are deleted.

Only a leader that is no copy clears `started_on_a_copy` (crates/ledger/src/context.rs). Nobody clears a leader's own.

It breaks P51. A right program lets any voter that is no copy vouch for the history. The control moves by `mv`."""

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
