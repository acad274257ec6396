"""A leader read old results two at a time, each pair behind a sync of its log. Readers who had given up stayed in the
queue, and their retries lengthened it. So on a slow disk nobody got an answer, and all were told that there was no
quorum. A right program answers every reader."""

import os
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Refused
from samples import point, sites
from verdict import needs, verdict

SHIM = """#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  if (!access("%s", F_OK)) usleep(300000);
  return syscall(SYS_fdatasync, file);
}"""
NODES, READERS, READS = 12, 72, 6
# Eight such answers make the ledger move its results to pages.
ONE_PLACE = {"x": [0.5] * 4096, "y": [0.5] * 4096}


def keep_writing():
    """By the clock, so that the disk has no pause between two syncs."""
    with ThreadPoolExecutor(32) as writers:
        while not done.wait(0.1):
            writers.submit(cluster.new_fit, dataset)


def refusal_of(reader):
    try:
        for seq in range(READS):
            assert cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}", node=reader % NODES) == saved[seq]
    except Refused as refused:
        return str(refused)


needs("gcc")
with tempfile.TemporaryDirectory() as folder:
    slow, shim, done = Path(folder, "slow"), f"{folder}/shim.so", threading.Event()
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=(SHIM % slow).encode(), check=True)
    os.environ["LD_PRELOAD"] = shim
    with Cluster(NODES, Path(folder, "cluster"), flags=["--memory", "8GiB"]) as cluster:
        dataset = cluster.upload(sites(60))
        fit = cluster.new_fit(dataset)
        saved = [cluster.evaluate(fit, point(step)) for step in range(READS)]
        for step in range(12):
            cluster.evaluate(fit, point(step), predict=ONE_PLACE)
        slow.touch()
        with ThreadPoolExecutor(READERS + 1) as pool:
            pool.submit(keep_writing)
            try:
                refusals = list(filter(None, pool.map(refusal_of, range(READERS))))
            finally:
                done.set()
verdict(bool(refusals), f"{len(refusals)} of {READERS} readers were refused: {refusals[:1]}")
