"""Two nodes vote. B is cut off, and a copy of its folder starts at a new address. If that could take B's seat, results
would be saved. A then comes back on an old disk while the copy is down, and A and B would deny them.

That would break B6, with one old disk. A right program saves nothing until B is back, or keeps what it has saved.
"""

import shutil

from _copied_folders import snapshot
from _firewalled_nodes import Wired
from _storage_nodes import patiently
from samples import sites
from verdict import verdict

A, B, COPY = range(3)


def scene(goes_back):
    with Wired(3) as nodes:
        nodes.seeds = 2
        nodes.found()
        nodes.upload(sites(30))
        old = snapshot(nodes, [A, B])
        old[B].rename(nodes.data(COPY))
        nodes.network.cut([B], [A, COPY])
        nodes.network.cut([A, COPY], [B])
        nodes.start(COPY)
        dataset = patiently(lambda: nodes.request("POST", "/v1/datasets", sites(30, 5), node=A), 40)
        if not isinstance(dataset, dict):
            return "nothing was saved"
        nodes.await_ready(COPY)
        nodes.kill(A, COPY)
        if goes_back:
            nodes.wipe(A)
            shutil.copytree(old[A], nodes.data(A))
        nodes.network.heal()
        nodes.start(A)
        answer = patiently(lambda: nodes.request("GET", f"/v1/datasets/{dataset['id']}/content", node=B), 20)
        return getattr(answer, "code", "saved")


state = scene(goes_back=True)
assert state != "not_found" or scene(goes_back=False) != "not_found", "the control has failed"
verdict(state == "not_found", f"of an acknowledged dataset the cluster says: {state}")
