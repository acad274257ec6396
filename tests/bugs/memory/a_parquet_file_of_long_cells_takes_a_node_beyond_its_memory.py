"""Small Parquet files that repeat a cell of 400 kB are refused for that cell, within the node's memory (P68 and P69).

The cell is in each of 5,000 rows: as text in the encoding DELTA_BYTE_ARRAY, or as bytes of a fixed length in a
dictionary. The pages hold it about once, and Arrow writes it out for each row of a batch.
"""

import io
import tempfile

import pyarrow as pa
import pyarrow.parquet as pq
from _hard_tables import columns, is_refusal, read_table
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 512


def files(length):
    def written(array, **options):
        rows = pa.table({"label": pa.chunked_array([array] * 100)})
        pq.write_table(rows, file := io.BytesIO(), compression="zstd", **options)
        return file.getvalue()

    text, fixed = pa.array(["a" * length] * 50), pa.array([b"a" * length] * 50, pa.binary(length))
    return {"delta": written(text, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY"), "fixed": written(fixed)}


short, long, peaks = files(20), files(400_000), {}
for kind, file in long.items():
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
        with Watch(cluster) as watch:
            eve, read = Analyst(cluster, "eve"), columns("label", use="factor")
            assert read_table(eve, short[kind], read=read)["rows"] == 5000
            assert watch.peak() < MEMORY_MIB
            assert is_refusal(answer := read_table(eve, file, read=read), "invalid_input", "longer than 4096"), answer
            peaks[kind] = watch.peak()

verdict(max(peaks.values()) > MEMORY_MIB, f"the node's peaks were {peaks} MiB; --memory is {MEMORY_MIB} MiB")
