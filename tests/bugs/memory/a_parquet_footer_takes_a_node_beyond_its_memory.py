"""A Parquet file with a name of 100 kB is refused for that name, within the node's memory (P63 and P68).

The name is that of an unused struct with 15,000 fields, and the library would copy it for each of them.
"""

import tempfile

from _hard_tables import (
    is_refusal,
    read_table,
    with_structs,
)
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 512

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
    with Watch(cluster) as watch:
        eve = Analyst(cluster, "eve")
        assert read_table(eve, with_structs(1, 1000))["header"] == ["x", "y", "value"]
        assert watch.peak() < MEMORY_MIB
        answer = read_table(eve, with_structs(1, 15_000, b"s" * 100_000))
        peak = watch.peak()

is_right = peak <= MEMORY_MIB and is_refusal(answer, "invalid_input", "name is longer than 4096 bytes")
verdict(not is_right, f"the node had {peak} MiB of {MEMORY_MIB}, and answered {repr(answer)[:200]}")
