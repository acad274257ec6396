"""While the leader's disk takes from about 3 to 14 s for a sync, and anyone submits work, no older result can be read
through any node. Each read is told that "the cluster has no quorum". Writes are acknowledged all the while, every voter
is shown as sound, and both other voters have the result on fast disks. It lasts for as long as the disk is slow.

Results move to pages on disk after each mebibyte. Only the leader reads those (crates/ledger/src/leader/pages.rs), on
the store's one thread, after the sync that is under way and the next (crates/ledger/src/disk/store.rs). A caller gives
each try 2 s (crates/ledger/src/route.rs), so every answer comes too late. The leader hands the lead on only if one call
to its disk takes 15 s (crates/ledger/src/leader/voters.rs), and commits do not wait for it. So a disk that hangs costs
15 s, and one that is a little better never stops costing.

It breaks P46 (what has ended reads back from any node), P38 and P58, and the refusal is untrue. A right program reads
pages beside the syncs, asks another voter, or hands the lead on when its reads time out."""

import threading
import time

from _storage2_disks import slow_syncs
from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import needs, verdict

MILLISECONDS, PATIENCE = 4000, 60
# Eight such answers make the ledger move its results to pages.
ONE_PLACE = {"x": [0.5] * 4096, "y": [0.5] * 4096}


def scene(slows_the_leader):
    """Returns any refusal that outlasts the patience, and how many evaluations were saved meanwhile."""
    with Nodes(3, seeds=3) as nodes:
        (variables, lag), usual = slow_syncs(nodes.directory), nodes.environment
        nodes.environment = lambda node: usual(node) | variables | {"SYNC_LAG_FILE": f"{lag}.{node}"}
        nodes.found()
        dataset = nodes.upload(sites(30))
        fit, busy = nodes.new_fit(dataset), nodes.new_fit(dataset)
        saved = nodes.evaluate(fit, POINT)
        for step in range(12):
            nodes.evaluate(fit, point(step), predict=ONE_PLACE)
        time.sleep(2)
        leader = next(nodes.urls.index(it["url"]) for it in nodes.status()["nodes"] if it["role"] == "leader")
        slow, other = leader if slows_the_leader else (leader + 1) % 3, (leader + 2) % 3
        lag.with_suffix(f".{slow}").write_text(str(MILLISECONDS))
        done, later = threading.Event(), []

        def keep_working():
            while not done.wait(1):
                later.append(patiently(lambda: nodes.evaluate(busy, point(len(later)), other), 0))

        (worker := threading.Thread(target=keep_working)).start()
        time.sleep(3)
        read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=other), PATIENCE)
        done.set()
        worker.join()
        return None if read == saved else read, sum(isinstance(it, dict) for it in later)


needs("gcc")
assert not scene(slows_the_leader=False)[0], "the control, in which another voter has the slow disk"
refusal, saved = scene(slows_the_leader=True)
verdict(
    bool(refusal), f"for {PATIENCE} s a saved result gets {refusal or 'its answer'}, while {saved} new ones are saved"
)
