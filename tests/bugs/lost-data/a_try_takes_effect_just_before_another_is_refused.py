"""A try is about to be refused as `not_found` when its node is paused. The fit is opened, and another try under the
same key takes effect. The first must then not end in a final refusal (P57).

The pause has to fall between two of the node's calls, so the case sweeps its moment over many rounds.
"""

import http.client
import json
import signal
import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

ROUNDS = 150
BODY = {"parameters": POINT}

with Nodes(4, seeds=3, flags=["--failure-timeout=30"]) as nodes:
    nodes.found()
    nodes.restart(3)
    paused = next(node for node, name in nodes.ids().items() if name not in nodes.status()["voters"])
    other = (paused + 1) % 4
    fit, denied = nodes.new_fit(dataset := nodes.upload(sites(20))), 0
    link = http.client.HTTPConnection(nodes.urls[paused].removeprefix("http://"), timeout=90)
    for nth in range(ROUNDS):
        path, key = f"/v1/fits/{int(fit) + 1}/evaluations", str(nth)
        link.request("POST", path, json.dumps(BODY), {"Authorization": f"Bearer {nodes.token}", "Idempotency-Key": key})
        time.sleep(1e-4 * 1.3 ** (nth % 15))
        nodes.processes[paused].send_signal(signal.SIGSTOP)
        fit = nodes.new_fit(dataset, other)
        second = patiently(lambda path=path, key=key: nodes.request("POST", path, BODY, other, key), 30)
        nodes.processes[paused].send_signal(signal.SIGCONT)
        first = json.load(link.getresponse())
        denied += isinstance(second, dict) and "error" in first and not first["error"]["retryable"]

verdict(denied > 0, f"{denied} of {ROUNDS} requests were refused for good although they took effect; right is none")
