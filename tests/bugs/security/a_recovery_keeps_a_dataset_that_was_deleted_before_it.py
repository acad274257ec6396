"""A node was down during a deletion, which the ledger has since forgotten. It erases its copy 14 days after it
returns, also after a recovery (P51).
"""

import time

from _forgotten_table import let_days_pass
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict


def left(is_recovered):
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        dataset = nodes.upload(sites(30))
        (copy,) = wait_until(lambda: list(nodes.data(2).glob("datasets/" + "?" * 64)), "a copy")
        nodes.kill(2)
        assert isinstance(patiently(lambda: nodes.request("DELETE", f"/v1/datasets/{dataset}"), 30), dict)
        for seed in range(1, 1001):
            nodes.request("DELETE", f"/v1/datasets/{nodes.upload(sites(3, seed))}")
        time.sleep(40)
        nodes.kill(0, 1)
        if is_recovered:
            nodes.wipe(1)
            assert nodes.recover(0, 1).returncode == 0
        nodes.restart(0, 1)
        nodes.restart(2)
        wait_until(lambda: not copy.exists(), "the sweep")
        let_days_pass(nodes, 14)
        return [path.parent.name for path in nodes.data(2).rglob(copy.name)]


assert not left(False), "the control"
seen = left(True)
verdict(bool(seen), f"the deleted dataset's file is in {seen}")
