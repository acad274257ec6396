"""Of three voters, one dies and one stalls. The third, and a node without a vote, say only that there is no quorum.

It breaks P40. A right program names the voters that it misses."""

import signal
import time

from _storage_nodes import Nodes, patiently
from verdict import verdict


def refusal(node, path, missed):
    """The first that names all the missed voters, or else the last."""
    deadline = time.monotonic() + 45
    while True:
        said = str(patiently(lambda: nodes.request("GET", path, node=node), 0))
        if all(address in said for address in missed) or time.monotonic() > deadline:
            return said


with Nodes(4, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3)
    voters = patiently(lambda: nodes.status()["nodes"], 30)
    dead, stalled, *_ = (nodes.urls.index(it["url"]) for it in voters if it["role"] != "other")
    nodes.processes[stalled].send_signal(signal.SIGSTOP)
    nodes.kill(dead)
    missed = nodes.addresses_of([dead, stalled])
    others = set(range(4)) - {dead, stalled}
    refusals = [refusal(node, path, missed) for node in others for path in ("/v1/fits", "/v1/ready")]
verdict(not all(address in said for said in refusals for address in missed), f"the nodes say: {refusals}")
