"""A leader loses its followers while clients write, so its log ends in entries that are never committed. The others
go on without it and take uploads. Then their voters are lost, and the cluster is recovered from the former leader.
The holders of the forgotten uploads must set their last copies aside (P55, P94, operations.md).

They erase them. `Lineage::includes` compares a date's index with the last kept one, but not its term, so the uploads
pass for deleted files of the kept log. In the control nobody writes to the lonely leader.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from _rival_recoveries import TABLES, upload_tables, with_a_holder
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

ALL = set(range(8))


def kept(writes):
    def held(folder):
        found = set()
        for path in nodes.directory.glob(f"node-*/{folder}/*"):
            with contextlib.suppress(FileNotFoundError):
                found.add(path.read_bytes())
        return len(found & set(TABLES))

    def roles(node):
        def at_rest():
            status, index = nodes.status(node), {it: node for node, it in nodes.ids(node).items()}
            voters = {index[it] for it in status["voters"] if it in index and not nodes.has_exited(index[it])}
            return (
                len(voters) == 5 and not status["can_lose"]["voters_are_moving"] and (index[status["leader"]], voters)
            )

        return patiently(lambda: wait_until(at_rest, "five voters at rest"), 60)

    def write(_):
        patiently(lambda: nodes.request("POST", "/v1/fits", {"dataset": dataset}, deposed, timeout=2), 0)

    with Nodes(8, seeds=8) as nodes:
        nodes.give(nodes.init(0, 1, 2, 3, 4))
        nodes.restart(*ALL)
        dataset = nodes.upload(sites(50))
        deposed, voters = roles(0)
        nodes.kill(*voters - {deposed})
        with ThreadPoolExecutor(150) as clients:
            list(clients.map(write, range(writes)))
        nodes.kill(deposed)
        nodes.restart(*voters - {deposed})
        leader, voters = roles(min(ALL - {deposed}))
        upload_tables(nodes, leader)
        nodes.kill(*ALL - {deposed})
        nodes.wipe(*voters)
        if not (before := held("datasets")):
            return None
        holders = ALL - voters - {deposed}
        print(nodes.recover(deposed, *holders).stdout[:60])
        nodes.restart(*holders, deposed)
        wait_until(lambda: not held("datasets"), "the sweep")
        time.sleep(1)
        return held("datasets.superseded"), before


aside, last = with_a_holder(kept, writes=0)
assert aside == last, "the control"
aside, last = with_a_holder(kept, writes=150)
verdict(
    aside != last, f"of {last} acknowledged uploads whose last copies survived, {aside} were set aside; right is all"
)
