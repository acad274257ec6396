"""A table that holds much of a node's memory for work gives way to another analyst's evaluation (P66).

The table has one long row, so it needs that memory, and its further files take many minutes to unpack.
"""

import tempfile
import time

from _hard_tables import read_table, several, slow_to_unpack, table_body, with_a_long_row
from _security import Analyst, begin_request, table
from cluster import Cluster, metric, wait_until
from verdict import verdict

wide = with_a_long_row()
files = [wide] + [slow_to_unpack()] * 40


def beside_the_table(memory):
    """The state of ann's evaluation, after 40 s or ten times as long as it takes alone."""
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=1, flags=["--memory", memory]) as cluster:
        ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
        fit = ann.open_fit(table(4000))
        assert read_table(eve, wide, **several(wide))["rows"] == 20_001
        began = time.monotonic()
        assert ann.evaluate(fit, 200)["state"] == "saved"
        patience = min(300, max(40, round(10 * (time.monotonic() - began))))
        wait_until(lambda: metric(cluster, "reserved_bytes") == 0, "an idle node")

        with begin_request(eve, "POST", "/v1/tables", table_body(b"".join(files), **several(*files))):
            wait_until(lambda: metric(cluster, "reserved_bytes") > 64 << 20, "the table's reservation", 200)
            # Its reservation may still be growing.
            time.sleep(5)
            state = ann.evaluate(fit, patience)["state"]
        wait_until(lambda: metric(cluster, "reserved_bytes") == 0, "an idle node")
    return state


# The smaller node has 190 MiB for work, and the evaluation needs 165. So there the table must give way.
waiting = next((memory for memory in ["512MiB", "320MiB"] if beside_the_table(memory) != "saved"), None)
verdict(waiting is not None, f"beside eve's table, ann's evaluation waited on this node: {waiting}")
