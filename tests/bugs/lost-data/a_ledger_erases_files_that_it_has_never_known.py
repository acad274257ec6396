"""A node's datasets come under a ledger that has never had them. Nobody has deleted them, so they must be set aside.

So it is when a cluster of one gets an old copy of its ledger back, and when a node joins a new cluster after only its
ledger's file was removed.
"""

import contextlib

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

TABLE = sites(30)


def is_set_aside(data):
    def has_it(folder):
        with contextlib.suppress(FileNotFoundError):
            return any(path.read_bytes() == TABLE for path in data.glob(f"{folder}/*"))

    wait_until(lambda: not has_it("datasets"), "the sweep")
    return has_it("datasets.superseded")


def under_an_old_ledger():
    with Nodes(1, seeds=1) as nodes:
        nodes.found()
        nodes.kill(0)
        old = (ledger := nodes.data(0) / "ledger.redb").read_bytes()
        nodes.restart(0)
        nodes.upload(TABLE)
        nodes.kill(0)
        ledger.write_bytes(old)
        nodes.restart(0)
        return is_set_aside(nodes.data(0))


def in_another_cluster():
    with Nodes(2, seeds=2) as former, Nodes(2, seeds=2) as nodes:
        former.found()
        former.upload(TABLE)
        former.kill(0, 1)
        (former.data(1).rename(nodes.data(1)) / "ledger.redb").unlink()
        nodes.found()
        return is_set_aside(nodes.data(1))


seen = under_an_old_ledger(), in_another_cluster()
verdict(not all(seen), f"set aside under an old ledger: {seen[0]}; in another cluster: {seen[1]}")
