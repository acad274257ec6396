"""An upload that is repeated on another node is refused as `over_quota`, because its first try, which is stuck, is still charged.

That breaks the promise that a POST may be repeated under its key. A right program charges the file once, and gives up the first try.
"""

import http.client

from _storage_nodes import Nodes
from cluster import Refused, wait_until
from samples import sites
from verdict import verdict


def charged():
    accounts = nodes.request("GET", "/v1/quotas")["accounts"]
    return next(it for it in accounts if it["name"] == "ann")["used"].get("storage")


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    file = sites(20_000)
    token = nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    nodes.request("POST", "/v1/quotas", {"name": "ann", "storage": len(file) * 3 // 2})
    nodes.token = token
    first = http.client.HTTPConnection(nodes.urls[0].removeprefix("http://"), timeout=120)
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "one", "Content-Length": len(file)}
    first.request("POST", "/v1/datasets", file[:1000], headers)
    wait_until(lambda: charged() == len(file), "the first try's charge")
    try:
        second = nodes.request("POST", "/v1/datasets", file, 1, key="one")
    except Refused as refused:
        verdict(True, f"the second try gives {refused}")
    left, ending = charged(), first.getresponse().read().decode()

verdict(left != len(file) or "a later try" not in ending, f"{left} bytes are charged for {len(file)}; the first try gives {ending}")
