"""Every dataset can be read after 36 nodes have started on a file system that was read-only for some seconds.

Such a node cannot open its ledger's file, and so does not know its disk's id. It has to tell the cluster which
files it has.
"""

import contextlib
import os
import subprocess
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import needs, verdict

needs("mount", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])

ALL, SECONDS = range(36), 150


class OnOneFileSystem(Nodes):
    def data(self, node):
        return self.directory / "shared" / f"node-{node}"

    def await_calm(self):
        for node in ALL:
            self.await_ready(node)
        wait_until(
            lambda: (it := self.status()["can_lose"])["nodes"] and not it["voters_are_moving"], "a node to spare"
        )


def after_a_restart(nodes, datasets, mode):
    """The datasets that cannot be read, once all can or the time is up."""
    nodes.kill(*ALL)
    subprocess.run(["mount", "-o", f"remount,{mode}", shared], check=True)
    nodes.start(*ALL)
    time.sleep(5)
    subprocess.run(["mount", "-o", "remount,rw", shared], check=True)
    time.sleep(5)
    nodes.start(*filter(nodes.has_exited, ALL))
    nodes.await_calm()

    def unreadable():
        read = {
            it: patiently(lambda it=it: nodes.request("GET", f"/v1/datasets/{it}/content").encode(), 0)
            for it in datasets
        }
        return [got for dataset, got in read.items() if got != datasets[dataset]]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: time.sleep(1) or not unreadable(), "the datasets", SECONDS)
    return unreadable()


with OnOneFileSystem(len(ALL), seeds=3, memory="256MiB") as nodes, contextlib.ExitStack() as stack:
    shared = nodes.directory / "shared"
    shared.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m,mode=700", "none", shared], check=True)
    stack.callback(subprocess.run, ["umount", shared])
    stack.callback(lambda: nodes.kill(*nodes.processes))
    nodes.found()
    nodes.start(*ALL[3:])
    nodes.await_calm()
    datasets = {nodes.upload(table): table for table in (sites(100, seed) for seed in range(60))}
    assert not (lost := after_a_restart(nodes, datasets, "rw")), f"the control: {lost}"
    lost = after_a_restart(nodes, datasets, "ro")
    on_disks, status = {file.name for file in shared.glob("*/datasets/*")}, nodes.status()
verdict(
    bool(lost),
    f"{len(lost)} of 60 datasets cannot be read {SECONDS} s after a start on a read-only disk {lost[:1]}, "
    f"though {len(status['nodes'])} nodes are up and their disks have {len(on_disks)} of the files",
)
