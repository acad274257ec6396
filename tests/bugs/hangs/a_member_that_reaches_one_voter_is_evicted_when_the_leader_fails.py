"""A living member that reaches only some voters is evicted, although one of those reaches the leader all the time.

Members of a cluster of nine lose their links to three of the five voters. Then either a firewall rejects their link to
the leader, or the leader is paused. The control leaves out the first cuts.

Promises: P34 and N25 (a cut link is no loss while each node reaches a voter).

Cause: only a search's first five calls follow each other quickly (`QUICK_CALLS`, crates/ledger/src/route/search.rs). A
voter that names the leader has used up its turn without relaying anything, and the call to that leader uses up another.
The search then gives a second or more to each silent voter, to the old leader and to each seed, before it comes back to
the one voter that has answered. That takes longer than the leader waits.

A right program asks the voter that named a leader to relay, as soon as that leader turns out to be out of reach.
"""

import signal
import time

from _record_nodes import Nodes
from verdict import needs, verdict

needs("ip", "nft", "nsenter", root=True)
REJECT = "tcp flags & rst == 0 reject with tcp reset"


def reject(node, others):
    sources = ", ".join(nodes.net.hosts[other] for other in others)
    rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} {REJECT};"
    nodes.net._nft(node, f"table ip cuts {{ chain input {{ {rule} }}; }}")


def evictions(members):
    return sum((nodes.folder / f"{node}.log").read_text().count("evicted from the cluster") for node in members)


def evicted(fault, links):
    nodes.await_calm()
    roles = nodes.roles()
    (leader,), voters, members = ([it for it in roles if roles[it] == role] for role in ("leader", "voter", "other"))
    before = evictions(members)
    for place, member in enumerate(members if links else []):
        lost = (voters * 2)[place : place + links]
        nodes.net.cut(lost, [member])
        nodes.net.cut([member], lost)
    if fault == "rejected":
        reject(leader, members)
    else:
        nodes.processes[leader].send_signal(signal.SIGSTOP)
    time.sleep(12)
    nodes.net.heal()
    nodes.processes[leader].send_signal(signal.SIGCONT)
    time.sleep(3)
    return evictions(members) - before


with Nodes(9) as nodes:
    assert not evicted("rejected", 0) + evicted("paused", 0)
    rejected, paused = evicted("rejected", 3), evicted("paused", 3)

verdict(
    rejected + paused > 0,
    f"of four members, {rejected} were evicted when the leader's link was rejected, and {paused} when it was paused",
)
