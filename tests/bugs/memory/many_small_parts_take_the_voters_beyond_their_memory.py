"""One analyst's uploads of small parts, within the default quotas, take a voter beyond its `--memory`.

Eve uploads datasets of 1,024 parts of three rows each. The default quota of storage allows forty. Each part is a file
in the ledger's record, and a voter's peak grew by about 5 kB for it. Nothing is computed.

It breaks P68 (a node's process never has more resident than `--memory`).

The record was limited by its encoded size, which for a file is under 200 bytes. A snapshot and each measuring copied
all files, and a part was not checked against the limit at all.

A right program refuses eve's uploads in time, and still takes those of an analyst who has little.
"""

import tempfile

from _access_crowd import small_work, upload_in_parts
from _security import Analyst, peak_mib
from cluster import Cluster, Refused
from verdict import verdict

MEMORY_MIB, DATASETS = 128, 39

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
    ann, eve, taken = Analyst(cluster, "ann"), Analyst(cluster, "eve"), 0
    while taken < DATASETS and peak_mib(cluster) <= MEMORY_MIB:
        try:
            upload_in_parts(eve, 1, 1024, first=taken, senders=8)
        except Refused as refused:
            assert "record" in refused.message, refused
            small_work(ann)
            break
        taken += 1
    peak = peak_mib(cluster)

assert taken > 1, "the record should hold a few such datasets"
verdict(peak > MEMORY_MIB, f"after {taken} datasets of 1,024 parts, a node of {MEMORY_MIB} MiB had had {peak} MiB")
