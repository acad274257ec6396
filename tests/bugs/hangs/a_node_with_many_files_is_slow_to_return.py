"""A node that returns checks or fetches all its files before it is ready. With 2,000 that took over a minute.

Each waited for three syncs, and only four did so at once. Here every sync of a file or folder takes 200 ms, and what is
judged is how many files the node has in hand at once, and how many syncs it spends on each.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate

from _storage_nodes import ENVIRONMENT, Nodes, patiently
from samples import sites
from verdict import needs, verdict

SHIM = """#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  int log = open("%s", O_WRONLY | O_APPEND | O_CREAT, 0600);
  write(log, "+", 1);
  usleep(200000);
  write(log, "-", 1);
  close(log);
  return syscall(SYS_fsync, file);
}"""
COUNT = 160

needs("gcc")
with Nodes(3, seeds=3) as nodes:
    log, shim = nodes.directory / "syncs", nodes.directory / "shim.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=(SHIM % log).encode(), check=True)
    nodes.found()
    with ThreadPoolExecutor(8) as pool:
        uploads = pool.map(lambda nth: patiently(lambda: nodes.upload(sites(5, nth)), 30), range(COUNT))
        assert all(isinstance(dataset, str) for dataset in uploads)
    nodes.kill(2)
    nodes.wipe(2)
    ENVIRONMENT["LD_PRELOAD"] = str(shim)
    nodes.restart(2)
    assert len(list(nodes.data(2).glob("datasets/" + "?" * 64))) == COUNT
    marks = log.read_text()
at_once, each = max(accumulate(1 if mark == "+" else -1 for mark in marks)), marks.count("+") / COUNT
verdict(at_once < 8 or each > 2, f"it had up to {at_once} syncs under way, and took {each:.1f} for each file")
