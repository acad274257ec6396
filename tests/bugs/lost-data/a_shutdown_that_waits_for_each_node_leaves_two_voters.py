"""Five nodes are stopped with SIGTERM, each of the first three once the last has exited. One of the other two never returns,
and four nodes stay down, since the first three have retired.

After SIGINT they would go on.
"""

import signal

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.evaluate(fit, POINT)
    for node in range(3):
        nodes.kill(node, sent=signal.SIGTERM)
    nodes.kill(3, 4)
    nodes.start(0, 1, 2, 3)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 8)

verdict(read != "saved", f"four of five are back, and say of a saved result: {read}")
