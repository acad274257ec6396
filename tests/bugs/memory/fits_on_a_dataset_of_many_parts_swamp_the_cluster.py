"""One analyst's 256 fits on 4,096 rows that came in 1,024 parts take nodes far beyond --memory, and hold up everyone's
work.

Both numbers are within the stated limits and the default quotas. With the same rows in one part, the same fits keep
within --memory, and another analyst's evaluation of 100 sites takes a tenth of a second. This script uses one node,
where the excess is quick and steady. With NODES = 3 and three minutes it is worse, but varies: nodes of 512 MiB and 1
GiB had 792 MiB and 3.3 GiB, that evaluation took 10 to 25 s, and the leader was deposed with no fault.

Each drive and each run in a member's assignments has its own copy of the dataset's record, with a record for every part
(crates/record/src/state/members.rs:170-171, fits.rs:440). The leader builds and sends all of that again at every
change, as the answer to a heartbeat (crates/ledger/src/leader/requests.rs:167). Nothing reserves or bounds it. That
this is the whole cause is a guess.

It breaks P68 ("A node's process never has more resident than --memory"), P66 and P78. A right program keeps within its
memory, and may make such fits wait or refuse them.
"""

import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from _node_and_children import Watch
from _security import Analyst, table
from cluster import Cluster, Refused
from verdict import verdict

NODES, MEMORY_MIB, FITS, ROWS = 1, 320, 256, 4096
HEADER, *LINES = table(ROWS).splitlines(keepends=True)


def worst(parts, seconds):
    """The highest peak of a node, and the longest that another analyst waited for a tiny evaluation."""
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(6) as pool:
        with Cluster(NODES, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster, Watch(cluster) as watch:
            ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
            anns_fit, each = ann.open_fit(table(100)), ROWS // parts
            upload = "/v1/uploads/" + eve.request("POST", "/v1/uploads", {"parts": parts})["id"]

            def send(nth):
                eve.request(
                    "POST", f"{upload}/parts/{nth + 1}", HEADER + b"".join(LINES[nth * each :][:each]), nth % NODES
                )

            list(pool.map(send, range(parts)))
            fit = {"dataset": eve.request("POST", f"{upload}/finish")["id"], "optimize": {}}
            opened = [pool.submit(eve.request, "POST", "/v1/fits", fit, nth % NODES, 20) for nth in range(FITS)]
            deadline, longest = time.monotonic() + seconds, 0
            while time.monotonic() < deadline and watch.peak() < 2 * MEMORY_MIB:
                began = time.monotonic()
                with contextlib.suppress(Refused, OSError):
                    ann.evaluate(anns_fit, 15)
                longest = max(longest, time.monotonic() - began)
                time.sleep(1)
            for request in opened:
                request.cancel()
            return watch.peak(), longest


usual, usual_wait = worst(1, 20)
assert usual <= MEMORY_MIB
peak, wait = worst(1024, 60)
verdict(
    peak > MEMORY_MIB,
    f"in 1,024 parts a node had {peak} MiB and ann waited {wait:.1f} s; in one, {usual} MiB and {usual_wait:.1f} s; "
    f"--memory is {MEMORY_MIB} MiB",
)
