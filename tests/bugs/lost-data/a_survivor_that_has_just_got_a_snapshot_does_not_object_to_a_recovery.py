"""A node is being sent the ledger's snapshot when the power fails, and the two voters never return. It has the
snapshot, with every saved result. The operator recovers from another survivor, whose log is old. The node with the
snapshot does not object: it sets its log aside and joins, and the cluster denies a saved result. Had it stopped one
sync later, it would have blocked the recovery.

`would_lose_results` looks at the log's entries and at `purged`, but not at the snapshot
(crates/ledger/src/recovery/mod.rs). A received snapshot is synced first (crates/ledger/src/disk/machine.rs), and
`purged` follows in a later transaction (crates/ledger/src/disk/log.rs). Raft would catch that up at its next start, but
without a quorum it does not start.

It breaks P55 ("a survivor with saved results that the recovery lacks keeps its log") and promises.md, section 4. A
right program counts the snapshot's last entry too, where it is beyond the log."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _storage2_disks import slow_syncs
from _storage_nodes import Nodes, patiently
from cluster import cholla, wait_until
from samples import POINT, sites
from verdict import needs, verdict

# The leader takes a snapshot after 8,192 entries, and keeps 1,024 before it.
ENTRIES = 9000
NAME = "the-token-that-marks-the-snapshot"


def scene(seconds_later):
    """Returns what the recovered node says of the saved result, and of its readiness."""
    with Nodes(4, seeds=3) as nodes, ThreadPoolExecutor(16) as pool:
        (variables, lag), usual = slow_syncs(nodes.directory), nodes.environment
        nodes.environment = lambda node: usual(node) | (variables if node == 3 else {})
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(30)))
        time.sleep(2)
        nodes.kill(0)
        assert patiently(lambda: nodes.evaluate(fit, POINT, 1), 30)["state"] == "saved"
        nodes.request("POST", "/v1/tokens", {"name": NAME}, node=1)
        list(
            pool.map(
                lambda loan: patiently(lambda: nodes.request("DELETE", f"/v1/loans/{loan}", node=1), 30), range(ENTRIES)
            )
        )
        time.sleep(2)
        lag.write_text("700")
        nodes.start(3)
        ledger = nodes.data(3) / "ledger.redb"
        wait_until(lambda: ledger.exists() and NAME.encode() in ledger.read_bytes(), "the snapshot", 90)
        time.sleep(seconds_later)
        nodes.kill(3, 1, 2)
        nodes.wipe(1, 2)
        lag.unlink()
        copy = shutil.copytree(nodes.data(3), nodes.directory / "copy")
        kept = cholla(
            "recover", "--data", copy, "--voters", ",".join(nodes.addresses_of([3, 0])), "--accept-loss"
        ).stdout
        assert kept.startswith("Recovered 1 saved evaluation"), kept
        assert nodes.recover(0, 3).returncode == 0
        nodes.start(3)
        time.sleep(1)
        nodes.start(0)
        return nodes.state(fit, seconds=20), str(patiently(lambda: nodes.request("GET", "/v1/ready"), 0))


needs("gcc")
state, said = scene(seconds_later=3)
assert state == "unavailable" and "recover from its folder" in said, f"the control: {state}, {said}"
state, said = scene(seconds_later=0.2)
verdict(state == "not_found", f"a survivor has the saved result, and the recovered cluster says that it is {state}")
