"""A firewall closes the port of a node that does not vote. Its own calls still go out, so it stays a member.

No holder can fetch a map from it. Every map must be saved all the same, by other nodes.
"""

from _firewalled_nodes import Wired
from samples import point, sites
from verdict import verdict


def failures(nodes, dataset, leader, first):
    """Eight maps in fits of their own, so that every node gets some."""
    fits = [nodes.new_fit(dataset, leader) for _ in range(8)]
    for step, fit in enumerate(fits, first):
        nodes.submit(fit, point(step), leader, leave_one_out=True)
    ended = [nodes.result(fit, 0, leader, seconds=240) for fit in fits]
    return [it["error"] for it in ended if it["state"] != "saved"]


with Wired(4) as nodes:
    nodes.begin()
    (leader,), (victim,) = nodes.having("leader"), nodes.having("other")
    dataset = nodes.upload(sites(900))

    nodes.filter(victim, f"ip saddr {{ {', '.join(nodes.network.hosts)} }} drop")
    assert not (failed := failures(nodes, dataset, leader, 0)), f"the control: {failed}"
    nodes.network.heal()
    nodes.await_ready(victim)
    nodes.await_calm()
    assert not (failed := failures(nodes, dataset, leader, 8)), f"after the control: {failed}"

    nodes.filter(victim, "iifname eth0 tcp dport 7400 drop")
    failed = failures(nodes, dataset, leader, 16) or failures(nodes, dataset, leader, 24)
verdict(
    bool(failed),
    f"with one port of four closed, {len(failed)} of 8 maps failed {failed[:1]}; with that node cut off "
    f"altogether, none",
)
