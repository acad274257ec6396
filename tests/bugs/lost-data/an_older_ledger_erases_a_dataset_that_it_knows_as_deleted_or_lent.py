"""A cluster of one gets an older copy of its ledger back. The files of the datasets that this forgets must be set aside
(operations.md, The data folder).

Their only copies are erased if the old ledger knows the same bytes as a deleted dataset, as a loan, or as a part of an
unfinished upload. Only a recovery lists what passes, and `Lineage::includes` takes a date beyond the log's end for its
own. In the control the old ledger knows nothing of the table.
"""

import contextlib
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

TABLE = sites(30, 2)


def is_set_aside(known_as):
    def holds(folder):
        with contextlib.suppress(FileNotFoundError):
            return any(path.read_bytes() == TABLE for path in nodes.data(0).glob(f"{folder}/*"))

    with Nodes(1, seeds=1) as nodes:
        nodes.found()
        ledger, passing = nodes.data(0) / "ledger.redb", None
        if known_as == "deleted":
            nodes.request("DELETE", f"/v1/datasets/{nodes.upload(TABLE)}")
        if known_as == "loan":
            nodes.request("POST", "/v1/datasets?loan=77", TABLE)
            passing = "/v1/loans/77"
        if known_as == "part":
            passing = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2})["id"]
            nodes.request("POST", f"{passing}/parts/1", TABLE)
        nodes.kill(0)
        old = ledger.read_bytes()
        nodes.restart(0)
        if known_as == "part":
            nodes.request("POST", f"{passing}/parts/2", sites(30, 3))
            nodes.request("POST", f"{passing}/finish")
        else:
            nodes.upload(TABLE)
        nodes.kill(0)
        ledger.write_bytes(old)
        nodes.restart(0)
        time.sleep(2)
        if passing:
            patiently(lambda: nodes.request("DELETE", passing), 10)
        wait_until(lambda: not holds("datasets"), "the sweep")
        return holds("datasets.superseded")


assert is_set_aside(None), "the control"
erased = [known_as for known_as in ("deleted", "loan", "part") if not is_set_aside(known_as)]
verdict(bool(erased), f"the only copy was erased where the old ledger knew it as: {erased}; right is nowhere")
