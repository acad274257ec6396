"""One analyst's requests to `POST /v1/scores` take nearly all of a node's processor from another's evaluation.

The node has one core. Eve scores 40 validations side by side, which her share of the memory for requests allows. Each
got a thread of its own, beyond `--threads`, and ann's evaluation took some twenty times as long.

It breaks P66: of the threads that parse, one analyst has one more than the node has workers.

A right program gives eve two threads, beside the one that reads her sockets, so ann keeps about a quarter of the core.
The case counts the node's processor time, which a busy machine does not change.
"""

import os
import random
import struct
import tempfile

from _access_crowd import crowd
from _node_and_children import cpu_seconds
from _security import Analyst, table
from cluster import Cluster
from verdict import verdict

CLIENTS, CORES = 40, sorted(os.sched_getaffinity(0))
draw = random.Random(1)
ROWS = b"".join(struct.pack("<4d", draw.gauss(0, 1), draw.gauss(0, 1), 2, 0) for _ in range(20_000)) * 10


def processor_seconds():
    """All that the node uses during an evaluation of ann's."""
    fit = ann.request("POST", "/v1/fits", {"dataset": dataset})["id"]
    before, path = cpu_seconds(cluster), f"/v1/fits/{fit}/evaluations/{ann.submit(fit, precision='double')}?wait=60"
    while (state := ann.request("GET", path)["state"]) != "saved":
        assert state != "failed"
    return cpu_seconds(cluster) - before


os.sched_setaffinity(0, [random.choice(CORES)])
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "4GiB"]) as cluster:
    os.sched_setaffinity(0, CORES)
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    dataset = ann.upload(table(4000))
    alone = processor_seconds()
    with crowd(cluster.urls, eve.token, "POST", "/v1/scores?transform=log", CLIENTS, ROWS) as answers:
        answers.await_answers()
        scoring = processor_seconds()
    assert set(answers) == {"200"}, answers

verdict(
    scoring > 8 * alone,
    f"during ann's evaluation the node used {alone:.1f} processor seconds, and {scoring:.1f} beside eve's scores",
)
