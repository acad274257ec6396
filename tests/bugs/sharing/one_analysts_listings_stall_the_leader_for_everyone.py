"""One analyst's `GET /v1/datasets`, within her share of connections, stalls the leader of a sound cluster for everyone.

Eve has datasets of many small parts, as from folders of daily files. Hundreds of her clients list them, each waiting
for its answer before it asks again. Each of ann's requests then waits for all of eve's that came before it. With ten
such datasets and 3,000 clients, ann was refused with "the cluster has no quorum", and the leader was deposed.

It breaks P66 (one analyst cannot stall the others) and P107 (a leader that a majority can reach is not deposed).

The leader built each page with every part of every dataset, on the threads of its heartbeats, and with no share.

A right program answers ann after a few of eve's listings.
"""

import tempfile

from _access_crowd import crowd, upload_in_parts
from _security import Analyst, table
from cluster import Cluster, Refused
from verdict import verdict

CLIENTS = 900


def read(node):
    """As a client does, which tries again when it is refused for now. Eve's answers meanwhile count."""
    while True:
        try:
            return ann.request("GET", f"/v1/fits/{fit}", node=node)
        except Refused as refused:
            assert refused.retryable, refused


with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", "4GiB"]) as cluster:
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    fit = ann.open_fit(table(100, 2))
    upload_in_parts(eve, datasets=2, parts=1024)
    with crowd(cluster.urls, eve.token, "GET", "/v1/datasets", CLIENTS) as listings:
        listings.await_answers(CLIENTS)
        passed = max(listings.overtaking(lambda node=node: read(node)) for node in range(3))

verdict(passed > CLIENTS / 8, f"{passed} listings of eve's {CLIENTS} clients were answered during one read of ann's")
