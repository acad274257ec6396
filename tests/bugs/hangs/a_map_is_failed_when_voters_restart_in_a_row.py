"""A map fails as "waiting for the voters" when two voters restart several times, though one long such outage is waited out.

That breaks "unfinished work goes on". A right program saves it once the quorum stays. With an argument, there is one long outage.
"""

import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

# A call to the ledger gives up after ten seconds, so each outage outlasts one call and ends during the next.
OUTAGES = [68] if sys.argv[1:] else [17] * 4

with Nodes(3, seeds=3, flags=["--failure-timeout=1"], memory="1GiB") as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(1500)))
    seq = nodes.submit(fit, POINT, nodes=1, leave_one_out=True)

    def workers():
        busy = [it["url"] for it in nodes.status()["nodes"] if it["runs"]]
        return busy or nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"] == "saved" and nodes.urls

    worker = nodes.urls.index(wait_until(workers, "its start")[0])
    quick, slow = {0, 1, 2} - {worker}
    for seconds in OUTAGES:
        nodes.kill(quick, slow)
        nodes.start(quick)
        time.sleep(seconds)
        nodes.start(slow)
        patiently(lambda: nodes.status(worker), 30)
    ended = patiently(lambda: nodes.result(fit, seq), 60)

verdict(ended["state"] != "saved", f"after {len(OUTAGES)} outages it ended with {ended.get('error', 'a result')}; right is a result")
