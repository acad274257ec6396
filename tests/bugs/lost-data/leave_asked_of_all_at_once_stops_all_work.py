"""Three `cholla leave` at once, one for each of three nodes, are all accepted. The cluster then computes nothing.

Each request counts the nodes that stay before any of the others is recorded. All three nodes then wait for two that
stay, and take no work meanwhile, until an operator adds two nodes or restarts them. Nothing is lost.

It breaks docs/operations.md: "two nodes must stay, or the command is refused". A right program accepts one of the
three requests at most, and goes on working.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from cluster import Refused
from samples import point, sites
from verdict import verdict


def is_let_go(node):
    with contextlib.suppress(Refused, OSError):
        return bool(nodes.request("POST", f"/v1/nodes/{ids[node]}/leave", node=node))
    return False


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    fit, ids = nodes.new_fit(nodes.upload(sites(200))), nodes.ids()
    with ThreadPoolExecutor(3) as pool:
        accepted = list(pool.map(is_let_go, range(3)))
    time.sleep(5)
    asked = accepted.index(False) if False in accepted else 0
    seq = patiently(lambda: nodes.submit(fit, point(0), asked, key="afterwards"), 60)
    state = nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=20", node=asked)["state"]

verdict(
    sum(accepted) > 1 or state != "saved",
    f"{sum(accepted)} of 3 requests were accepted, and a later evaluation is {state}; right is 1 at most, and saved",
)
