"""`cholla quota reset` takes effect twice when its first node is slow, and undoes a later, acknowledged `quota set`.

The command repeats its request on another node under one Idempotency-Key, but the route ignores the key. Here the link to the
first node is held up.

A right program gives a repeated request one effect.
"""

import socket
import tempfile

from cluster import Cluster, cholla
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", "512MiB"]) as cluster:
    roles = {node["url"]: node["role"] for node in cluster.request("GET", "/v1/status")["nodes"]}
    slow = next(node for node in range(3) if roles[cluster.urls[node]] != "leader")
    other, listener = (slow + 1) % 3, socket.create_server(("127.0.0.1", 0))
    first = f"http://127.0.0.1:{listener.getsockname()[1]}"

    def quota(*words, server=cluster.urls[other]):
        done = cholla("quota", *words, "--server", server, env={"CHOLLA_TOKEN": cluster.token})
        assert done.returncode == 0, done.stderr

    def fits():
        accounts = cluster.request("GET", "/v1/quotas", node=other)["accounts"]
        return next(it for it in accounts if it["name"] == "ann")["quotas"]["fits"]

    quota("set", "ann", "--fits", 50)
    quota("reset", "ann", server=f"{first},{cluster.urls[other]}")
    quota("set", "ann", "--fits", 7)
    assert fits() == 7
    onward = socket.create_connection(("127.0.0.1", int(cluster.urls[slow].rsplit(":", 1)[1])))
    onward.sendall(listener.accept()[0].recv(65536))
    assert onward.recv(65536).startswith(b"HTTP/1.1 200")
    now = fits()

verdict(now != 7, f"ann's quota of fits is {now}; the last command set it to 7")
