"""Six analysts each start a small fit, and a node with eight threads and 256 MiB reaches 430 MiB.

Each survey has a pool of all the node's threads. It reserves 2 MiB for each, and the allocator holds three times that.

`--memory` is the most that a node has resident. A right node gives surveys fewer threads, or makes them wait.
"""

import tempfile
import time

from _security import Analyst, peak_mib, table
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 256

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=8, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
    for analyst in [Analyst(cluster, name) for name in "abcdef"]:
        body = f'{{"dataset":"{analyst.upload(table(320))}","optimize":{{"covariance":"nested,anisotropic"}}}}'
        assert analyst.post_text("/v1/fits", body.encode())[0] == 200
    time.sleep(6)
    peak = peak_mib(cluster)

verdict(peak > MEMORY_MIB, f"the node reached {peak} MiB; --memory is {MEMORY_MIB} MiB")
