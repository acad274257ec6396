"""After the leader's clock was an hour ahead for a while, every report says for that hour that its evaluation took 0 s.

The nodes' clock is shifted by a preloaded `clock_gettime`, while a file exists. A right program reports the time that it took,
under the leader that had the wrong clock and under the next.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import _storage_nodes
from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import needs, verdict

needs("gcc")
SHIM = """#define _GNU_SOURCE
#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int failed = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && !access("%s", F_OK)) time->tv_sec += 3600;
  return failed;
}"""


def timed(nodes, dataset):
    """The seconds that an evaluation reports, and those that the client waited."""
    began = time.monotonic()
    return nodes.evaluate(nodes.new_fit(dataset), POINT)["report"]["seconds"], time.monotonic() - began


with tempfile.TemporaryDirectory() as folder, Nodes(3, seeds=3) as nodes:
    ahead, shim = Path(folder, "ahead"), f"{folder}/shim.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=(SHIM % ahead).encode(), check=True)
    _storage_nodes.ENVIRONMENT["LD_PRELOAD"] = shim
    ahead.touch()
    nodes.found()
    dataset = nodes.upload(sites(2000))
    ahead.unlink()
    times = [timed(nodes, dataset)]
    nodes.kill(0, 1, 2)
    nodes.restart(0, 1, 2)
    times.append(timed(nodes, dataset))

verdict(not all(0 < said <= waited for said, waited in times), f"seconds reported and waited: {times}")
