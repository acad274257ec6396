"""The disks of three voters fill, one after another. Their seats go to nodes that have room, and work goes on."""

import contextlib
import os
import subprocess
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, point, sites
from verdict import needs, verdict

COUNT = 8
# A long request with a long answer, which soon makes the ledger's file grow into its reserve.
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}

if sys.argv[1:] != ["inside"]:
    needs("mount", root=True)
    os.execvp("unshare", ["unshare", "-m", sys.executable, __file__, "inside"])


def outcome():
    with Nodes(COUNT, seeds=3) as nodes, contextlib.ExitStack() as undo:
        for node in range(COUNT):
            nodes.data(node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "tmpfs", nodes.data(node)], check=True)
            undo.callback(subprocess.run, ["umount", nodes.data(node)])
        undo.callback(lambda: nodes.kill(*nodes.processes))
        nodes.found()
        nodes.restart(*range(3, COUNT))
        wait_until(lambda: (it := nodes.status()["can_lose"])["nodes"] == 2 and not it["voters_are_moving"], "voters")

        def voters():
            assert isinstance(status := patiently(nodes.status, 30), dict), status
            return [nodes.urls.index(it["url"]) for it in status["nodes"] if it["id"] in status["voters"]]

        def needs_its_reserve(node):
            return "reserve" in nodes.log(node).read_text()

        fit, asked, filled = nodes.new_fit(nodes.upload(sites(100))), voters()[-1], []
        full_voters = 0
        for _ in range(3):
            filled.append(node := next(it for it in voters() if it not in (*filled, asked)))
            with contextlib.suppress(OSError), open(nodes.data(node) / "other", "ab", buffering=0) as file:
                while file.write(bytes(1 << 20)):
                    pass
            for step in range(300):
                # A node that has lost its seat writes nothing, and waiting for it would fill all the other disks.
                if needs_its_reserve(node) or node not in voters():
                    full_voters += needs_its_reserve(node)
                    break
                patiently(lambda step=step: nodes.evaluate(fit, point(step), asked, predict=PLACES), 1)
            else:
                raise AssertionError("the ledger never needs its reserve")
        assert full_voters, "no voter has reached its reserve"
        # The leader learns of a full disk from the next heartbeat.
        time.sleep(3)
        answer = patiently(lambda: nodes.evaluate(fit, POINT, asked), 40)
        if not isinstance(answer, dict):
            return str(answer)

        def seated():
            return [node for node in voters() if node in filled]

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not seated(), "the seats to move", 120)
        kept = seated()
        return answer["state"] + (f", while the full nodes {kept} still vote" if kept else "")


seen = outcome()
verdict(seen != "saved", f"with room on five nodes of eight, an evaluation gets '{seen}'")
