"""With no fault at all, a deleted table stays on a node's disk for 14 days, and `cholla status` tells the operator that
the cluster may have forgotten a dataset, and to upload it again. It takes two programs that use the same table, such as
two runs of `cholla loglik`: one ends its loan just as the other uploads. The table is kept when the second has ended
its loan too. No quota counts such copies, and they never give way on a full disk.

A sweep asks the ledger twice: which files are unwanted, and then which of those it knows as deleted
(crates/node/src/datasets/sweep.rs). An upload that begins between the two lifts the sentence. The file is then unwanted
and not deleted, which the sweep takes for a file that the ledger has forgotten. A change of leader widens that gap.

It breaks P51 (a deletion erases every copy), N41 (loans leave nothing) and N105 (what is set aside). A right program
asks both in one reading, and has nothing set aside here."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

MOST_TABLES, SECONDS = 300, 30


def files_in(nodes, folder):
    return list(nodes.directory.glob(f"node-*/{folder}/" + "?" * 64))


def scene(overlaps, tables):
    """Returns how many tables were lent twice, the files that are left, and the status."""
    with Nodes(3, seeds=3) as nodes, ThreadPoolExecutor(1) as other:
        nodes.found()
        began = time.monotonic()
        for number in range(1, tables + 1):
            table = sites(30, number)
            nodes.request("POST", f"/v1/datasets?loan=first-{number}", table)
            time.sleep(0.02)
            lag = random.uniform(-0.004, 0.004) if overlaps else 0.1

            def borrow(lag=lag, number=number, table=table):
                time.sleep(max(lag, 0))
                nodes.request("POST", f"/v1/datasets?loan=second-{number}", table, node=1)

            second = other.submit(borrow)
            time.sleep(max(-lag, 0))
            nodes.request("DELETE", f"/v1/loans/first-{number}")
            second.result()
            nodes.request("DELETE", f"/v1/loans/second-{number}", node=1)
            if files_in(nodes, "datasets.superseded") or time.monotonic() > began + SECONDS:
                break
        wait_until(lambda: not files_in(nodes, "datasets"), "the sweeps")
        assert not nodes.request("GET", "/v1/datasets")["datasets"]
        return number, files_in(nodes, "datasets*"), nodes.command("status").stdout


assert not scene(overlaps=False, tables=20)[1], "the control, in which one program waits for the other, left files"
tables, left, status = scene(overlaps=True, tables=MOST_TABLES)
warning = next((line for line in status.splitlines() if line.startswith("Set aside")), "nothing of them")
verdict(
    bool(left),
    f"after {tables} tables were lent and deleted, {len(left)} files are left, and the status says: {warning}",
)
