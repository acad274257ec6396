"""Two suspended voters of five, and three that left properly and were emptied, bring an old ledger back.

The two are replaced while they sleep. The three retire, and a result is saved on the present voters, which then stop. The two
wake up, and vouch for their log because they never restarted. With the three empty seeds they deny the result.

A right program answers nothing until the present voters are back, and then serves the result.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import needs, verdict

SEEDS, SLEEPERS, LATER = (0, 1, 2), (3, 4), (5, 6, 7)

needs("nft", "ip", "ss", root=True)
if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def suspend(processes):
    """As a machine is: nothing reaches it, and nothing waits in its sockets."""
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    sockets = subprocess.getoutput("ss -tanpH").splitlines()
    ports = {line.split()[3].split(":")[1] for line in sockets if any(f"pid={it.pid}," in line for it in processes)}
    rules = "table inet cut { chain c { type filter hook input priority 0; tcp dport { %s } drop; }; }" % ",".join(ports)
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)


def wake(processes):
    subprocess.run("ss -K state fin-wait-1 state closing state last-ack", shell=True, capture_output=True)
    time.sleep(1)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    for process in processes:
        process.send_signal(signal.SIGCONT)


with Nodes(8, seeds=3, flags=["--failure-timeout=2"]) as nodes:
    nodes.found()
    nodes.restart(*SLEEPERS)
    nodes.await_voters(5)
    dataset = nodes.upload(sites(100))
    time.sleep(1)
    sleepers = [nodes.processes[node] for node in SLEEPERS]
    suspend(sleepers)
    nodes.restart(*LATER)
    wait_until(lambda: len(nodes.status(5)["nodes"]) == 6, "two evictions")
    for seed in SEEDS:
        nodes.request("POST", f"/v1/nodes/{nodes.ids(5)[seed]}/leave", node=5)
        assert nodes.processes[seed].wait(60) == 0
        shutil.rmtree(nodes.data(seed))
    fit = nodes.new_fit(dataset, 5)
    assert nodes.evaluate(fit, POINT, 5)["state"] == "saved"
    nodes.kill(*LATER, sent=signal.SIGINT)

    wake(sleepers)
    nodes.start(*SEEDS)
    read = lambda seconds: patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=3)["state"], seconds)
    early = read(8)
    nodes.start(*LATER)
    late = read(60)

verdict(getattr(early, "code", "") != "unavailable" or late != "saved", f"a saved result reads as '{early}', and later as '{late}'")
