"""A cluster is recovered from one survivor, and takes an upload. Its new voters are lost too, and it is recovered from
another survivor of the first voters. The upload is forgotten, so its last copy must be set aside (P94, operations.md).

It is erased. A holder notes only how many recoveries it has sorted its files after, and both are the first.
"""

import time

from _rival_recoveries import held, upload_tables, with_a_holder, worker_beside
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict


def kept(is_rival):
    with Nodes(6, seeds=6) as nodes:
        nodes.give(nodes.init(0, 1, 2))
        nodes.restart(0, 1, 2)
        nodes.kill(2)
        patiently(lambda: nodes.request("POST", "/v1/tokens", {"name": "ann"}), 30)
        nodes.kill(0, 1)
        nodes.wipe(0)
        assert nodes.recover(2, 3, 4).returncode == 0
        nodes.restart(2, 3, 4, 5)
        holder = worker_beside(nodes, 2)
        nodes.request("DELETE", f"/v1/datasets/{nodes.upload(sites(42), 2)}", node=2)
        survivor = 1 if is_rival else min({2, 3, 4, 5} - {holder})
        nodes.kill(survivor)
        upload_tables(nodes, holder)
        nodes.kill(2, 3, 4, 5)
        nodes.wipe(*{1, 2, 3, 4, 5} - {holder, survivor})
        if not is_rival:
            # It has taken the survivor's seat. Without its log it is a holder with no vote, as in the other case.
            (nodes.data(holder) / "ledger.redb").write_bytes(b"")
        if not (before := held(nodes, holder, "datasets")):
            return None
        assert nodes.recover(survivor, 0).returncode == 0
        nodes.restart(survivor, 0, holder)
        wait_until(lambda: not held(nodes, holder, "datasets"), "the sweep")
        time.sleep(1)
        return held(nodes, holder, "datasets.superseded"), before


aside, last = with_a_holder(kept, is_rival=False)
assert aside == last, "the control"
aside, last = with_a_holder(kept, is_rival=True)
verdict(aside != last, f"of {last} last copies of acknowledged uploads, {aside} were set aside; right is all")
