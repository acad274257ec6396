"""A recovery from an old log forgets an acknowledged dataset. Its last copy must be set aside.

That holds too if its holder could not open its ledger at first, or if the same table was once deleted.
"""

import contextlib
import os
import subprocess
import sys
import time

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import needs, verdict

needs("mount", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])

TABLE = sites(30, 2)


def set_aside(is_unwritable=False, was_deleted=False):
    def places(folder):
        found = []
        for path in nodes.directory.glob(f"node-*/{folder}/*"):
            with contextlib.suppress(FileNotFoundError):
                found += [path.parts[-3]] * (path.read_bytes() == TABLE)
        return found

    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        if was_deleted:
            nodes.new_fit(earlier := nodes.upload(TABLE))
            nodes.request("DELETE", f"/v1/datasets/{earlier}")
        time.sleep(3)
        wait_until(lambda: nodes.status()["can_lose"]["nodes"] and not places("datasets"), "a calm cluster")
        nodes.kill(2)
        nodes.upload(TABLE)
        nodes.kill(0, 1)
        nodes.wipe(0)
        assert places("datasets") == ["node-1"]
        # Node 1 stands for a holder that had no vote.
        (ledger := nodes.data(1) / "ledger.redb").write_bytes(b"")
        assert nodes.recover(2, 0).returncode == 0
        nodes.restart(2, 0)
        if is_unwritable:
            subprocess.run(["mount", "--bind", "-o", "ro", ledger, ledger], check=True)
            nodes.start(1)
            wait_until(lambda: 1 in nodes.ids(), "the holder to join")
            time.sleep(5)
            assert places("datasets*")
            nodes.kill(1)
            subprocess.run(["umount", ledger], check=True)
        nodes.restart(1)
        wait_until(lambda: not places("datasets"), "the sweep")
        return places("datasets.superseded")


assert set_aside() == ["node-1"], "the control"
seen = set_aside(is_unwritable=True), set_aside(was_deleted=True)
verdict(not all(seen), f"the last copy is on {seen[0]} after a start without a ledger, on {seen[1]} if once deleted")
