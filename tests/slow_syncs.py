"""Disks whose syncs take as long as a file says, by a library that a node is started with. It needs gcc."""

import subprocess

SLOW_SYNCS = """#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void lag(void) {
  int milliseconds = 0;
  FILE *setting = fopen(getenv("SYNC_LAG_FILE"), "r");
  if (setting) { if (fscanf(setting, "%d", &milliseconds) != 1) milliseconds = 0; fclose(setting); }
  if (milliseconds) usleep(1000 * milliseconds);
}
int fdatasync(int file) { lag(); return syscall(SYS_fdatasync, file); }
int fsync(int file) { lag(); return syscall(SYS_fsync, file); }"""


def slow_syncs(folder):
    """Returns the variables under which each sync takes as many milliseconds as a file says, and that file."""
    shim, setting = folder / "slow_syncs.so", folder / "sync_lag"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SLOW_SYNCS.encode(), check=True)
    return {"LD_PRELOAD": str(shim), "SYNC_LAG_FILE": str(setting)}, setting
