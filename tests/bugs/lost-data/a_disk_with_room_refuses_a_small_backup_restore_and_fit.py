"""A disk with 48 MiB free of 1 GiB has room for a small backup, its restore and a local fit."""

import os
import subprocess
import sys

from _storage_nodes import Nodes
from cluster import cholla
from samples import sites
from verdict import needs, verdict

if sys.argv[1:] != ["inside"]:
    needs("mount", "fallocate", root=True)
    os.execvp("unshare", ["unshare", "-m", sys.executable, __file__, "inside"])


def failures(nodes, used):
    disk = nodes.directory / used
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", disk], check=True)
    try:
        subprocess.run(["fallocate", "-l", used, disk / "other"], check=True)
        done = {
            "backup": nodes.command("backup", disk / "backup"),
            "restore": cholla("restore", nodes.directory / "backup", "--dir", disk / "restored"),
            "fit": cholla("fit", nodes.directory / "data.csv", env={"TMPDIR": str(disk)}),
        }
        return {what: it.stderr.splitlines()[-1] for what, it in done.items() if it.returncode}
    finally:
        subprocess.run(["umount", "-l", disk])


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    nodes.upload(sites(100))
    (nodes.directory / "data.csv").write_bytes(sites(100))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    control = failures(nodes, "100M")
    assert not control, control
    failed = failures(nodes, "976M")
verdict(bool(failed), f"with 48 MiB free, these fail: {failed}; right is none")
