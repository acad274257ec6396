"""Three nodes of 2bd36ceb are upgraded in turn, as the manual says. When two are done, the third, which leads, crashes
and is started again two seconds later, as its service manager would. It never becomes ready again, and the cluster
can lose no node. It says that it "is waiting for a quorum", which there is, and no log says to upgrade it. The
manual's loop for the StatefulSet waits until all pods are ready before it deletes the next, so that rollout stands
still for ever. A fourth, upgraded node does not get its seat. If the leader is only paused for six seconds, it is
worse: all three nodes say that they are ready, and the loss of either upgraded one then stops the cluster.

It breaks P39 (a healed or restarted node rejoins by itself, with the same command), P54 and N111 (an upgrade in turn
ends, even if a node is killed meanwhile), N109 (a ready voter votes), and B3 for the next loss. The node was not
"down meanwhile" in the manual's sense: it is a member and a voter, and the new rules are not in force.

Cause: `voters_know_format_22` (crates/ledger/src/leader/upgrades.rs:56-61) takes a majority of yeses for consent,
even while the record lists a silent voter as a member of another build. A new leader is elected just when the old
one is silent, so it logs `SkipIds` (leader/history.rs:20), which `is_understood` (upgrades.rs:108-109) lets pass for
the same reason. Format 21 cannot read that entry, so its voter can never again follow the log.

A right program leaves the skip to a later leader while a voter is of another build, and the node is back within
seconds. In the control the leader has the same crash one step earlier, when a second voter of the old release can
still answer.

It needs the program of 2bd36ceb in $CHOLLA_EARLIER_BIN.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _operator_nodes import Site, earlier
from cluster import Refused, wait_until
from samples import POINT, sites
from verdict import verdict

OLD, PATIENCE = earlier("2bd36ceb"), 45


def can_spare_one(site, node):
    return site.readiness(node) is True and site.status()["can_lose"]["nodes"] >= 1


def trial(done, crashes):
    """Returns nothing if the last old node is a working voter again, or else how things stand."""
    with Site(3, OLD) as site:
        site.found(0, 1, 2)
        fit = site.call("POST", "/v1/fits", {"dataset": site.call("POST", "/v1/datasets", sites(200))["id"]})["id"]
        last = site.leader()
        upgraded = [node for node in range(3) if node != last][:done]
        for node in upgraded:
            site.upgrade(node)
        wait_until(lambda: can_spare_one(site, last), "a calm cluster")
        assert site.leader() == last
        if crashes:
            site.stop(last)
            time.sleep(2)
            site.start(last)
        else:
            site.signal(last, signal.SIGSTOP)
            time.sleep(6)
            site.signal(last, signal.SIGCONT)
        # The leader goes on logging, so a node that follows it would make progress.
        site.ended(
            fit, site.call("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT}, node=upgraded[0])["seq"]
        )
        try:
            wait_until(lambda: can_spare_one(site, last), "the node", PATIENCE)
            return None
        except TimeoutError:
            seen = f"/v1/ready says {site.readiness(last)!r}"
        site.stop(next(node for node in upgraded if node != site.leader()))
        try:
            site.call("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT}, seconds=25, timeout=8)
            return seen
        except (OSError, Refused):
            return seen + ", and one later loss stopped the cluster"


with ThreadPoolExecutor(3) as pool:
    control, crashed, paused = pool.map(lambda it: trial(*it), [(1, True), (2, True), (2, False)])
assert control is None, control
verdict(
    bool(crashed or paused),
    f"{PATIENCE} s after the last old node, which led, was restarted: {crashed or 'it is back'}; after it was paused: "
    f"{paused or 'it is back'}; one step earlier it came back",
)
