"""One analyst sends a few hundred `POST /v1/transfers` of 16 KiB, and hangs up. The node then burns every core of its
machine for minutes, and no other analyst can upload or submit through it.

It breaks P66 (one analyst cannot stall the others).

The route took a thread for each request, with no share and no way to stop it. And one request took seconds, since
nothing limited the terms of its `scale`.

A right program does next to nothing for a client that has gone. The case counts the node's processor time.
"""

import json
import tempfile
import time

from _access_crowd import small_work
from _node_and_children import cpu_seconds
from _security import Analyst, begin_request
from cluster import Cluster
from verdict import verdict

REQUESTS, TERMS, MOST_SECONDS = 100, 1000, 10
FITTED = {"scale": ["a"] * (TERMS - 1) + ["b"], "scale_centre": [0] * TERMS}
QUESTION = {"from": FITTED, "to": {"scale": ["b"] * (TERMS - 1) + ["a"]}, "parameters": ["nugget"] * 600}

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "2GiB"]) as cluster:
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    body, first = json.dumps(QUESTION, separators=(",", ":")).encode(), cpu_seconds(cluster)
    connections = [begin_request(eve, "POST", "/v1/transfers", body) for _ in range(REQUESTS)]
    time.sleep(1)
    for connection in connections:
        connection.close()
    before, now = 0, cpu_seconds(cluster) - first
    while now < MOST_SECONDS and (not before or now - before > 0.1):
        time.sleep(2)
        before, now = now or 0.01, cpu_seconds(cluster) - first
    if now < MOST_SECONDS:
        small_work(ann)

verdict(now >= MOST_SECONDS, f"the node used {now:.1f} processor seconds on {REQUESTS} requests whose client hung up")
