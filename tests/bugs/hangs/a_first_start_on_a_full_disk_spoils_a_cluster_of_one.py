"""A cluster of one is first started on a full disk, and says so. Once there is room, the same command must start it
(P39).

It takes the file that it could not initialize for a damaged ledger, and from then on asks for a backup of a cluster
that never was. In the control there is no start while the disk is full.
"""

import contextlib

from _small_disks import fill, give_small_disks, isolate, make_room
from _storage_nodes import Nodes
from cluster import is_listening, wait_until
from verdict import verdict

isolate()


class Alone(Nodes):
    def command_of(self, node):
        return super().command_of(node)[:-2]


def outcome(is_tried):
    with Alone(1, seeds=1) as nodes, contextlib.ExitStack() as stack:
        give_small_disks(nodes, stack, [0], "64m")
        fill(nodes, [0])
        assert not is_tried or "No space" in nodes.refusal_to_start(0)
        make_room(nodes, [0])
        nodes.start(0)
        wait_until(lambda: nodes.has_exited(0) or is_listening(nodes, 0), "its start")
        return nodes.log(0).read_text().splitlines()[-1] if nodes.has_exited(0) else "serves"


assert outcome(is_tried=False) == "serves", "the control"
seen = outcome(is_tried=True)
verdict(seen != "serves", f"with room on its disk: {seen}; right is a start")
