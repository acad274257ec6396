"""One node of three, on a link of 3 Mbit/s, is down long enough to lose its vote, and needs a snapshot when it
returns. One message of that takes the link over 12 s.

The cluster must come to say that it can lose a node again.
"""

import contextlib
import random
import time

from _firewalled_nodes import Wired, megabytes_sent_to
from cluster import wait_until
from samples import POINT, sites
from verdict import needs, verdict

needs("tc")


def comeback(nodes, node, leader, megabits):
    """Replaces the node's disk. Returns whether the cluster can lose a node in time, the seconds and the megabytes."""
    nodes.kill(node), nodes.wipe(node)
    time.sleep(22)  # Its seat is kept for 16 s.
    with nodes.network.throttled(node, megabits):
        began, before, can_lose = time.monotonic(), megabytes_sent_to(node), False
        nodes.start(node)
        with contextlib.suppress(TimeoutError):
            can_lose = wait_until(lambda: nodes.status(leader)["can_lose"]["nodes"] == 1, "the voter", 220)
        return can_lose, round(time.monotonic() - began), round(megabytes_sent_to(node) - before)


with Wired(3, memory="1GiB") as nodes:
    nodes.begin()
    (leader,), (slow, _) = nodes.having("leader"), nodes.having("voter")
    fit, draw = nodes.new_fit(nodes.upload(sites(50))), random.Random(1)
    # So that the log is compacted.
    for _ in range(300):
        nodes.evaluate(fit, POINT, leader, predict={axis: [draw.random() for _ in range(4096)] for axis in "xy"})
    has_returned, _, needed = comeback(nodes, slow, leader, 1000)
    assert has_returned, "the control"
    can_lose, seconds, sent = comeback(nodes, slow, leader, 3)
verdict(
    not can_lose,
    f"{seconds} s after a former voter's return {sent} MB have gone to it, and the cluster can lose a node: "
    f"{can_lose}. It needs {needed} MB, which is {needed * 8 / 3:.0f} s of its link",
)
