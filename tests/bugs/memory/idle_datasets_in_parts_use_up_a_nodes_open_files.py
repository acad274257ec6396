"""After one analyst has evaluated a few datasets in parts, an idle node refuses everyone's uploads, and calls sound
copies damaged.

The cache keeps up to 64 idle datasets, since "each keeps a file open" (crates/node/src/datasets/cache.rs:20). But a
dataset in parts keeps one open for each part of over 128 KiB (rows.rs:128), and nothing is evicted for want of
descriptors. The hard limit here is Linux's default of 4,096, so four datasets are enough; the default quota allows
forty. An `open` that fails is then taken for a missing copy (disk.rs:71). It lasts, though no work is under way.

It breaks P66 ("One analyst cannot stall the others") and P78 (1,024 parts are accepted). A right program closes the
files that nothing reads.
"""

import contextlib
import os
import resource
import tempfile
import time

from _many_parts import fit_on_parts
from _security import Analyst, table
from cluster import Cluster, Refused
from verdict import verdict

LIMIT = min(4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, LIMIT))


def open_files(cluster):
    return len(os.listdir(f"/proc/{cluster.nodes[0]['pid']}/fd"))


def trouble(analyst, seed):
    """What goes wrong with a plain upload, or with a small dataset in 16 parts."""
    try:
        analyst.request("POST", "/v1/datasets", table(10_000, seed), timeout=10)
        evaluation = analyst.evaluate(fit_on_parts(analyst, 16, 16, 34, seed), 10)
        return None if evaluation["state"] == "saved" else f"her evaluation is {evaluation['state']}"
    except (Refused, OSError) as error:
        return str(error)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "1GiB"]) as cluster:
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    for seed in range(4):
        assert eve.evaluate(fit_on_parts(eve, 1024, 4, 34, seed), 60)["state"] == "saved"
    assert trouble(ann, 100) is None

    with contextlib.suppress(Refused, OSError):
        for seed in range(10, 26):
            parts = max(1, min(1024 if seed < 14 else 16, LIMIT - open_files(cluster) - 4))
            eve.evaluate(fit_on_parts(eve, max(parts, 4), parts, 34, seed), 10)
    time.sleep(15)
    held, seen = open_files(cluster), trouble(ann, 101)

verdict(
    seen is not None, f"15 s after eve's work had ended, the node had {held} of {LIMIT} files open, and ann got: {seen}"
)
