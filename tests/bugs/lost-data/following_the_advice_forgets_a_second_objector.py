"""Two survivors object to a recovery, and stop. The operator recovers the one that the refusal names. No saved result
may then be missing (P55).

The refusal names the one with the lower address, even if the other has more.
"""

import time

from _refused_recovery import readiness
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict


def state(shorter, longer):
    with Nodes(5, seeds=5) as nodes:

        def named_in(text):
            return [node for node in (shorter, longer) if f"{nodes.addresses[node]} has saved results" in str(text)]

        nodes.found()
        dataset = nodes.upload(sites(30))
        fits = [nodes.new_fit(dataset), nodes.new_fit(dataset)]
        for node, fit in zip((0, shorter), fits, strict=True):
            nodes.kill(node)
            assert patiently(lambda fit=fit: nodes.evaluate(fit, POINT, longer), 30)["state"] == "saved"
            time.sleep(2)
        nodes.kill(longer, 3, 4)
        nodes.wipe(3, 4)
        assert nodes.recover(0, 3).returncode == 0
        nodes.start(shorter, longer, 0)
        wait_until(lambda: len(named_in(nodes.log(0).read_text())) == 2, "both objections")
        time.sleep(5)
        nodes.kill(0, shorter, longer)
        nodes.start(0)
        (named,) = wait_until(lambda: named_in(readiness(nodes, 0)), "the advice")
        assert nodes.recover(named, 0, 3).returncode == 0
        nodes.start(3, named)
        return nodes.state(fits[1], named, 60)


seen = [state(shorter=1, longer=2), state(shorter=2, longer=1)]
verdict(set(seen) != {"saved"}, f"after the advised recovery the last result is {seen}; right is saved in both")
