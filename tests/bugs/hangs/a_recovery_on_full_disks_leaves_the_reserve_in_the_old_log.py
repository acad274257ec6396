"""One of three voters is lost, on disks that another program has filled, and the two survivors
are recovered. "When all disks are full, you can still read, back up and delete" (operations.md, P55).

The second voter renames its log to `ledger.superseded`, and its reserve goes with it. It has no room for a new file, so
the cluster never leads, and the refusals name no full disk. In the control the disks are filled after the recovery.
"""

import contextlib
import time

from _small_disks import fill, give_small_disks, isolate
from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

isolate()


def state(is_full_before):
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        give_small_disks(nodes, stack, [0, 1], "64m")
        nodes.found()
        nodes.evaluate(fit := nodes.new_fit(nodes.upload(sites(30))), POINT)
        time.sleep(2)
        fill(nodes, [0, 1] * is_full_before)
        nodes.kill(0, 1, 2)
        assert nodes.recover(0, 1).returncode == 0
        if not is_full_before:
            nodes.restart(1, 0)
            fill(nodes, [0, 1])
            nodes.kill(0, 1)
        nodes.start(1, 0)
        answer = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 45)
        return answer["state"] if isinstance(answer, dict) else str(answer)


assert state(is_full_before=False) == "saved", "the control"
seen = state(is_full_before=True)
verdict(seen != "saved", f"45 s after the recovery: {seen}; right is the saved result")
