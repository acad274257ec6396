"""Two of three nodes vote, and the third returns. The follower dies just before the leader logs the third's seat, and
those two go on. Then all are down, and the leader comes back on an old disk, beside the follower. The two take
themselves for the only voters, and deny what was saved since.

It takes one bad disk, which the cluster must outlive. A right program waits for the third."""

import re
import shutil
import time

from _copied_folders import snapshot
from _storage2_disks import slow_syncs
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import needs, verdict

FRESH_ENTRY = "(?s)AddNodes.*ClientWrite"
LOG = "info,openraft::core::raft_core=debug"

with Nodes(3, seeds=3) as nodes:
    needs("gcc")
    (variables, lag), usual = slow_syncs(nodes.directory), nodes.environment
    nodes.environment = lambda node: usual(node) | variables | {"SYNC_LAG_FILE": f"{lag}.{node}", "CHOLLA_LOG": LOG}
    nodes.found()
    nodes.kill(2)
    wait_until(lambda: nodes.seats() == 2, "the loss of a seat", 120)
    members = patiently(nodes.status, 30)["nodes"]
    leader = next(nodes.urls.index(it["url"]) for it in members if it["role"] == "leader")
    follower, old = 1 - leader, snapshot(nodes, [leader])[leader]

    # The leader sends all three a fresh entry, and changes the voters once its own slow disk has that too.
    lag.with_suffix(f".{leader}").write_text("600")
    nodes.start(2)
    wait_until(lambda: re.search(FRESH_ENTRY, nodes.log(leader).read_text()), "the third to be taught", 120)
    time.sleep(0.25)
    nodes.kill(follower)
    lag.with_suffix(f".{leader}").unlink()
    dataset = patiently(lambda: nodes.request("POST", "/v1/datasets", sites(30), node=leader, timeout=30), 15)
    if not isinstance(dataset, dict):
        verdict(False, "nothing is saved until the follower has heard of the third seat")

    nodes.kill(leader, 2)
    nodes.wipe(leader)
    shutil.copytree(old, nodes.data(leader))
    nodes.start(leader, follower)
    answer = patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset['id']}/content", node=follower), 15)
verdict(getattr(answer, "code", "") == "not_found", f"of an acknowledged dataset the two say: {answer}")
