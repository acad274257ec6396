"""The header of two Parquet files with 25,000 columns each, under other names, comes in about the time that one takes.

Work that grew with the square of the columns would keep a core and the node's memory from other analysts (P66 and P70).
"""

import io
import tempfile

import pyarrow as pa
import pyarrow.parquet as pq
from _hard_tables import read_table
from _node_and_children import readers
from _security import Analyst, table
from cluster import Cluster, metric, wait_until
from verdict import verdict

# Of processor time. Comparing every pair of names takes ten times as long.
QUOTA_SECONDS = 10


def wide(prefix):
    columns = {f"{prefix}_at_station_{nth}": [1] for nth in range(25_000)}
    pq.write_table(pa.table(columns), file := io.BytesIO(), store_schema=False, write_statistics=False)
    return file.getvalue()


def header_of(analyst, *files):
    listed = [[f"{nth}.parquet", len(file)] for nth, file in enumerate(files)]
    return read_table(analyst, b"".join(files), timeout=120, files=listed)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "512MiB"]) as cluster:
    cluster.request("POST", "/v1/quotas", {"seconds": QUOTA_SECONDS})
    eve, first, second = Analyst(cluster, "eve"), wide("temperature"), wide("humidity")
    assert len(header_of(eve, first)["header"]) == 25_000
    answer = header_of(eve, first, second)
    if isinstance(answer, dict):
        answer = len(answer["header"])
        wait_until(lambda: metric(cluster, "reserved_bytes") == 0, "an idle node")
        assert not readers(cluster.nodes[0]["pid"])
        cluster.request("POST", "/v1/quotas", {"seconds": 3600})
        ann = Analyst(cluster, "ann")
        assert ann.evaluate(ann.open_fit(table(4000)), 200, precision="double")["state"] == "saved"

verdict(answer != 50_000, f"asking for the 50000 columns gave {answer!r}")
