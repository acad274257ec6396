"""One read of one node's disk fails once, and an evaluation of sound data is refused for good as `invalid_input`.

A preloaded `pread` fails the nth read of a dataset's file with EIO, or gives it a wrong byte; n = 0 is the control. A right program tries again.
"""
import subprocess
import tempfile
import time

import numpy as np
import _storage_nodes
from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import needs, verdict

needs("gcc")
SHIM = r"""#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <fcntl.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
static int *left;
__attribute__((constructor)) static void open_counter(void) { left = mmap(0, 8, 3, MAP_SHARED, open("%s/left", O_RDWR), 0); }
ssize_t pread64(int fd, void *to, size_t n, off_t at) {
  char link[40], path[400] = {0};
  sprintf(link, "/proc/self/fd/%%d", fd);
  if (*left > 0 && readlink(link, path, 399) > 0 && strstr(path, "/datasets/") && __sync_sub_and_fetch(left, 1) == 0) {
    if (!left[1]) return errno = EIO, -1;
    ssize_t got = syscall(SYS_pread64, fd, to, n, at);
    if (got > 0) ((char *)to)[got / 2] = '!';
    return got; }
  return syscall(SYS_pread64, fd, to, n, at); }"""
with tempfile.TemporaryDirectory() as folder, Nodes(3, seeds=3) as nodes:
    left = np.memmap(f"{folder}/left", "i4", "w+", shape=2)
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/shim.so"], input=(SHIM % folder).encode(), check=True)
    _storage_nodes.ENVIRONMENT["LD_PRELOAD"] = f"{folder}/shim.so"
    nodes.found()
    ends = {}
    for is_wrong, nth in np.ndindex(2, 9):
        fit = nodes.new_fit(nodes.upload(sites(3000, 9 * is_wrong + nth)))
        time.sleep(0.5)
        left[1], left[0] = is_wrong, nth
        ends[is_wrong, nth] = nodes.evaluate(fit, POINT, nodes=1).get("error")
        left[0] = 0
assert ends[0, 0] is None
verdict(any(ends.values()), f"by the read that failed: { {nth: error for nth, error in ends.items() if error} }; right is saved")
