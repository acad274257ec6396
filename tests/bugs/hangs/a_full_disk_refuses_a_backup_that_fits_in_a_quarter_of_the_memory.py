"""The disk of a node is full. Its ledger's file is well under a quarter of its `--memory`, for which the manual
promises a backup without room on the disk. `cholla backup` tries for a minute, and fails with "the ledger is too
large to copy in memory".

It breaks N108 (on full disks backups still work), and "Back it up" in docs/operations.md.

Cause: `back_up` (crates/ledger/src/handle.rs, `BACKUP_SHARE`) takes a quarter of `profile.memory`. That is only the
part for evaluations, which is from a half to three quarters of `--memory`.

A right program makes the backup. In the control the same disk is full, and the
ledger is small.
"""

import contextlib
import subprocess

from _storage2_disks import fill, free, isolate, run
from _storage_nodes import Nodes
from samples import point, sites
from verdict import verdict

MEBIBYTES = 256
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}

isolate()
with Nodes(1, seeds=1, memory=f"{MEBIBYTES}MiB") as nodes, contextlib.ExitStack() as undo:
    nodes.data(0).mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", nodes.data(0))
    undo.callback(subprocess.run, ["umount", "--lazy", nodes.data(0)])
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    fill(nodes.data(0))
    assert nodes.command("backup", nodes.directory / "control").returncode == 0
    free(nodes.data(0))
    step, file = 0, nodes.data(0) / "ledger.redb"
    while file.stat().st_size <= nodes.status()["nodes"][0]["memory"] / 4 + (1 << 20):
        assert nodes.evaluate(fit, point(step), predict=PLACES)["state"] == "saved"
        step += 1
    fill(nodes.data(0))
    size = file.stat().st_size >> 20
    assert size < MEBIBYTES / 4, size
    done = nodes.command("backup", nodes.directory / "backup")
said = (done.stderr if done.returncode else done.stdout).splitlines()[-1]
verdict(done.returncode != 0, f"of a ledger of {size} MiB under --memory={MEBIBYTES}MiB: {said}")
