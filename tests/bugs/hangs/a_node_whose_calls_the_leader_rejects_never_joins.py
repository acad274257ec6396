"""A node that restarts while a firewall rejects its one link to the leader never joins again, though it reaches four of
five voters.

The control cuts the same link by dropping packets. The node then goes through another voter, and is a member within
seconds.

Promises: P39 (a restarted node rejoins by itself), N25 (a member that cannot reach the leader goes through another
voter) and P34.

Cause: `is_silence` (crates/ledger/src/route.rs:347) does not count a refused connection, so the leader is never
shunned and no voter is asked to relay. Members get round that by chance, through the canvass of their heartbeats. A
node that has yet to join does not canvass (`is_at_stake`, route.rs:146), so it follows the voters' hints to the
leader for ever.

A right program asks for a relay whenever voters name a leader that it cannot call, for whatever reason.
"""

import time

from _record_nodes import Nodes
from cluster import wait_until
from verdict import needs, verdict

PATIENCE = 60
needs("ip", "nft", "nsenter", root=True)


def seconds_to_rejoin(how):
    nodes.await_calm()
    roles = nodes.roles()
    leader = next(node for node in roles if roles[node] == "leader")
    # The highest is the least likely to have had a vote, and with it a log.
    member = max(node for node in roles if roles[node] == "other")
    nodes.processes[member].kill()
    nodes.processes[member].wait()

    def is_member():
        return any(
            it["address"] == nodes.net.peers[member] for it in nodes.ask("GET", "/v1/status", node=leader)["nodes"]
        )

    wait_until(lambda: not is_member(), "the eviction")
    rule = f"ip saddr {nodes.net.hosts[member]} {how}"
    nodes.net._nft(leader, f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    nodes.start(member)
    began = time.monotonic()
    while not (has_joined := is_member()) and time.monotonic() < began + PATIENCE:
        time.sleep(0.2)
    took = round(time.monotonic() - began, 1) if has_joined else None
    assert has_joined or nodes.roles()[leader] == "leader"
    nodes.net.heal()
    return took


with Nodes(7) as nodes:
    control = seconds_to_rejoin("drop")
    assert control is not None, "it did not join with the packets dropped"
    took = seconds_to_rejoin("tcp flags & rst == 0 reject with tcp reset")
    nodes.await_calm()

outcome = (
    f"had not joined after {PATIENCE} s, and did once the link was mended" if took is None else f"joined after {took} s"
)
verdict(took is None, f"with resets the node {outcome}; with drops it joined after {control} s")
