"""A cluster is recovered from one survivor, and takes an upload. Its new voters are lost too, and it is recovered from
another survivor of the first voters. The upload is forgotten, so its last copy must be set aside (P94, operations.md).

It is erased. A holder notes only how many recoveries it has sorted its files after, and both are the first.
"""

import contextlib
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

TABLES = [sites(30, seed) for seed in range(2, 10)]


def kept(is_rival):
    def held(folder):
        found = 0
        for path in nodes.data(holder).glob(f"{folder}/*"):
            with contextlib.suppress(FileNotFoundError):
                found += path.read_bytes() in TABLES
        return found

    with Nodes(6, seeds=6) as nodes:
        nodes.give(nodes.init(0, 1, 2))
        nodes.restart(0, 1, 2)
        nodes.kill(2)
        patiently(lambda: nodes.request("POST", "/v1/tokens", {"name": "ann"}), 30)
        nodes.kill(0, 1)
        nodes.wipe(0)
        assert nodes.recover(2, 3, 4).returncode == 0
        nodes.restart(2, 3, 4, 5)
        wait_until(lambda: not nodes.status(2)["can_lose"]["voters_are_moving"], "the voters to rest")
        (holder,) = [node for node, it in nodes.ids(2).items() if it not in nodes.status(2)["voters"]]
        nodes.request("DELETE", f"/v1/datasets/{nodes.upload(sites(42), 2)}", node=2)
        wait_until((nodes.data(holder) / "datasets.recoveries").exists, "the first sweep")
        survivor = 1 if is_rival else min({2, 3, 4, 5} - {holder})
        nodes.kill(survivor)
        for table in TABLES:
            assert isinstance(patiently(lambda table=table: nodes.upload(table, holder), 30), str)
        nodes.kill(2, 3, 4, 5)
        nodes.wipe(*{1, 2, 3, 4, 5} - {holder, survivor})
        if not is_rival:
            # It has taken the survivor's seat. Without its log it is a holder with no vote, as in the other case.
            (nodes.data(holder) / "ledger.redb").write_bytes(b"")
        if not (before := held("datasets")):
            # By the chance of its address it is in no team, so the scene is set again.
            return kept(is_rival)
        assert nodes.recover(survivor, 0).returncode == 0
        nodes.restart(survivor, 0, holder)
        wait_until(lambda: not held("datasets"), "the sweep")
        time.sleep(1)
        return held("datasets.superseded"), before


aside, last = kept(is_rival=False)
assert aside == last, "the control"
aside, last = kept(is_rival=True)
verdict(aside != last, f"of {last} last copies of acknowledged uploads, {aside} were set aside; right is all")
