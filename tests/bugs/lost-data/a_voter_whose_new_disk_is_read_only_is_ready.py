"""Disks of three voters are replaced in turn, each when the last node is ready. The first new disk is read-only.

That node cannot vote, so it must not be ready (P40).
"""

import contextlib
import os
import signal
import subprocess
import sys

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import needs, verdict

needs("mount", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])


def after_a_rollout(mode):
    """The state of a saved evaluation, once the first disk has been made writable too."""

    def empty(node):
        nodes.kill(node, sent=signal.SIGINT)
        nodes.wipe(node)
        nodes.data(node).mkdir()

    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(50)))
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        empty(0)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"{mode},size=256m,mode=700", "t", nodes.data(0)], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", nodes.data(0)])
        nodes.start(0)
        if isinstance(patiently(lambda: nodes.request("GET", "/v1/ready"), 30), dict):
            empty(1)
            nodes.start(1)
        subprocess.run(["mount", "-o", "remount,rw", nodes.data(0)], check=True)
        return nodes.state(fit, node=2, seconds=45)


assert after_a_rollout("rw") == "saved", "the control"
seen = after_a_rollout("ro")
verdict(seen != "saved", f"with all three nodes up on sound disks, a saved evaluation is {seen}")
