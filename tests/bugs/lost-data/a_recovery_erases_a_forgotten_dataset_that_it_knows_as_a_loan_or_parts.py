"""A recovery from a lagging log forgets an acknowledged dataset. Its files must be set aside (P55, operations.md).

They are not if the kept log knows them as something that passes: a table on loan, which was then uploaded for good, or
the parts of an upload, which was then finished. The one sorting after the recovery finds them wanted. When the loan
ends, or the upload is given up (as it is by itself after an hour), every copy is erased. In the control the kept log
knows nothing.
"""

import contextlib
import time

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

TABLE = sites(30, 2)


def copies_set_aside(known_as):
    def held(folder):
        found = 0
        for path in nodes.directory.glob(f"node-*/{folder}/*"):
            with contextlib.suppress(FileNotFoundError):
                found += path.read_bytes() == TABLE
        return found

    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        passing = None
        if known_as == "loan":
            nodes.request("POST", "/v1/datasets?loan=77", TABLE)
            passing = "/v1/loans/77"
        if known_as == "parts":
            passing = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2})["id"]
            nodes.request("POST", f"{passing}/parts/1", TABLE)
        wait_until(lambda: nodes.status()["can_lose"]["nodes"], "a calm cluster")
        time.sleep(2)
        nodes.kill(2)
        if known_as == "parts":
            nodes.request("POST", f"{passing}/parts/2", sites(30, 3))
            nodes.request("POST", f"{passing}/finish")
        else:
            nodes.upload(TABLE)
        nodes.kill(0, 1)
        nodes.wipe(0)
        # Node 1 stands for a holder that had no vote.
        (nodes.data(1) / "ledger.redb").write_bytes(b"")
        assert nodes.recover(2, 0).returncode == 0
        nodes.restart(2, 0, 1)
        time.sleep(2)
        if passing:
            nodes.request("DELETE", passing)
        wait_until(lambda: not held("datasets"), "the sweep")
        return held("datasets.superseded")


assert copies_set_aside(None), "the control"
seen = copies_set_aside("loan"), copies_set_aside("parts")
verdict(
    not all(seen),
    f"{seen[0]} copies are left of a table that was on loan, and {seen[1]} of a first part; right is some",
)
