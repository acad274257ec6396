"""One voter of three has a link of 3 Mbit/s, and twelve predictions add 3 MB to the log at once.

Each full message of the log then takes longer than its timeout. The voter must catch up all the same, so that
another voter can be lost.
"""

import contextlib
import random
import time

from _firewalled_nodes import Wired, megabytes_sent_to
from _storage_nodes import patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import needs, verdict

needs("tc")
draw = random.Random(1)


def predict(nodes, fit, leader, pause):
    """Returns whether the cluster can lose a node within a minute of twelve predictions."""
    for _ in range(12):
        seq = nodes.submit(fit, POINT, leader, predict={axis: [draw.random() for _ in range(4096)] for axis in "xy"})
        time.sleep(pause)
    assert nodes.result(fit, seq, leader)["state"] == "saved"
    with contextlib.suppress(TimeoutError):
        return wait_until(lambda: nodes.status(leader)["can_lose"]["nodes"] == 1, "the voter", 60)
    return False


with Wired(4) as nodes:
    nodes.begin()
    (leader,), (slow, other) = nodes.having("leader"), nodes.having("voter")
    fit = nodes.new_fit(nodes.upload(sites(50)))
    with nodes.network.throttled(slow, 3):
        assert predict(nodes, fit, leader, pause=2), "the control"
        before = megabytes_sent_to(slow)
        has_caught_up = predict(nodes, fit, leader, pause=0)
        sent = megabytes_sent_to(slow) - before
        nodes.kill(other)
        read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=leader)["state"], 30)
verdict(
    not has_caught_up or read != "saved",
    f"{sent:.0f} MB went to the slow voter for 3 MB of log, and the cluster can lose a node: {has_caught_up}. "
    f"With another voter killed, a saved result reads as: {read}",
)
