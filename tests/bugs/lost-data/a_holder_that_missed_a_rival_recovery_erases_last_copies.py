"""Two survivors have the same log. The cluster is recovered from one and takes uploads. Its voters are lost, and it is
recovered from the other, works, and is recovered once more. A holder of the forgotten uploads returns only then, and
must set their last copies aside (P55, P94, operations.md).

It erases them. Across a missed recovery, a copy's date is compared without the draw, so the rival's uploads pass for
deleted files of this history. In the control, the survivors' logs differ.
"""

import re
import time

from _rival_recoveries import held, upload_tables, with_a_holder, worker_beside
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict


def kept(are_alike):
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
        holder = worker_beside(nodes, 2)
        upload_tables(nodes, holder)
        time.sleep(1)
        nodes.kill(2, 3, 4, 5)
        nodes.wipe(*{2, 3, 4, 5} - {holder})
        if not (before := held(nodes, holder, "datasets")):
            return None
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
        wait_until(lambda: not held(nodes, holder, "datasets"), "the sweep")
        time.sleep(1)
        return held(nodes, holder, "datasets.superseded"), before


aside, last = with_a_holder(kept, are_alike=False)
assert aside == last, "the control"
aside, last = with_a_holder(kept, are_alike=True)
verdict(aside != last, f"of {last} last copies of acknowledged uploads, {aside} were set aside; right is all")
