"""`datasets/` has a disk of its own, and a table that was set aside is deleted. The operator erases it sooner, as the
manual allows, by `rm -r` of the folder that `cholla status` names. That removes only a link. The status then lists
nothing, but the table is still on the disk, in `datasets/superseded/`, where the running node no longer lists it or
counts its days.

The link is made again only at a start, or when another file is set aside (crates/node/src/datasets/aside.rs).

It breaks N106 and N107. A right program names the real folder, and goes on listing what is in it. In the control, the
datasets share the ledger's disk."""

import contextlib
import subprocess
import time

from _forgotten_table import TABLE, copies_left
from _storage2_disks import isolate, run
from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict


def unlisted_copies(has_its_own_disk):
    with Nodes(1, seeds=1) as nodes, contextlib.ExitStack() as stack:
        (folder := nodes.data(0) / "datasets").mkdir(parents=True)
        if has_its_own_disk:
            run("mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", folder)
            stack.callback(subprocess.run, ["umount", "--lazy", folder])
        nodes.found()
        dataset = nodes.upload(TABLE)
        nodes.kill(0)
        (folder / "history.txt").unlink()
        nodes.restart(0)
        assert copies_left(nodes, f"/v1/datasets/{dataset}") == 1

        def listed():
            return nodes.request("GET", "/v1/status")["nodes"][0].get("set_aside")

        run("rm", "-r", wait_until(listed, "the status to list it")["folder"])
        nodes.request("DELETE", f"/v1/datasets/{nodes.upload(sites(30, 9))}")
        time.sleep(5)
        return 0 if listed() else sum(path.read_bytes() == TABLE for path in folder.rglob("?" * 64))


isolate()
assert not unlisted_copies(has_its_own_disk=False), "the control"
left = unlisted_copies(has_its_own_disk=True)
verdict(bool(left), f"{left} copies of a deleted table are left, which the status does not list; right is 0")
