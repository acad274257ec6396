"""Seven nodes get SIGTERM in three batches, 3 s apart: three voters, the two others, and the last two voters. That is within
the 4 s that the manual allows, but the cluster ends with two voters. One of them never returns, and six nodes stay down.

A right cluster goes on.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(7, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    nodes.restart(5, 6)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.evaluate(fit, POINT)
    for batch in [(0, 1, 2), (5, 6), (3, 4)]:
        for node in batch:
            nodes.processes[node].send_signal(signal.SIGTERM)
        time.sleep(3)
    for node in range(7):
        nodes.processes[node].wait()
    nodes.start(0, 1, 2, 3, 5, 6)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 40)

verdict(read != "saved", f"six of seven are back, and say of a saved result: {read}")
