"""From 80,000 sites, three outages in a row during its preparation fail an evaluation, though one long outage is waited out.

That breaks "unfinished work goes on". A right program saves it. With an argument, there is one long outage.
"""

import os
import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

OUTAGES, SECONDS = (1, 165) if sys.argv[1:] else (3, 55)
# The two highest addresses keep the ordered dataset. The third node reads about 22 records from them, nearly all to prepare.
KEEPERS, READS = (1, 2), 15
os.environ["CHOLLA_LOG"] = "info,openraft=off,node::datasets::stored=debug"

with Nodes(3, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(82000)))
    nodes.submit(fit, POINT, nodes=3)

    def reads():
        return nodes.log(0).read_text().count("fetched a record")

    before = 0
    for _ in range(OUTAGES):
        deadline = time.monotonic() + 30
        while reads() < before + READS and time.monotonic() < deadline:
            time.sleep(0.001)
        for node in KEEPERS:
            nodes.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(SECONDS)
        before = reads()
        for node in KEEPERS:
            nodes.processes[node].send_signal(signal.SIGCONT)
    ended = patiently(lambda: nodes.result(fit, 0), 60)

seen = ended.get("error") or [(it["method"], it["message"]) for it in ended["report"].get("retries") or []]
verdict(ended["state"] != "saved", f"after {OUTAGES} outages it was {ended['state']}, with {seen}")
