"""Two survivors have the same log. The cluster is recovered from one and takes uploads. Its voters are lost, and it is
recovered from the other, works, and is recovered once more. A holder of the forgotten uploads returns only then, and
must set their last copies aside (P55, P94, operations.md).

It erases them. Across a missed recovery, a copy's date is compared without the draw, so the rival's uploads pass for
deleted files of this history. In the control, the survivors' logs differ.
"""

import contextlib
import re
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

TABLES = [sites(30, seed) for seed in range(2, 10)]


def kept(are_alike):
    def held(folder):
        found = 0
        for path in nodes.data(holder).glob(f"{folder}/*"):
            with contextlib.suppress(FileNotFoundError):
                found += path.read_bytes() in TABLES
        return found

    def recover(*voters):
        return re.search(r"log entry (\d+)", nodes.recover(*voters).stdout)[1]

    with Nodes(6, seeds=6) as nodes:
        nodes.give(nodes.init(0, 1, 2))
        nodes.restart(0, 1, 2)
        time.sleep(3)
        if not are_alike:
            nodes.kill(2)
            patiently(lambda: nodes.request("POST", "/v1/tokens", {"name": "ann"}), 30)
        nodes.kill(0, 1, 2)
        nodes.wipe(0)
        last_entry = recover(2, 3, 4)
        nodes.restart(2, 3, 4, 5)
        wait_until(lambda: not nodes.status(2)["can_lose"]["voters_are_moving"], "the voters to rest")
        (holder,) = [node for node, it in nodes.ids(2).items() if it not in nodes.status(2)["voters"]]
        for table in TABLES:
            assert isinstance(patiently(lambda table=table: nodes.upload(table, holder), 30), str)
        time.sleep(1)
        nodes.kill(2, 3, 4, 5)
        nodes.wipe(*{2, 3, 4, 5} - {holder})
        if not (before := held("datasets")):
            # By the chance of its address it is in no team, so the scene is set again.
            return kept(are_alike)
        assert (recover(1, 0) == last_entry) == are_alike
        nodes.restart(0, 1)
        fit = nodes.new_fit(nodes.upload(sites(50)))
        for _ in range(60):
            assert nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.kill(0, 1)
        nodes.wipe(0)
        recover(1, 0)
        nodes.restart(0, 1)
        nodes.restart(holder)
        wait_until(lambda: not held("datasets"), "the sweep")
        time.sleep(1)
        return held("datasets.superseded"), before


aside, last = kept(are_alike=False)
assert aside == last, "the control"
aside, last = kept(are_alike=True)
verdict(aside != last, f"of {last} last copies of acknowledged uploads, {aside} were set aside; right is all")
