"""The copies on a disk that dies under a running node stop counting, and are replaced.

Seven nodes hold 600 small datasets, so a round of the scrub comes only every five minutes. One disk, a loop
device, fails every read and write. Once the status allows the loss of any two nodes, two are destroyed, and every
dataset must still be there.
"""

import contextlib
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from checker.disk import Disk
from cluster import wait_until
from samples import sites
from verdict import needs, verdict

needs("mkfs.ext4", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])

NODES, DATASETS, PATIENCE = 7, 600, 60


class OnDisks(Nodes):
    def data(self, node):
        return self.directory / f"disk-{node}" / "data"


def files(nodes, node):
    return {path.name for path in (nodes.data(node) / "datasets").glob("?" * 64)}


def can_lose_two(nodes, node):
    status = patiently(lambda: nodes.status(node), 30)["can_lose"]
    return status["nodes"] >= 2 and not status["voters_are_moving"] and not status["unreadable_datasets"]


def datasets_lost(takes_its_node_along):
    """Fails a disk, waits for the status, and destroys two more nodes."""
    with OnDisks(NODES, seeds=3) as nodes, contextlib.ExitStack() as stack:
        disks = [Disk(nodes.data(node).parent) for node in range(NODES)]
        for disk in disks:
            disk.mount()
            assert disk.is_mounted, "this needs loop devices"
            stack.callback(subprocess.run, ["umount", "--lazy", disk.root])
        stack.callback(lambda: nodes.kill(*nodes.processes))
        nodes.found()
        nodes.restart(*range(3, NODES))
        wait_until(lambda: can_lose_two(nodes, 0), "five voters")
        with ThreadPoolExecutor(4) as pool:
            datasets = list(pool.map(lambda seed: nodes.upload(sites(20, seed), seed % NODES), range(DATASETS)))
        # Until the scrub has made a round, as on any cluster that has been up for a while.
        time.sleep(40)
        ids, voters = nodes.ids(), nodes.status()["voters"]
        victim = max((node for node in ids if ids[node] in voters), key=lambda node: len(files(nodes, node)))
        held = {node: files(nodes, node) for node in ids if node != victim}
        teams = Counter(tuple(node for node in held if name in held[node])[:2] for name in files(nodes, victim))
        [(doomed, _)] = teams.most_common(1)
        survivor = min(set(held) - set(doomed))

        disks[victim].cut_power()
        if takes_its_node_along:
            nodes.kill(victim)
        patiently(lambda: nodes.new_fit(datasets[0], survivor), 30)
        wait_until(
            lambda: ids[victim] not in patiently(lambda: nodes.status(survivor), 30)["voters"], "the vote to move"
        )
        time.sleep(PATIENCE)
        wait_until(lambda: can_lose_two(nodes, survivor), "the status to allow two more losses")
        nodes.kill(*doomed)
        nodes.wipe(*doomed)
        wait_until(lambda: len(patiently(lambda: nodes.status(survivor), 30)["nodes"]) <= NODES - 2, "their eviction")

        def is_lost(seed):
            found = patiently(
                lambda: nodes.request("GET", f"/v1/datasets/{datasets[seed]}/content", node=survivor).encode(), 0
            )
            return found != sites(20, seed)

        suspects = list(filter(is_lost, range(DATASETS)))
        time.sleep(10 * bool(suspects))
        return sum(map(is_lost, suspects))


with ThreadPoolExecutor() as both:
    control, lost = both.map(datasets_lost, [True, False])
assert control == 0, f"{control} datasets were lost although the node died with its disk"
verdict(
    lost > 0,
    f"{PATIENCE} s after a failed disk had lost its vote the status allowed any 2 nodes; "
    f"losing 2 took {lost} of {DATASETS} datasets",
)
