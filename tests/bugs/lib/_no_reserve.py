"""A cluster whose disks are full to the last block, while its ledgers have no reserve, as 555d46dc could leave them."""

import contextlib
import signal
import subprocess

from _small_disks import fill, give_small_disks
from _storage_nodes import Nodes
from samples import sites

ALL = (0, 1, 2)


@contextlib.contextmanager
def started_without_room():
    """Yields the nodes, and the path of a dataset."""
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        give_small_disks(nodes, stack, ALL)
        nodes.found()
        dataset = nodes.upload(sites(2000))
        nodes.kill(*ALL, sent=signal.SIGINT)
        for node in ALL:
            ledger, copy = nodes.data(node) / "ledger.redb", nodes.data(node) / "copy"
            subprocess.run(["cp", "--sparse=always", ledger, copy], check=True)
            copy.rename(ledger)
        fill(nodes, ALL)
        nodes.start(*ALL)
        yield nodes, f"/v1/datasets/{dataset}"
