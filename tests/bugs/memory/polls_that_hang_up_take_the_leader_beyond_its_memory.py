"""One analyst's long polls that hang up at once take the leader beyond its `--memory`. Nothing is computed.

Eve never has more than 60 connections to a node, within her share. Each asks for a fit with `?wait=300`, and is closed
a moment later.

It breaks P68 (a node's process never has more resident than `--memory`).

A hang-up frees its place among the waiting requests, but nothing tells the leader, which holds each call for its whole
slice of a second.

A right program keeps the analyst's place until that slice is over.
"""

import collections
import contextlib
import multiprocessing
import socket
import struct
import tempfile
import time

from _security import Analyst, peak_mib, table
from cluster import Cluster, members
from verdict import verdict

MEMORY_MIB, OPEN, SECONDS = 128, 60, 8


def ask_and_hang_up(url, request):
    address, connections, end = url.removeprefix("http://").split(":"), collections.deque(), time.monotonic() + SECONDS
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            connections.append(connection := socket.create_connection(address, 5))
            # Or the test would run out of ports.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(request)
        if len(connections) >= OPEN:
            time.sleep(0.012)
            while connections:
                connections.popleft().close()


def peak_after(path):
    request = f"GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {eve.token}\r\n\r\n".encode()
    others = [url for url in cluster.urls if url != leader]
    senders = [multiprocessing.Process(target=ask_and_hang_up, args=(url, request)) for url in others]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    return peak_mib(cluster, cluster.urls.index(leader))


with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
    eve = Analyst(cluster, "eve")
    fit = eve.open_fit(table(30))
    leader = next(url for url, it in members(cluster).items() if it["role"] == "leader")
    peak = peak_after(f"/v1/fits/{fit}?wait=300")
verdict(peak > MEMORY_MIB, f"a leader of {MEMORY_MIB} MiB had {peak} MiB after polls that hung up")
