"""A node starts with an empty folder on a disk that another program has filled. It must go on computing (P41), and
leave no more than its ledger's file.

The file that it cannot initialize is taken for a damaged one at the next try. So each failure timeout adds another
`ledger.damaged.N` and a false report of damage, for ever: 21,600 files a day. In the control the disk has room.
"""

import contextlib
import time

from _small_disks import fill, give_small_disks, isolate
from _storage_nodes import Nodes
from verdict import verdict

isolate()


def set_aside(is_full):
    with Nodes(4, seeds=3) as nodes, contextlib.ExitStack() as stack:
        give_small_disks(nodes, stack, [3])
        nodes.found()
        fill(nodes, [3] * is_full)
        nodes.start(3)
        time.sleep(18)
        return len(list(nodes.data(3).glob("ledger.damaged*")))


assert set_aside(is_full=False) == 0, "the control"
count = set_aside(is_full=True)
verdict(count > 1, f"{count} files called ledger.damaged after 18 s; right is none")
