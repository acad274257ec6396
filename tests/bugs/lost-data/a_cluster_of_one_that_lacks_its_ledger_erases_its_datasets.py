"""The folder of a cluster of one has lost `ledger.redb`, as to fsck or to a move that was cut short. Its node is
started as ever. It must not erase the only copies of the datasets (P47: a torn disk erases nothing).

It founds a new cluster, which names no file, and sweeps them all away at once. Putting the ledger back is then too
late. In the control the ledger's file is there but empty, and the node refuses to start.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import verdict

TABLE = sites(30)


class Alone(Nodes):
    def command_of(self, node):
        return super().command_of(node)[:-2]


def content(is_missing):
    with Alone(1, seeds=1) as nodes:
        nodes.restart(0)
        dataset = nodes.upload(TABLE)
        nodes.kill(0, sent=signal.SIGINT)
        elsewhere = (ledger := nodes.data(0) / "ledger.redb").rename(nodes.directory / "elsewhere")
        if not is_missing:
            ledger.touch()
        nodes.start(0)
        time.sleep(4)
        nodes.kill(0, sent=signal.SIGINT)
        elsewhere.rename(ledger)
        nodes.restart(0)
        return patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset}/content").encode(), 3)


assert content(is_missing=False) == TABLE, "the control"
seen = content(is_missing=True)
verdict(seen != TABLE, f"with its ledger back, the dataset is: {str(seen)[:100]}; right is its rows")
