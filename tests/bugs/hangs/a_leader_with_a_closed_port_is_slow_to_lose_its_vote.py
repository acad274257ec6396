"""A leader that nobody can call hands the lead on. Until it has lost its vote too, no other voter can be spared.

That took over three failure timeouts, and should take one and a half. They are long here, so that load hardly counts.
"""

import time

from _firewalled_nodes import Wired
from cluster import wait_until
from verdict import verdict

TIMEOUT = 20


def when_logged(text):
    wait_until(lambda: any(text in nodes.log(node).read_text() for node in nodes.all), text, seconds=10 * TIMEOUT)
    return time.monotonic()


with Wired(4, flags=[f"--failure-timeout={TIMEOUT}"]) as nodes:
    nodes.begin()
    (leader,), (other,) = nodes.having("leader"), nodes.having("other")
    nodes.filter(leader, "iifname eth0 tcp dport 7400 drop")
    began = when_logged("handing the lead on")
    timeouts = (when_logged("no voter can call a member") - began) / TIMEOUT
    wait_until(lambda: nodes.having("other", other) == [leader], "the vote to move")
verdict(timeouts > 2.9, f"it kept its vote for {timeouts:.1f} failure timeouts")
