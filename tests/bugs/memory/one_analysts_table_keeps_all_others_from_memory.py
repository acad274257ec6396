"""A table that holds much of a node's memory for work gives way to another analyst's evaluation (P66).

The table has one long row, so it needs that memory, and its further files take many minutes to unpack.
"""

import tempfile

from _hard_tables import read_table, several, slow_to_unpack, table_body, with_a_long_row
from _security import Analyst, begin_request, table
from cluster import Cluster, metric, wait_until
from verdict import verdict

wide = with_a_long_row()
files = [wide] + [slow_to_unpack()] * 40

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=1, flags=["--memory", "320MiB"]) as cluster:
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    fit = ann.open_fit(table(4000))
    assert read_table(eve, wide, **several(wide))["rows"] == 20_001
    assert ann.evaluate(fit, 200)["state"] == "saved"
    wait_until(lambda: metric(cluster, "reserved_bytes") == 0, "an idle node")

    with begin_request(eve, "POST", "/v1/tables", table_body(b"".join(files), **several(*files))):
        # The node has 190 MiB for work, and the evaluation needs 165.
        wait_until(lambda: metric(cluster, "reserved_bytes") > 64 << 20, "the table's reservation", 200)
        state = ann.evaluate(fit, 200)["state"]
    wait_until(lambda: metric(cluster, "reserved_bytes") == 0, "an idle node")

verdict(state != "saved", f"beside eve's table, ann's evaluation was {state}")
