"""One link between two nodes of four drops packets of full size in one direction. All other links are sound.

Evaluations stay `running` for as long as that lasts. The same link may drop everything, or full packets both ways, and
they are saved within seconds. A cut link is no loss and all accepted work ends (P34, P37, N23), so these must be too.

The echo of `ledger/src/echo.rs` passes with another voter, so nobody is sick. A handshake is short and still succeeds,
so the link must not take a new connection for a cure.
"""

import os
import time

from _firewalled_nodes import Wired
from _runtime_scenes import outcome_within
from samples import point, sites
from verdict import verdict

SECONDS = int(os.environ.get("CASE_SECONDS", "180"))
ALL = {"nodes": 4, "tile": 64}
# A gang of one, whose answer is longer than a packet.
LISTED = {"predict": {"x": [nth / 300 for nth in range(300)], "y": [0.5] * 300}}


def unsaved(packets):
    with Wired(4, flags=["--threads=2"]) as nodes:
        nodes.network.heal()
        nodes.begin()
        dataset = nodes.upload(sites(900))
        assert nodes.evaluate(nodes.new_fit(dataset), point(0), **ALL)["state"] == "saved"
        (leader,), (worker,) = nodes.having("leader"), nodes.having("other")
        nodes.filter(leader, f"ip saddr {nodes.network.hosts[worker]} {packets} drop")

        fits, deadline = [nodes.new_fit(dataset, leader) for _ in range(12)], time.monotonic() + SECONDS
        for step, fit in enumerate(fits):
            nodes.submit(fit, point(step), leader, **(LISTED if step else ALL))
        ended = [outcome_within(nodes, fit, 0, max(1, deadline - time.monotonic()), node=leader) for fit in fits]
        return [(it["state"], it.get("error") or it.get("waiting_for")) for it in ended if it["state"] != "saved"]


assert not (left := unsaved("")), f"the control, in which that way drops all packets: {left}"
left = unsaved("meta length > 1450")
verdict(bool(left), f"after {SECONDS} s, {len(left)} of 12 evaluations are not saved {left[:2]}; right is none")
