"""From 80,000 sites, an outage of a minute is reported as a bit that flipped in a node's memory.

That breaks "`report` says why each retry happened". A right program waits, and blames no memory.
The argument is the number of such outages, 1 unless given.
"""

import os
import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

OUTAGES, SECONDS = int(sys.argv[1]) if sys.argv[1:] else 1, 55
# The two highest addresses keep the ordered dataset. The third node reads 21 records from them at its start, and one in a later task.
KEEPERS, READS = (1, 2), 21
os.environ["CHOLLA_LOG"] = "info,openraft=off,node::datasets::stored=debug"

with Nodes(3, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(82000)))
    nodes.submit(fit, POINT, nodes=3)

    def reads():
        return nodes.log(0).read_text().count("fetched a record")

    def progress():
        return patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 30).get("progress", 0)

    before = 0
    for _ in range(OUTAGES):
        deadline = time.monotonic() + 30
        while reads() < before + READS and time.monotonic() < deadline:
            time.sleep(0.001)
        while reads() == before + READS and time.monotonic() < deadline and progress() < 0.28:
            time.sleep(0.01)
        for node in KEEPERS:
            nodes.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(SECONDS)
        before = reads()
        for node in KEEPERS:
            nodes.processes[node].send_signal(signal.SIGCONT)
    ended = patiently(lambda: nodes.result(fit, 0), 60)

seen = ended.get("error") or [(it["method"], it["message"]) for it in ended["report"].get("retries") or []]
verdict(ended["state"] != "saved" or "memory" in str(seen), f"after {OUTAGES} outages it was {ended['state']}, with {seen}")
