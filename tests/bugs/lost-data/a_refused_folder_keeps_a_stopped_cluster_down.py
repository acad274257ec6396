"""Three nodes stop. One comes back with the cluster's key and a folder that it refuses: its own from when it was
alone, or another cluster's. The two sound voters waited for an operator.

A right node says why it exits, and the other two go on, as they do beside an empty disk.
"""

import shutil
import signal

from _storage_nodes import Nodes
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

seen = []
with Nodes(3, seeds=1) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    nodes.kill(0, sent=signal.SIGINT)
    alone = shutil.copytree(nodes.data(0), nodes.directory / "alone")
    nodes.seeds = 3
    nodes.grow_to(0, 1, 2)
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    for put_a_folder in (lambda: alone.rename(nodes.data(0)), lambda: nodes.init(0, 1, 2)):
        nodes.kill(0, 1, 2)
        nodes.wipe(0)
        put_a_folder()
        for node in 1, 2:
            nodes.log(node).unlink()
        nodes.start(1, 2)
        wait_until(lambda: all("waiting for the voters" in nodes.log(it).read_text() for it in (1, 2)), "the wait")
        assert "move the folder away" in nodes.refusal_to_start(0)
        seen.append(nodes.state(fit, 1, 30))
        nodes.wipe(0)
        nodes.restart(0)

verdict(seen != ["saved"] * 2, f"beside a folder of a cluster of one, and another cluster's, the two say {seen}")
