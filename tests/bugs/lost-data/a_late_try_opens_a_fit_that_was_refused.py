"""A POST for a fit lies unanswered in a paused node. It is sent again under its key to another, and is refused as `over_quota`.
The quota is raised, the node wakes, and the first try opens the fit.

A right program opens none, since the only answer to that request was a refusal.
"""

import http.client
import json
import signal

from _storage_nodes import Nodes
from cluster import refusal
from samples import sites
from verdict import verdict

with Nodes(4, seeds=3, flags=["--failure-timeout=30"]) as nodes:
    nodes.found()
    nodes.await_voters(3)
    nodes.restart(3)
    token = nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    asked = {"dataset": nodes.request("POST", "/v1/datasets", sites(50), node=3, token=token)["id"]}
    nodes.request("POST", "/v1/quotas", {"name": "ann", "fits": 0})

    nodes.processes[3].send_signal(signal.SIGSTOP)
    first = http.client.HTTPConnection(nodes.urls[3].removeprefix("http://"), timeout=90)
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "one", "Content-Type": "application/json"}
    first.request("POST", "/v1/fits", json.dumps(asked), headers)
    refused = refusal(nodes.request, "POST", "/v1/fits", asked, key="one", token=token)
    assert refused.code == "over_quota", refused
    nodes.request("POST", "/v1/quotas", {"name": "ann", "fits": 10})
    nodes.processes[3].send_signal(signal.SIGCONT)
    first.getresponse().read()
    fits = nodes.request("GET", "/v1/fits", token=token)["fits"]

verdict(bool(fits), f"the request was refused as {refused.code}, and its owner then had {len(fits)} fit(s)")
