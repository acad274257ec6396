"""Three nodes of 5f7bdd7f are upgraded in turn, and each folder is copied to a new disk in its stop. If one comes
back as the leader, the earlier voters cannot vouch for it. It sets its files aside, and deleted tables stay for 14
days.

It breaks P51. A right program learns that the other voters have kept running. It needs the program of 5f7bdd7f in
$CHOLLA_EARLIER_BIN."""

import signal

import _storage_nodes
from _copied_folders import left_after_moves, move
from _operator_nodes import earlier
from cluster import BINARY
from verdict import verdict


def upgrade_and_move(nodes):
    _storage_nodes.BINARY = BINARY
    for node in range(3):
        nodes.kill(node, sent=signal.SIGINT)
        move(nodes, node)
        nodes.restart(node)


_storage_nodes.BINARY = earlier("5f7bdd7f")
left = left_after_moves(upgrade_and_move, 3)
verdict(bool(left), f"{left} copies of deleted tables are left after an upgrade onto new disks; right is 0")
