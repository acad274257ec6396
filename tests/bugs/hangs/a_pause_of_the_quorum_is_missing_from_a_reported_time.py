"""All clocks are sound. Two voters of three are paused for 20 s while an evaluation runs, and a write is under way.
The evaluation reports a time that lacks the pause. The record's time stays behind, so a later evaluation that spans a
quick restart reports 20 s too much.

A right report has about the time that the client waited, as in 4f559c5. `control`: no pause.
"""

import signal
import sys
import threading
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    dataset = nodes.upload(sites(5000))
    fit = nodes.new_fit(dataset)

    def timed(fault, point):
        began = time.monotonic()
        seq = nodes.submit(fit, point, method="cholesky", precision="double", nodes=3)
        wait_until(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"] != "queued", "its start")
        fault()
        return round(patiently(lambda: nodes.result(fit, seq), 60)["report"]["seconds"], 1), round(time.monotonic() - began, 1)

    def pause():
        leader = {id: node for node, id in nodes.ids().items()}[nodes.status()["leader"]]
        others = [nodes.processes[node] for node in range(3) if node != leader]
        [it.send_signal(signal.SIGSTOP) for it in others]
        threading.Thread(target=patiently, args=(lambda: nodes.new_fit(dataset, node=leader), 0), daemon=True).start()
        time.sleep(0 if "control" in sys.argv else 20)
        [it.send_signal(signal.SIGCONT) for it in others]

    def restart():
        nodes.kill(0, 1, 2, sent=signal.SIGINT)
        nodes.restart(0, 1, 2)

    times = [timed(pause, POINT), timed(restart, POINT | {"range": 0.2})]

verdict(any(abs(a - b) > 10 for a, b in times), f"(reported, waited) across the pause: {times[0]}; across a later restart: {times[1]}")
