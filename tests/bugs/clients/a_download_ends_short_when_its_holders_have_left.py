"""While a client is slow to read a dataset, all its holders hand it over and leave. The download must go on from the
new ones.
"""

import http.client
import socket
import threading

from _storage_nodes import Nodes
from samples import sites
from verdict import verdict

TABLE = sites(500_000)


def read_slowly_until(hurry, answer, parts):
    while part := answer.read(1 << 15):
        parts.append(part)
        hurry.wait(0.2)


with Nodes(7, seeds=3) as nodes:
    nodes.found()
    dataset = nodes.upload(TABLE)
    nodes.restart(3, 4, 5, 6)
    have_left, received, readers = threading.Event(), [], []
    # Three of the four become holders themselves.
    for url in nodes.urls[3:]:
        link = http.client.HTTPConnection(url.removeprefix("http://"), timeout=120)
        link.request("GET", f"/v1/datasets/{dataset}/content", headers={"Authorization": f"Bearer {nodes.token}"})
        link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        received.append(parts := [])
        readers.append(threading.Thread(target=read_slowly_until, args=(have_left, link.getresponse(), parts)))
        readers[-1].start()
    for node in range(3):
        assert nodes.command("leave", nodes.ids(3)[node], node=3).returncode == 0
        nodes.processes[node].wait()
    have_left.set()
    for reader in readers:
        reader.join()

short = sum(b"".join(parts) != TABLE for parts in received)
verdict(short > 0, f"{short} of 4 downloads ended short; right is none")
