"""Five nodes are stopped with SIGTERM, a second apart, as a plain `kill` or a container's default signal does. One never returns,
and the other four stay down for good, since the first three handed their votes over and only the last two vote.

A right program goes on, as it does after SIGINT.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.evaluate(fit, POINT)
    for node in range(5):
        nodes.processes[node].send_signal(signal.SIGTERM)
        time.sleep(1)
    for node in range(5):
        nodes.processes[node].wait()
    nodes.start(0, 1, 2, 3)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 8)

verdict(read != "saved", f"four of five are back, and say of a saved result: {read}")
