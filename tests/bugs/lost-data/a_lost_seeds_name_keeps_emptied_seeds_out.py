"""Two seeds with new disks never rejoin a working cluster, if the third seed's name is gone. All command lines are the same.

A right node sees that its callers name the same seeds. It needs root, for an /etc/hosts of its own.
"""

import shutil
import subprocess
import tempfile
import time

from _storage_nodes import Nodes, patiently
from checker import network
from samples import POINT, sites
from verdict import needs, verdict

needs("nft", root=True)
network.isolate(0)
with tempfile.NamedTemporaryFile("w") as hosts, Nodes(6, seeds=3, flags=["--failure-timeout=1"]) as nodes:
    names = lambda seeds: open(hosts.name, "w").write("127.0.0.1 localhost " + " ".join(f"seed{it}" for it in seeds) + "\n")
    names([0, 1, 2])
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    nodes.addresses[:3] = [address.replace("127.0.0.1", f"seed{at}") for at, address in enumerate(nodes.addresses[:3])]
    nodes.found()
    nodes.restart(3, 4, 5)
    nodes.await_voters(5)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.evaluate(fit, POINT)
    nodes.kill(2)
    names([0, 1])
    time.sleep(5)
    nodes.kill(0, 1)
    for seed in (0, 1):
        shutil.rmtree(nodes.data(seed))
    nodes.start(0, 1)
    ask = lambda node, seconds: patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], seconds)
    read, rest = ask(0, 35), ask(3, 5)

verdict(read != "saved", f"the emptied seed says {read}; the rest of the cluster says {rest}")
