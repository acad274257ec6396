"""Nodes on small disks of their own, which another program fills."""

import contextlib
import os
import subprocess
import sys

from verdict import needs


def isolate():
    """Starts the script again where its mounts are its own."""
    if "--isolated" not in sys.argv:
        needs("mount", root=True)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, sys.argv[0], "--isolated"])


def give_small_disks(nodes, stack, which, size="32m"):
    for node in which:
        nodes.data(node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", nodes.data(node)], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", nodes.data(node)])
    stack.callback(lambda: nodes.kill(*nodes.processes))


def fill(nodes, which, leaving=0):
    for node in which:
        with contextlib.suppress(OSError), open(nodes.data(node) / "other", "ab", buffering=0) as file:
            while (disk := os.statvfs(nodes.data(node))).f_bavail * disk.f_frsize > leaving:
                file.write(bytes(1 << 18))


def make_room(nodes, which):
    for node in which:
        (nodes.data(node) / "other").unlink()
