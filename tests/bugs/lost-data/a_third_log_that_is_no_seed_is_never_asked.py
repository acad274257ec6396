"""Of three nodes, one is down until it has lost its vote, and another loses its disk. The manual says that the cluster
goes on by itself once all three are up (P39, P40), and that one seed which answers is enough.

It does so only if the third node is among the seeds. Nobody asks any other node for its log.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


def after_both_faults(seeds):
    with Nodes(3, seeds=seeds) as nodes:
        nodes.give(nodes.init(0, 1, 2))
        nodes.restart(0, 1, 2)
        fit = nodes.new_fit(nodes.upload(sites(50)))
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.kill(2)
        # It loses its seat after 16 s, though the status drops it sooner.
        time.sleep(24)
        assert len(nodes.status()["voters"]) == 2 and nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.kill(0, 1)
        nodes.wipe(1)
        nodes.start(0, 1)
        assert nodes.state(fit, 0, 2) == "unavailable"
        nodes.start(2)
        return nodes.state(fit, 0, 15), patiently(lambda: nodes.request("GET", "/v1/ready"), 0)


with ThreadPoolExecutor() as pool:
    control, (state, said) = pool.map(after_both_faults, [3, 2])
assert control[0] == "saved", "the control"
verdict(state != "saved", f"with all three up, the saved result is {state}: {said}")
