"""One of three nodes has a disk that takes a little over a second for a sync. The cluster works at full speed. Then the
leader is killed, and the other two never answer again, though they are a quorum and have elected one of themselves.
Every request gets "no quorum", and no log says why. A cluster of one whose syncs take 0.6 s works too, but never
comes back from a restart. 2bd36ceb recovers in both cases, and with syncs of 1.9 s among three nodes.

`lead_when_elected` gives `Office::open` 2 s in all, and then starts it again from the top
(crates/ledger/src/leader/mod.rs:98). After an outage `open` commits `PardonOpenly`, and since 2bd36ceb also
`SkipIds` (line 161), one after the other. Both are repeated at each try, so no try is shorter than the last: two
commits must fit in 2 s, and a sole voter syncs twice for each. Each try also adds its entries to the log.

It breaks B3 and P31 (the loss of one node), P40 (it goes on by itself, or names whom it awaits) and P107. The manual
takes a disk for hung only after 15 s (N114). A right program lets `open` finish for as long as its commits make
progress.
"""

import time

from _storage2_disks import slow_syncs
from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import needs, verdict

PATIENCE = 60


def scene(size, milliseconds):
    """Loses the leader, or restarts a sole node. Returns what is said, unless a saved result can be read again."""
    with Nodes(size, seeds=size) as nodes:
        (variables, lag), usual = slow_syncs(nodes.directory), nodes.environment
        nodes.environment = lambda node: usual(node) | variables | {"SYNC_LAG_FILE": f"{lag}.{node}"}
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(30)))
        nodes.evaluate(fit, POINT)
        leader = next(nodes.urls.index(it["url"]) for it in nodes.status()["nodes"] if it["role"] == "leader")
        slow, other = lag.with_suffix(f".{(leader + 1) % size}"), (leader + 2) % size
        slow.write_text(str(milliseconds))
        assert nodes.evaluate(fit, point(1))["state"] == "saved", "the cluster does not work on these disks at all"
        time.sleep(3)
        nodes.kill(leader)
        if size == 1:
            nodes.start(leader)
        began = time.monotonic()
        if nodes.state(fit, other, PATIENCE) == "saved":
            return print(
                f"{size} nodes, one with syncs of {milliseconds} ms, answer after {time.monotonic() - began:.0f} s"
            )
        said = patiently(lambda: nodes.request("GET", "/v1/ready", node=other), 0)
        # Nothing but the length of a sync is in the way.
        slow.unlink()
        assert nodes.state(fit, other, 30) == "saved"
        return (
            f"a cluster of {size} with one disk of {milliseconds} ms a sync answers nothing for {PATIENCE} s ({said})"
        )


needs("gcc")
assert not scene(3, 300) and not scene(1, 150), "the control, on faster disks, did not come back"
stuck = list(filter(None, [scene(3, 1200), scene(1, 600)]))
verdict(bool(stuck), "after the loss of the leader, " + ("; ".join(stuck) or "both clusters answer again"))
