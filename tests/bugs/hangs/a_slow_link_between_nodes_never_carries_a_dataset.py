"""Where nodes send at 1.5 Mbit/s, no dataset of over a megabyte can be uploaded or computed on, though all nodes are up.

A node fetches a file in chunks of 1 MiB, and gave each 5 s in all, whatever arrived meanwhile. Every try then began from nothing, and the
error said that no copy could be reached. This is the clients' bug of total time, between nodes.

It breaks "the evaluation still completes, possibly late". A right program is slow. It needs `unshare --net` and `tc`.
"""

import os
import subprocess
import sys
import tempfile

from cluster import Cluster, Refused
from samples import POINT, sites
from verdict import needs, verdict

needs("tc", root=True)

NODES, RATE, PADDING = 4, "1500kbit", "0" * 2200

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])


def run(command):
    subprocess.run(command.split(), check=True)


def slow_down(cluster):
    """Limits each node's replies to the others. The HTTP API is left alone."""
    run("tc qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(cluster.nodes, 1):
        port = node["command"][node["command"].index("--listen") + 1].split(":")[1]
        run(f"tc class add dev lo parent 1: classid 1:{number} htb rate {RATE} quantum 3000")
        run(f"tc qdisc add dev lo parent 1:{number} bfifo limit 40kb")
        run(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{number}")


run("ip link set lo up mtu 1500 gso_max_size 3000")
with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder) as cluster:
    header, *rows = sites(500).decode().splitlines()
    slow_down(cluster)
    try:
        fit = cluster.new_fit(cluster.upload("\n".join([f"{header},padding", *(f"{row},{PADDING}" for row in rows)])))
        evaluation = cluster.evaluate(fit, POINT, nodes=NODES, tile=100)
        seen = evaluation.get("error", evaluation["state"])
    except Refused as refused:
        seen = refused

verdict(seen != "saved", f"at {RATE}, an upload of 1.1 MB and its evaluation end as: {seen}")
