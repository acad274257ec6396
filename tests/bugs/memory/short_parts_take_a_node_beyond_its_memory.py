"""Four small evaluations take a node of 384 MiB to nearly 600 MiB, because their datasets came in parts of 120 kB.

A file of up to 128 KiB is read into memory (crates/node/src/datasets/content.rs:20 and 160), and a dataset's handle
keeps every part (rows.rs:128). That is up to 128 MiB a dataset, as with three years of daily files. It is fetched
before anything is reserved, no forecast has it, and the cache counts 256 KiB for it (cache.rs:23). The default quota
allows forty such datasets, and a node runs sixteen evaluations at once. The same rows in eight parts take next to
nothing.

It breaks P68 ("A node's process never has more resident than --memory"). A right program counts those parts, or leaves
them on the disk.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor

from _many_parts import fit_on_parts
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

MEMORY_MIB, DATASETS = 384, 4


def outcome(parts):
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
        with Watch(cluster) as watch, ThreadPoolExecutor(DATASETS) as pool:
            ann = Analyst(cluster, "ann")
            fits = [fit_on_parts(ann, 1024, parts, 30, seed) for seed in range(DATASETS)]
            states = {it["state"] for it in pool.map(lambda fit: ann.evaluate(fit, 60), fits)}
            return watch.peak(), states


usual, states = outcome(8)
assert usual <= MEMORY_MIB and states == {"saved"}
peak, states = outcome(1024)
verdict(
    peak > MEMORY_MIB or states != {"saved"},
    f"in 1,024 parts the node had {peak} MiB ({states}), and in 8 parts {usual}; --memory is {MEMORY_MIB} MiB",
)
