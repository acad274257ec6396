"""Six nodes in three zones. The one without a vote loses its way to the other zones, as by a lost route, and still
reaches the voter beside it.

A map must be on disks in two zones. Every map must be saved all the same.
"""

from _firewalled_nodes import Wired
from samples import point, sites
from verdict import verdict


class InZones(Wired):
    def command_of(self, node):
        return [*super().command_of(node), f"--zone=rack-{node % 3}"]


def failures(nodes, dataset, leader, first):
    """Twelve maps in fits of their own, so that every node gets some."""
    fits = [nodes.new_fit(dataset, leader) for _ in range(12)]
    for step, fit in enumerate(fits, first):
        nodes.submit(fit, point(step), leader, leave_one_out=True)
    ended = [nodes.result(fit, 0, leader, seconds=240) for fit in fits]
    return [it["error"] for it in ended if it["state"] != "saved"]


with InZones(6) as nodes:
    nodes.begin()
    nodes.await_voters(5)
    (leader,), (victim,) = nodes.having("leader"), nodes.having("other")
    dataset = nodes.upload(sites(900))

    nodes.filter(victim, f"ip saddr {{ {', '.join(nodes.network.hosts)} }} drop")
    assert not (failed := failures(nodes, dataset, leader, 0)), f"the control: {failed}"
    nodes.network.heal()
    nodes.await_calm()
    assert not (failed := failures(nodes, dataset, leader, 12)), f"after the control: {failed}"

    far = [node for node in nodes.all if node % 3 != victim % 3]
    nodes.network.cut([victim], far), nodes.network.cut(far, [victim])
    # Its heartbeat is late while it seeks its way round, and it gets no work meanwhile.
    for first in range(24, 144, 12):
        if failed := failures(nodes, dataset, leader, first):
            break
verdict(
    bool(failed),
    f"with one node of six cut off from the other zones, {len(failed)} of 12 maps failed {failed[:1]}; with that node "
    f"cut off altogether, none",
)
