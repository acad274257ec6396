"""The last seed's name comes to exist long after the first seed has started. No cluster is ever founded.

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
    nodes.give(nodes.init(2, 0, 1))
    nodes.addresses = [address.replace("127.0.0.1", f"seed{at}") for at, address in enumerate(nodes.addresses)]
    nodes.start(0, 1)
    time.sleep(18)
    names([0, 1, 2])
    nodes.start(2)
    ready = patiently(lambda: nodes.request("GET", "/v1/ready"), 30)

verdict(not isinstance(ready, dict), f"with every seed up and every name known, the first seed says {ready}")
