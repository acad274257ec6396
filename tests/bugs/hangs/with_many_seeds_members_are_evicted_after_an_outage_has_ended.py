"""Where the seeds name many nodes, members find the leader long after an outage has ended.
Until then they refuse every request, and the leader evicts those that take longest.

Three of five voters are paused for eight seconds. The control names only three seeds.

Promises: P148 (an outage ends when its cause does; a member without a vote may take 2 s longer to notice), and that a
living member is not counted as lost.

Cause: after its first five calls, `next_in_turn` (crates/ledger/src/route/search.rs) goes round all contacts, with one
to two seconds between two calls. A seed without a vote names no leader, so a round takes that long for each seed. The
canvass that called every voter each beat is gone.

A right program keeps calling the voters that it knows, and tries the seeds beside them.
"""

import contextlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _operator_nodes import Site
from cluster import Refused, wait_until
from verdict import verdict

COUNT = int(sys.argv[1]) if sys.argv[1:] else 24


def after_an_outage(seeds):
    """The seconds until the last member answers again, and how many were evicted."""
    with Site(COUNT, memory="512MiB") as site:
        site.seeds = site.addresses[:seeds]
        site.found(*range(COUNT))
        wait_until(lambda: len(site.status()["voters"]) == 5, "five voters")
        time.sleep(3)
        roles = site.roles()
        paused = [node for node in roles if roles[node] != "other"][:3]
        others = [node for node in roles if roles[node] == "other"]
        for node in paused:
            site.signal(node, signal.SIGSTOP)
        time.sleep(8)
        for node in paused:
            site.signal(node, signal.SIGCONT)
        ended = time.monotonic()

        def seconds_to_answer(node):
            while time.monotonic() < ended + 150:
                with contextlib.suppress(OSError, Refused):
                    site.once("GET", "/v1/datasets", node=node)
                    break
                time.sleep(0.1)
            return time.monotonic() - ended

        with ThreadPoolExecutor(len(others)) as pool:
            longest = max(pool.map(seconds_to_answer, others))
        time.sleep(2)
        return round(longest, 1), sum("evicted from the cluster" in site.log(node).read_text() for node in others)


(took, evicted), (usual, usually_evicted) = after_an_outage(COUNT), after_an_outage(3)
assert not usually_evicted
verdict(
    evicted > 0 or took > usual + 6,
    f"with {COUNT} seeds the last member answered {took} s after the outage, and {evicted} were evicted; "
    f"with three, {usual} s and none",
)
