"""A firewall closes the leader's port for other nodes, while its own calls still go out.

It must hand the lead on, so that the four sound nodes take submissions again.
"""

import time

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from samples import POINT, sites
from verdict import verdict

SECONDS = 60


def outage(nodes, fit, rule):
    """Puts the rule on the leader. Returns what another node then says to a submission, and after how long."""
    (leader,) = nodes.having("leader")
    other, began = (leader + 1) % 5, time.monotonic()
    nodes.filter(leader, rule)
    answer = patiently(lambda: nodes.submit(fit, POINT, other, key=rule), SECONDS)
    return leader, answer, time.monotonic() - began


with Wired(5) as nodes:
    nodes.begin()
    fit = nodes.new_fit(nodes.upload(sites(300)))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"

    _, answer, control = outage(nodes, fit, f"ip saddr {{ {', '.join(nodes.network.hosts)} }} drop")
    assert answer == 1, f"the control: {answer}"
    nodes.network.heal()
    nodes.await_calm()

    leader, answer, seconds = outage(nodes, fit, "iifname eth0 tcp dport 7400 drop")
    status = patiently(lambda: nodes.status(leader), 0)
    left = len(status["nodes"]) if isinstance(status, dict) else status
verdict(
    answer != 2,
    f"{seconds:.0f} s after the leader's port was closed, a sound node answers a submission with {answer}; "
    f"members left: {left} of 5. "
    f"With the leader cut off altogether it took {control:.0f} s",
)
