"""Connections that once showed a token keep its name's whole share after it is revoked, so the new token's requests are
cut.

A leaked token of ann's has as many connections to a node as her share allows. The operator revokes it and issues
another with `inherit`. The old connections now get only 401, but stay in her share for as long as they ask for
anything every two minutes. So every connection of her new token is "beyond its share", and those are closed first,
even before strangers'. Once connections without a token fill the node, each of her requests that takes a moment is
cut off. No operator's route ends those connections.

It breaks P62 (a revoked token works on no node) and P63 (strangers keep nobody out).

The cause: `vouch` (crates/node/src/http/room.rs:130) takes a place in the owner's share for the life of the
connection. Nothing gives it back, not even a request on that connection that is refused as `unauthorized`.

A right program takes such a connection for a stranger's again. The control has the same connections, but they never
had a token.
"""

import collections
import contextlib
import http.client
import socket
import tempfile
import threading
import time

from _access_http import call, connect, exchange
from _security import Analyst, table
from cluster import Cluster
from verdict import verdict

# A node of 1 GiB has 512 places. Seven eighths can be kept, and one analyst may keep three quarters of those.
PLACES, SHARE, TRIES = 512, 336, 8


def strangers(address, stop):
    """Keep the node full, with twenty new connections a second."""
    held = collections.deque(socket.create_connection(address) for _ in range(PLACES - SHARE))
    while not stop.wait(0.05):
        held.append(socket.create_connection(address))
        if len(held) > PLACES - SHARE + 50:
            held.popleft().close()
    for connection in held:
        connection.close()


def cut_requests(name, had_the_token):
    leaked = Analyst(cluster, name)
    fit = leaked.open_fit(table(20))
    old = [connect(cluster) for _ in range(SHARE)]
    for connection in old:
        exchange(connection, leaked.token if had_the_token else None, "GET", "/v1/runs")
    cluster.request("DELETE", f"/v1/tokens/{leaked.token_id}")
    assert all(exchange(connection, leaked.token, "GET", "/v1/runs")[0] == 401 for connection in old)
    heir, stop, cut = Analyst(cluster, name, inherit=True), threading.Event(), 0
    flood = threading.Thread(target=strangers, args=(cluster.urls[0].removeprefix("http://").split(":"), stop))
    flood.start()
    time.sleep(2)
    for _ in range(TRIES):
        try:
            assert call(cluster, heir.token, "GET", f"/v1/fits/{fit}?wait=2")[0] == 200
        except (OSError, http.client.HTTPException):
            cut += 1
    stop.set()
    flood.join()
    for connection in old:
        with contextlib.suppress(OSError):
            connection.close()
    time.sleep(1)
    return cut


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "1GiB"]) as cluster:
    assert cut_requests("bob", had_the_token=False) == 0
    cut = cut_requests("ann", had_the_token=True)

verdict(
    cut > 0,
    f"{cut} of {TRIES} waits of two seconds by ann's new token were cut off, beside {SHARE} connections of her "
    "revoked one and "
    "some without a token; none was cut if those connections had never had the token",
)
