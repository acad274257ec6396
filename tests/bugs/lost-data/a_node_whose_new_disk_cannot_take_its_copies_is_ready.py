"""Three disks are replaced in turn by smaller ones, each when the last node is ready, and no dataset may be lost.

The first node becomes ready, since two copies remain. The second must not, since the third has the only ones.
"""

import contextlib
import os
import signal
import subprocess
import sys

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import needs, verdict

DATASETS = 60

if sys.argv[1:] != ["inside"]:
    needs("mount", root=True)
    os.execvp("unshare", ["unshare", "-m", sys.executable, __file__, "inside"])


def lost(size):
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as undo:
        nodes.found()
        datasets = [nodes.upload(sites(15_000, seed)) for seed in range(DATASETS)]
        for node in range(3):
            nodes.kill(node, sent=signal.SIGINT)
            options = f"size={size},mode=700"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", nodes.data(node)], check=True)
            undo.callback(subprocess.run, ["umount", "-l", nodes.data(node)])
            nodes.start(node)
            if not isinstance(patiently(lambda node=node: nodes.request("GET", "/v1/ready", node=node), 30), dict):
                assert node > 0, "a full disk keeps a node unready although two copies remain"
                break

        def read(dataset):
            return patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset}/content"), 0.5)

        return sum(not isinstance(read(dataset), str) for dataset in datasets)


count = lost("36m")
verdict(count > 0, f"{count} of {DATASETS} datasets have no copy left; right is none")
