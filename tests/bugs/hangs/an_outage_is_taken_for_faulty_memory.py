"""From 80,000 sites, an outage of a minute is reported as a bit that flipped in a node's memory.

That breaks "`report` says why each retry happened". A right program waits, and blames no memory.
The argument is the progress at which the outage begins. By default that is with the first tasks, which have yet to fetch their sites.
"""

import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

# A member is given up after 60 s of silence.
PROGRESS, SECONDS = float(sys.argv[1]) if sys.argv[1:] else 0, 70

with Nodes(3, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(82000)))
    nodes.submit(fit, POINT, nodes=3)
    while (seen := patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 30)).get("progress", 0) <= PROGRESS:
        assert seen["state"] in ("queued", "running"), seen
        time.sleep(0.01)
    for number, seconds in (signal.SIGSTOP, SECONDS), (signal.SIGCONT, 0):
        for node in 1, 2:
            nodes.processes[node].send_signal(number)
        time.sleep(seconds)
    ended = patiently(lambda: nodes.result(fit, 0), 60)

found = ended.get("error") or [(it["method"], it["message"]) for it in ended["report"].get("retries") or []]
verdict(ended["state"] != "saved" or "memory" in str(found), f"after an outage at {seen['progress']} it was {ended['state']}, with {found}")
