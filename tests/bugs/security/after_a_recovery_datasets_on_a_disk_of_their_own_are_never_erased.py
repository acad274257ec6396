"""A node's `datasets/` is copied to a larger disk, without extended attributes, and mounted in its place. The node
misses a recovery and a deletion. Once it is back, a further deletion must erase its copy (P51).

Setting aside is a hard link, which cannot cross disks. So the folder is never counted as sorted, and no copy without a
date is ever erased again. In the control the copy is on the same disk.
"""

import contextlib
import subprocess
import time

from _small_disks import isolate
from _storage_nodes import Nodes
from samples import sites
from verdict import verdict

isolate()

MISSED, LATER = sites(30, 1), sites(30, 2)


def is_kept(has_its_own_disk):
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        nodes.found()
        missed, later = nodes.upload(MISSED), nodes.upload(LATER)
        time.sleep(3)
        nodes.kill(0, 1, 2)
        former = (folder := nodes.data(2) / "datasets").rename(nodes.directory / "former")
        folder.mkdir()
        if has_its_own_disk:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", folder])
        subprocess.run(["cp", "-r", f"{former}/.", folder], check=True)
        nodes.recover(0, 1)
        nodes.restart(1, 0)
        nodes.request("DELETE", f"/v1/datasets/{missed}")
        nodes.restart(2)
        time.sleep(3)
        nodes.request("DELETE", f"/v1/datasets/{later}")
        time.sleep(8)
        return any(path.read_bytes() == LATER for path in folder.glob("?" * 64))


assert not is_kept(has_its_own_disk=False), "the control"
seen = is_kept(has_its_own_disk=True)
verdict(
    seen,
    f"the copy of a dataset that was deleted while its node was up is {'kept' if seen else 'erased'}; right is erased",
)
