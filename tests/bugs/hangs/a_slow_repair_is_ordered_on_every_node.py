"""A copy that is arriving slowly is waited for, and not ordered on one node after another.

Twelve nodes have a dataset of 128 MB, and each sends at 2 MB/s. That stands for 8 GB on a gigabit network. One
holder is killed, and replacing its copies takes a minute.
"""

import os
import subprocess
import sys
import time

import numpy as np
from _storage_nodes import Nodes
from cluster import metric, wait_until
from verdict import needs, verdict

needs("tc", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--isolated"])

NODES, PARTS, ROWS, RATE = 12, 16, 140_000, "16mbit"


def run(command):
    subprocess.run(command.split(), check=True)


def slow_down(nodes):
    """Limits each node's replies to the others."""
    run("tc qdisc add dev lo root handle 1: htb")
    for number, address in enumerate(nodes.addresses, 1):
        run(f"tc class add dev lo parent 1: classid 1:{number} htb rate {RATE} quantum 3000")
        run(f"tc qdisc add dev lo parent 1:{number} bfifo limit 100kb")
        run(
            f"tc filter add dev lo parent 1: protocol ip u32 "
            f"match ip sport {address.split(':')[1]} 0xffff flowid 1:{number}"
        )


def copies_after_a_loss(is_slow, seconds):
    """Returns how many copies of a part are then on the living disks or are owed, on average."""
    with Nodes(NODES, seeds=3) as nodes:
        nodes.found()
        nodes.restart(*range(3, NODES))
        wait_until(
            lambda: (it := nodes.status()["can_lose"])["nodes"] == 2 and not it["voters_are_moving"], "five voters"
        )
        upload = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": PARTS})["id"]
        for number in range(1, PARTS + 1):
            rows = np.random.default_rng(number).random((ROWS, 3)).astype("<f8").tobytes()
            nodes.request("POST", f"{upload}/parts/{number}?doubles=3", b"x,y,value\n" + rows)
        nodes.request("POST", f"{upload}/finish?missing=none", b"")
        time.sleep(2)

        def files(node):
            return len(list((nodes.data(node) / "datasets").glob("?" * 64)))

        victim = max(range(NODES), key=files)
        if is_slow:
            slow_down(nodes)
        nodes.kill(victim)
        time.sleep(seconds)
        living = set(range(NODES)) - {victim}
        assert metric(nodes, "cluster_lost_nodes_total", min(living)) == 1
        return sum(files(node) + metric(nodes, "owed_copies", node) for node in living) / PARTS


run("ip link set lo up mtu 1500 gso_max_size 3000")
usual = copies_after_a_loss(is_slow=False, seconds=15)
assert 3 <= usual <= 5, usual
copies = copies_after_a_loss(is_slow=True, seconds=75)
verdict(
    copies > 5, f"75 s after one loss, {copies:.1f} copies of each part are made or owed; on fast links, {usual:.1f}"
)
