"""Three nodes have tables, and five are added. One of the first three is then moved by copying its folder. Three of
the five voters are new and vouch for nothing, so it sets its files aside, and deleted tables stay for 14 days.

It breaks P51. A right program lets new voters learn from any that knows."""

import signal

from _copied_folders import grow_to_eight, left_after_moves, move
from verdict import verdict


def grow_and_move(nodes):
    grow_to_eight(nodes)
    nodes.kill(1, sent=signal.SIGINT)
    move(nodes, 1)
    nodes.restart(1)


left = left_after_moves(grow_and_move, 8)
verdict(bool(left), f"{left} copies of deleted tables are left after one node was moved; right is 0")
