"""If a firewall rejects one member's link to the leader, that member keeps saying "no quorum", and the work that it is
given stands still.

Seven nodes have a leader and all their voters. One link, between the leader and a node without a vote, is cut with
TCP resets, as by `reject with tcp reset`. The member's heartbeats go through the other voters, so it stays a member,
counts as sound, and is given work. But its other requests often do not. Clients that ask it wait 10 s and hear
`unavailable`, again and again while the cut lasts. Evaluations of a few hundredths of a second, which were sent
through the leader and happen to run there, wait for many seconds until their verdict gets through. The control cuts
the same link by dropping packets. No request then fails.

Promises: P34 (a cut link refuses nothing), N25 (a member that cannot reach the leader goes through another voter)
and P38.

Cause: `is_silence` (crates/ledger/src/route.rs:347) takes a refused connection to mean that nothing listens there.
So `try_once` does not shun the leader, asks no voter to relay, and follows each voter's hint back to it. Only a
heartbeat's canvass can shun it, by chance (route.rs:321), and `keep_retrying_the_silent` undoes that within 4 s,
since its ping is refused too (route.rs:170).

A right program asks for a relay whenever voters name a leader that it cannot call, for whatever reason.
"""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from _record_nodes import Nodes, point, table
from verdict import needs, verdict

COUNT = 7
needs("ip", "nft", "nsenter", root=True)


def cut_for(seconds, how):
    """The member's refusals, the share of the time for which it was held up, and the longest evaluation's time."""
    nodes.await_calm()
    roles = nodes.roles()
    leader, member = (next(node for node in roles if roles[node] == role) for role in ("leader", "other"))
    for here, there in [(leader, member), (member, leader)]:
        rule = f"ip saddr {nodes.net.hosts[there]} {how}"
        nodes.net._nft(here, f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    end = time.monotonic() + seconds

    def evaluate(_):
        fit, longest = nodes.ask("POST", "/v1/fits", {"dataset": dataset}, leader)["id"], 0
        while (began := time.monotonic()) < end:
            assert nodes.evaluate(fit, point(random.uniform(0.05, 0.2)), leader)["state"] == "saved"
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.3)
        return longest

    with ThreadPoolExecutor(COUNT) as pool:
        times, refusals, waits = pool.map(evaluate, range(COUNT)), [], []
        while (began := time.monotonic()) < end:
            try:
                nodes.ask("GET", "/v1/fits", node=member)
            except AssertionError as refused:
                refusals.append(json.loads(refused.args[0])["error"]["message"])
            waits.append(time.monotonic() - began)
            time.sleep(0.2)
        assert nodes.roles()[leader] == "leader", "the leader changed"
        nodes.net.heal()
        # The first request may have to find out about the cut.
        return refusals, sum(it for it in waits[1:] if it > 2) / seconds, max(times)


with Nodes(COUNT) as nodes:
    dataset = nodes.ask("POST", "/v1/datasets", table(1_000))["id"]
    control = cut_for(25, "drop")
    assert not control[0] and control[1] < 0.15, control
    refusals, held_up, longest = cut_for(100, "tcp flags & rst == 0 reject with tcp reset")

verdict(
    len(refusals) > 0 or held_up > 0.3,
    f"with resets, the member refused {len(refusals)} requests {set(refusals)}, was held up for {held_up:.0%} of "
    f"the time, and the slowest evaluation took {longest:.0f} s; with drops it refused none, was held up for "
    f"{control[1]:.0%}, and the slowest took {control[2]:.1f} s",
)
