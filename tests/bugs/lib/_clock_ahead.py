"""Nodes whose clocks can be put an hour ahead, by a preloaded `clock_gettime`."""

import subprocess
import tempfile
import time
from pathlib import Path

import _storage_nodes
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import needs

SHIM = """#define _GNU_SOURCE
#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int failed = syscall(SYS_clock_gettime, clock, time);
  if (clock == %s && !access("%s", F_OK)) time->tv_sec += 3600;
  return failed;
}"""


def prepare_leap(folder, clock):
    """For the nodes that are started from now on, this clock is an hour ahead once the returned file exists."""
    ahead, shim = Path(folder, "ahead"), f"{folder}/shim.so"
    source = (SHIM % (clock, ahead)).encode()
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=source, check=True)
    _storage_nodes.ENVIRONMENT["LD_PRELOAD"] = shim
    return ahead


def timed_across(fault):
    """The seconds that an evaluation reports, and those that its client waited, if the clocks go ahead while it runs and
    `fault` then befalls the nodes. That returns one that is alive."""
    needs("gcc")
    with tempfile.TemporaryDirectory() as folder, Nodes(3, seeds=3, memory="1GiB") as nodes:
        ahead = prepare_leap(folder, "CLOCK_REALTIME")
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(5000)))
        leader = {id: node for node, id in nodes.ids().items()}[nodes.status()["leader"]]
        began = time.monotonic()
        seq = nodes.submit(fit, POINT, method="cholesky", precision="double", nodes=3)
        wait_until(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"] != "queued", "its start")
        ahead.touch()
        node = fault(nodes, leader)
        return patiently(lambda: nodes.result(fit, seq, node), 60)["report"]["seconds"], time.monotonic() - began
