"""A survivor is started before the recovered node, but the name server does not answer, so looking up a lost seed's name takes the resolver's 10 s.
The recovery goes on without its results.

A right survivor opens its ledger and calls at once. It needs root.
"""

import signal
import socket
import subprocess
import tempfile
import time

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import Refused
from samples import POINT, sites
from verdict import needs, verdict

needs("nft", root=True)
network.isolate(0)
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.1", 53))
with tempfile.NamedTemporaryFile("w") as hosts, tempfile.NamedTemporaryFile("w") as resolver, Nodes(4, seeds=3) as nodes:
    names = lambda seeds: open(hosts.name, "w").write("127.0.0.1 localhost " + " ".join(f"seed{it}" for it in seeds) + "\n")
    names([0, 1, 2])
    print("nameserver 127.0.0.1\nsearch example.org", file=resolver, flush=True)
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    subprocess.run(["mount", "--bind", resolver.name, "/etc/resolv.conf"], check=True)
    plain = list(nodes.addresses)
    nodes.addresses[:3] = [address.replace("127.0.0.1", f"seed{at}") for at, address in enumerate(plain[:3])]
    nodes.found()
    dataset = nodes.upload(sites(50))
    fit = nodes.new_fit(dataset)
    time.sleep(1)
    nodes.kill(0, sent=signal.SIGINT)
    assert nodes.evaluate(fit, POINT, node=1)["state"] == "saved"
    time.sleep(1.5)
    nodes.kill(1, 2)
    names([0, 1])

    assert nodes.recover(0, 3).returncode == 0
    nodes.start(1)  # The survivor, first, by its usual command. The recovered node is among its seeds.
    time.sleep(1)
    nodes.addresses[2] = plain[3]  # The new machine takes the lost one's place among the seeds.
    nodes.urls[2], nodes.data = nodes.urls[3], lambda node: nodes.directory / f"node-{node if node != 2 else 3}"
    nodes.start(0, 2)
    time.sleep(8)
    work = patiently(lambda: nodes.new_fit(dataset), 1)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 1) if isinstance(work, str) else None

verdict(not isinstance(work, Refused) or "has saved results" not in work.message, f"asked for work, the recovered node said {str(work)[:150]}; of the saved result it says {read}")
