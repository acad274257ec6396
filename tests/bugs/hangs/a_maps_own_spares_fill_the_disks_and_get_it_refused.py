"""Two nodes of three restart in turn under a map. The disks have 100 MiB free, and the map's file takes under 1 MiB.
It must be saved (P33).

The nodes are short of memory, so they write spares of tiles to their disks, until these are full. The spares give way
to nothing, so the map's own file finds no room. In the control the disks are larger.
"""

import contextlib
import os

from _small_disks import give_small_disks, isolate
from _steady_replacement import POINT
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

isolate()

ALL = 0, 1, 2


def outcome(size):
    with Nodes(3, seeds=3, memory="1300MiB") as nodes, contextlib.ExitStack() as stack:

        def look():
            least[:] = [min(least[node], os.statvfs(nodes.data(node)).f_bavail >> 8) for node in ALL]
            return patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 30)

        least = [1 << 20] * 3
        give_small_disks(nodes, stack, ALL, size)
        nodes.found()
        fit, places = nodes.new_fit(nodes.upload(sites(80_000))), nodes.upload(sites(10_000, 1))
        nodes.submit(fit, POINT, nodes=3, predict_at=places)
        for progress, node in (0.1, 2), (0.2, 1):
            wait_until(lambda progress=progress: look().get("progress", 0) > progress, "progress", 300)
            wait_until(lambda: patiently(nodes.status, 30)["can_lose"]["nodes"], "a node to spare")
            nodes.kill(node)
            nodes.restart(node)
        wait_until(lambda: look()["state"] in ("saved", "failed"), "its end", 600)
        return look()["state"], look().get("error"), f"least free MiB {least}"


assert (seen := outcome("2g"))[0] == "saved", f"the control: {seen}"
print("the control:", seen)
seen = outcome("128m")
verdict(seen[0] != "saved", f"the map is {seen}; right is saved")
