"""A map that ends while the cluster has no quorum is failed when the quorum returns, though its own node never failed.

That breaks "unfinished work goes on". A right program saves it, as it does an evaluation without a map.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

# A run's patience is eight failure timeouts, but at least three tries, of ten seconds each.
FLAGS, OUTAGE = ["--failure-timeout=1"], 45

with Nodes(3, seeds=3, flags=FLAGS, memory="1GiB") as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(3000)))
    seq = nodes.submit(fit, POINT, nodes=1, leave_one_out=True)
    worker = wait_until(lambda: [it["url"] for it in nodes.status()["nodes"] if it["runs"]], "its start")[0]
    for sent, rest in (signal.SIGSTOP, OUTAGE), (signal.SIGCONT, 0):
        for node in {0, 1, 2} - {nodes.urls.index(worker)}:
            nodes.processes[node].send_signal(sent)
        time.sleep(rest)
    ended = patiently(lambda: nodes.result(fit, seq), 60)

verdict(ended["state"] != "saved", f"after an outage of {OUTAGE} s it ended with {ended.get('error', 'a result')}; right is a result")
