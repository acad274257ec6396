"""A member that is paused for over a minute, while it waits for another member's sites, goes on waiting when it wakes.

The evaluation is saved with no retry. The members are paused one after the other, so that the second is sure
to be waiting.
"""

import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3, memory="1GiB", flags=["--failure-timeout=20"]) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(82000)))
    nodes.submit(fit, POINT, nodes=3)
    while not (seen := patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 30)).get("progress"):
        assert seen["state"] in ("queued", "running"), seen
        time.sleep(0.01)
    for node, number, seconds in (
        (2, signal.SIGSTOP, 4),
        (1, signal.SIGSTOP, 70),
        (1, signal.SIGCONT, 1),
        (2, signal.SIGCONT, 0),
    ):
        nodes.processes[node].send_signal(number)
        time.sleep(seconds)
    ended = patiently(lambda: nodes.result(fit, 0), 180)

found = ended.get("error") or [it["message"] for it in ended["report"].get("retries") or []]
verdict(
    ended["state"] != "saved" or bool(found),
    f"after pauses at {seen['progress']} it was {ended['state']}, with {found}",
)
