"""A cluster of one has a damaged ledger, and is told to restore a backup. The restore refuses the folder while it
"holds a ledger", so the operator moves the ledger's file away. The restore must then still refuse, or keep the tables
that came after the backup: `--data` is an "empty data folder", and a restore overwrites nothing (P96).

It takes the folder, and the node's first sweep erases the only copies of those tables. In the control the ledger stays.
"""

import contextlib
import time

from _storage_nodes import Nodes
from samples import sites
from verdict import verdict

TABLE = sites(30, 2)


def copies(moves_the_ledger):
    with Nodes(1, seeds=1) as nodes:
        nodes.found()
        assert nodes.command("backup", backup := nodes.directory / "backup").returncode == 0
        nodes.upload(TABLE)
        nodes.kill(0)
        if moves_the_ledger:
            (nodes.data(0) / "ledger.redb").rename(nodes.directory / "damaged")
        with contextlib.suppress(RuntimeError):
            nodes.give(nodes.restore(backup, 0))
            nodes.restart(0)
            time.sleep(3)
        return sum(path.read_bytes() == TABLE for path in nodes.data(0).glob("datasets*/*"))


assert copies(moves_the_ledger=False), "the control"
seen = copies(moves_the_ledger=True)
verdict(not seen, f"{seen} copies are left of a table from after the backup; right is 1")
