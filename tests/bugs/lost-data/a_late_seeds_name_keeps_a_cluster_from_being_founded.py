"""The last seed's name comes to exist long after the first seed has started, and `found` is created after that. No cluster is ever founded.

A right node looks the name up again. It needs root, for an /etc/hosts of its own.
"""

import subprocess
import tempfile
import time

from _storage_nodes import Nodes, patiently
from checker import network
from verdict import needs, verdict

needs("nft", root=True)
network.isolate(0)
with tempfile.NamedTemporaryFile("w") as hosts, Nodes(3, seeds=3, flags=["--failure-timeout=1"]) as nodes:
    names = lambda seeds: open(hosts.name, "w").write("127.0.0.1 localhost " + " ".join(f"seed{it}" for it in seeds) + "\n")
    names([0, 1])
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    nodes.addresses = [address.replace("127.0.0.1", f"seed{at}") for at, address in enumerate(nodes.addresses)]
    nodes.start(0, 1)
    time.sleep(18)
    names([0, 1, 2])
    nodes.start(2, *[node for node in (0, 1) if nodes.has_exited(node)])  # As systemd would.
    time.sleep(2)
    for seed in range(3):
        nodes.data(seed).mkdir(exist_ok=True)
        (nodes.data(seed) / "found").touch()
    ready = patiently(lambda: nodes.request("GET", "/v1/ready"), 30)

verdict(not isinstance(ready, dict), f"with every seed up, every name known and every file there, the first seed says {ready}")
