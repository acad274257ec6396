"""A Parquet file whose structs are nested 5,000 deep is refused for that, by a node and by the shell (P39, P63, P66).

The library parses a schema by recursion, and a stack overflow aborts a process. This script does as docs/api.md tells a
client to: when it hears nothing, it tries another node.
"""

import tempfile
from pathlib import Path

from _hard_tables import (
    is_refusal,
    read_table,
    with_structs,
)
from _node_and_children import is_alive
from _security import Analyst
from cluster import Cluster, cholla
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", "512MiB"]) as cluster:
    eve, file = Analyst(cluster, "eve"), with_structs(5000)
    for node in range(3):
        assert read_table(eve, with_structs(99), node)["header"] == ["x", "y", "value"]

    for node in range(3):
        print(repr(answer := read_table(eve, file, node)))
        if not isinstance(answer, OSError):
            break
    dead = sum(not is_alive(node["pid"]) for node in cluster.nodes)
    Path(folder, "deep.parquet").write_bytes(with_structs(50_000))
    shell = cholla("fit", Path(folder, "deep.parquet"))

cause = "nested more than 100 deep"
is_right = not dead and is_refusal(answer, "invalid_input", cause) and shell.returncode == 1 and cause in shell.stderr
verdict(not is_right, f"{dead} of 3 nodes died, the last said {answer!r}, and the shell said {shell.stderr!r}")
