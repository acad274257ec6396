"""A cluster whose nodes have disks of their own, which can be made to hang. It needs root."""

import contextlib
import subprocess
import tempfile

from checker import network
from checker.lab import Lab, default_binary
from cluster import Cluster, members, wait_until
from verdict import needs


def roles(api, node):
    """Each member's role by its index, as that node says."""
    return {api.urls.index(url): member["role"] for url, member in members(api, node).items()}


@contextlib.contextmanager
def freezable(count):
    """Yields the nodes, a client, and a function that freezes a node's disk until the end."""
    needs("fsfreeze", "mkfs.ext4", "nft", root=True)
    wiring = network.isolate(count)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        lab = Lab(default_binary(), folder, wiring)
        stack.callback(lambda: [subprocess.run(["umount", "--quiet", disk.root]) for disk in lab.disks])
        stack.enter_context(lab)
        assert all(disk.is_mounted for disk in lab.disks), "this needs root and loop devices"
        api = Cluster(count, folder)
        api.token, api.urls = lab.token, lab.urls
        wait_until(lambda: len(lab.voters()) == 3, "three voters")

        def freeze(node):
            subprocess.run(["fsfreeze", "--freeze", lab.disks[node].root], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", lab.disks[node].root])

        yield lab, api, freeze
