"""Four nodes of a30d9597 are upgraded in turn while one of them is down. It comes back afterwards, with its old
program. The manual and the changelog say that it is then kept out. It joins, is ready, and takes copies. From then
on the cluster counts as amid an upgrade, so no finite difference is smoothed and no batch shares predictors, with no
warning. If it has more threads than the others together, it alone computes, with the bugs that the upgrade was to
mend, and the upgraded nodes idle.

It breaks N117 ("Once every running node is upgraded, earlier releases cannot join. A node that was down meanwhile
gets no work, vote or copies until you upgrade it. Its log and `/v1/ready` say so"), and so P130 after an upgrade has
ended.

Cause: `check_release` (crates/ledger/src/leader/upgrades.rs:65-92) asks only whether a node can read the last
`AdoptFormat` command. a30d9597 has the same format as this release, and the record keeps no note of which builds it
has left behind.

A right program keeps that node out, and answers on the upgraded ones. In the control it comes back with the new
program.

It needs the program of a30d9597 in $CHOLLA_EARLIER_BIN.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _operator_nodes import Site, earlier
from cluster import BINARY, wait_until
from samples import POINT, sites
from verdict import verdict

OLD = earlier("a30d9597")


def trial(program):
    """Whether the node that was down is ready, whether a near point is smoothed, and whether that node did any work."""
    with Site(4, OLD) as site:
        site.more[3] = ["--threads=4"]
        site.found(0, 1, 2, 3)
        site.stop(3, sent=signal.SIGINT)
        wait_until(lambda: len(site.status()["nodes"]) == 3 and site.status()["can_lose"]["nodes"], "three nodes")
        for node in range(3):
            site.upgrade(node)
        fit = site.call("POST", "/v1/fits", {"dataset": site.call("POST", "/v1/datasets", sites(1500))["id"]})["id"]

        def is_smoothed(base):
            for step in 0, 1e-9:
                seq = site.call("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT | {"range": base + step}})[
                    "seq"
                ]
                answer = site.ended(fit, seq)
            return "smoothed_from" in answer["report"]

        assert is_smoothed(0.1), "the upgrade has ended"
        site.programs[3] = program
        site.start(3)
        deadline = time.monotonic() + 20
        while site.readiness(3) is not True and time.monotonic() < deadline:
            time.sleep(0.2)
        smoothed = is_smoothed(0.2)
        busy = {it["url"]: it["busy_seconds"] for it in site.call("GET", "/v1/status")["nodes"]}
        return site.readiness(3) is True, smoothed, busy.get(site.urls[3], 0) > 0


with ThreadPoolExecutor(2) as pool:
    control, (is_ready, smoothed, has_worked) = pool.map(trial, [BINARY, OLD])
assert control[:2] == (True, True), control
verdict(
    is_ready or has_worked or not smoothed,
    f"a node of a30d9597 that returned after the upgrade is {'ready' if is_ready else 'kept out'}, did "
    f"{'the' if has_worked else 'no'} work, and a near point was {'' if smoothed else 'not '}smoothed; "
    "right is that it is kept out, and that the point is smoothed",
)
