"""A map fails as "no quorum" when several short outages follow each other, though one long outage is waited out.

That breaks "unfinished work goes on". A right program saves it once the quorum stays.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

# A call to the ledger gives up after ten seconds, so each outage outlasts one call and ends during the next.
FLAGS, OUTAGES, OUTAGE, GAP = ["--failure-timeout=1"], 3, 14, 0.3

with Nodes(3, seeds=3, flags=FLAGS, memory="1GiB") as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(1500)))
    seq = nodes.submit(fit, POINT, nodes=1, leave_one_out=True)

    def workers():
        busy = [it["url"] for it in nodes.status()["nodes"] if it["runs"]]
        return busy or nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"] == "saved" and nodes.urls

    worker = nodes.urls.index(wait_until(workers, "its start")[0])
    for sent, rest in [(signal.SIGSTOP, OUTAGE), (signal.SIGCONT, GAP)] * OUTAGES:
        for node in {0, 1, 2} - {worker}:
            nodes.processes[node].send_signal(sent)
        time.sleep(rest)
    ended = patiently(lambda: nodes.result(fit, seq), 60)

verdict(ended["state"] != "saved", f"after {OUTAGES} outages it ended with {ended.get('error', 'a result')}; right is a result")
