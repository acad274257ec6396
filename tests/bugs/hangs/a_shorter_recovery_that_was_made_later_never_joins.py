"""The operator runs `cholla recover` on both survivors, last on the one that lags, and starts the other first. When the
one that lags is started, it must join, as it did in 1503f7b6: it has nothing that the cluster lacks (P39, P55).

Its recovery now ranks higher, so it stays out for good. Its advice is to recover, or to move away, the folder of a
voter that works. In the control the two commands come in the other order.
"""

import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


def readiness(order):
    with Nodes(4, seeds=4) as nodes:
        nodes.give(nodes.init(0, 1, 2))
        nodes.restart(0, 1, 2)
        fit = nodes.new_fit(nodes.upload(sites(30)))
        time.sleep(2)
        nodes.kill(1)
        assert patiently(lambda: nodes.evaluate(fit, POINT), 30)["state"] == "saved"
        nodes.kill(0, 2)
        nodes.wipe(2)
        for survivor in order:
            assert nodes.recover(survivor, 2, 3).returncode == 0
        nodes.restart(0, 2, 3)
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.start(1)
        return patiently(lambda: nodes.request("GET", "/v1/ready", node=1), 30)


assert isinstance(readiness((1, 0)), dict), "the control"
seen = readiness((0, 1))
verdict(not isinstance(seen, dict), f"the survivor that lagged says {seen}; right is that it is ready")
