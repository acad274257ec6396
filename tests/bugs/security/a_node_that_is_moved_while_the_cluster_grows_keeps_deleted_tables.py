"""Three nodes have tables. While one is down to have its folder copied, four are added. Three of the five voters are
new and vouch for nothing, so the copy sets its files aside, and deleted tables stay for 14 days.

It breaks P51. A right program lets new voters learn from any that knows."""

import signal

from _copied_folders import left_after_moves, move
from verdict import verdict


def grow_amid_a_move(nodes):
    nodes.kill(2, sent=signal.SIGINT)
    move(nodes, 2)
    nodes.restart(3, 4, 5, 6)
    nodes.await_voters(5)
    nodes.restart(2)


left = left_after_moves(grow_amid_a_move, 7)
verdict(bool(left), f"{left} copies of deleted tables are left after one node was moved; right is 0")
