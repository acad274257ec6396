"""A cluster of one is restarted with three seeds, as the manual says, and one name does not resolve yet. It waits, but no refusal says for what.

A right refusal names the seed. It needs root.
"""

import subprocess
import tempfile

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import BINARY
from founding import grow
from verdict import needs, verdict

needs("nft", root=True)
network.isolate(0)
with tempfile.NamedTemporaryFile("w") as hosts, Nodes(3, seeds=1, flags=["--failure-timeout=1"]) as nodes:
    print("127.0.0.1 localhost seed0 seed1", file=hosts, flush=True)
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    plain = nodes.addresses
    nodes.addresses = [address.replace("127.0.0.1", f"seed{at}") for at, address in enumerate(nodes.addresses)]
    nodes.found()
    nodes.kill(0)
    nodes.give(nodes.keys[0] | grow(BINARY, nodes.data(0), plain))
    nodes.seeds = 3
    nodes.start(0, 1)
    said = [str(patiently(lambda: nodes.request("GET", path), 5)) for path in ("/v1/fits", "/v1/ready")]

verdict(not all(nodes.addresses[2][-5:] in it for it in said), f"the node says {said}")
