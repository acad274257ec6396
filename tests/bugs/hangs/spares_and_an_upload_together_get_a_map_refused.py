"""Two nodes of three restart in turn under a map. The disks have 100 MiB free. Meanwhile an analyst uploads tables, 70 MiB
at most, and the map's file takes under 1 MiB. All of that fits, so the map must be saved.

Spares of tiles take half the free room, and never give any of it back. So the later uploads are refused, and the map
fails for good at its very end, for want of the room that its own spares hold. In the control no node restarts.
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
TABLE = sites(4_000, 2)
COUNT = (70 << 20) // len(TABLE)


def outcome(restarts):
    with Nodes(3, seeds=3, memory="1300MiB") as nodes, contextlib.ExitStack() as stack:

        def look():
            return patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 30)

        def free():
            return [os.statvfs(nodes.data(node)).f_bavail >> 8 for node in ALL]

        give_small_disks(nodes, stack, ALL, "128m")
        nodes.found()
        fit, places = nodes.new_fit(nodes.upload(sites(80_000))), nodes.upload(sites(10_000, 1))
        print("free MiB at first", free())
        nodes.submit(fit, POINT, nodes=3, predict_at=places)
        for progress, node in restarts:
            wait_until(lambda progress=progress: look().get("progress", 0) > progress, "progress", 300)
            wait_until(lambda: patiently(nodes.status, 30)["can_lose"]["nodes"], "a node to spare")
            nodes.kill(node)
            nodes.restart(node)
        wait_until(lambda: sorted(free())[1] < 60 or look().get("progress", 1) > (0.8 if restarts else 0.2), "spares", 600)
        print("free MiB before the uploads", free(), look().get("progress"))
        taken = 0
        while taken < COUNT and isinstance(patiently(lambda: nodes.upload(TABLE + b"0.5,0.5,0.%d1\n" % taken), 2), str):
            taken += 1
        print("free MiB after them", free(), look().get("progress"))
        wait_until(lambda: look()["state"] in ("saved", "failed"), "its end", 600)
        return look()["state"], look().get("error"), f"{taken} of {COUNT} uploads were taken"


seen = outcome([(0.1, 2), (0.2, 1)])
print(seen)
assert (control := outcome([]))[0] == "saved", f"the control: {control}"
print("the control:", control)
verdict(seen[0] != "saved", f"the map is {seen}; right is saved")
