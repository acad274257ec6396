"""Every file can be uploaded while five neighbouring nodes have room, although the disks of the other twenty are
full.
"""

import contextlib
import os
import subprocess
import sys

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import needs, verdict

needs("mount", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])

OLD, NEW, FILES = range(20), range(20, 25), 60

with Nodes(len(OLD) + len(NEW), seeds=3) as nodes, contextlib.ExitStack() as stack:
    disk = nodes.directory / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", disk], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", disk])
    nodes.found()
    nodes.restart(*OLD[3:], *NEW)
    for node in OLD:
        (disk / str(node)).mkdir()
        (nodes.data(node) / "datasets").symlink_to(disk / str(node))

    def is_stored(seed, node):
        dataset = patiently(lambda: nodes.upload(sites(50, seed), node), 0.5)
        return isinstance(dataset, str) and nodes.request("DELETE", f"/v1/datasets/{dataset}")

    def refused():
        return sum(not any(is_stored(seed, node) for node in NEW) for seed in range(FILES))

    assert refused() == 0
    with contextlib.suppress(OSError):
        (disk / "ballast").write_bytes(bytes(16 << 20))
    count = refused()

verdict(
    count > 0, f"with room on {len(NEW)} nodes, {count} of {FILES} files were refused at every try through each of them"
)
