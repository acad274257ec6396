"""The disks of three voters fill, one after another. Their seats go to nodes that have room, and work goes on."""

import contextlib
import os
import shutil
import subprocess
import sys

from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import needs, verdict

COUNT = 8

if sys.argv[1:] != ["inside"]:
    needs("mount", root=True)
    os.execvp("unshare", ["unshare", "-m", sys.executable, __file__, "inside"])


def outcome(fills_voters):
    with Nodes(COUNT, seeds=3) as nodes, contextlib.ExitStack() as undo:
        for node in range(COUNT):
            nodes.data(node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", nodes.data(node)], check=True)
            undo.callback(subprocess.run, ["umount", nodes.data(node)])
        undo.callback(lambda: nodes.kill(*nodes.processes))
        nodes.found()
        nodes.restart(*range(3, COUNT))
        nodes.await_voters(5)
        voters = [node for node, name in nodes.ids().items() if name in nodes.status()["voters"]]
        others = sorted(set(range(COUNT)) - set(voters))
        fit, asked = nodes.new_fit(nodes.upload(sites(100))), voters[-1]
        for node in voters[:3] if fills_voters else others:
            size = shutil.disk_usage(nodes.data(node)).used
            subprocess.run(["mount", "-o", f"remount,size={size}", nodes.data(node)], check=True)
            for step in range(200):
                if not isinstance(patiently(lambda step=step: nodes.evaluate(fit, point(step), asked), 5), dict):
                    break
        answer = patiently(lambda: nodes.evaluate(fit, POINT, asked), 40)
        return answer["state"] if isinstance(answer, dict) else str(answer)


control = outcome(fills_voters=False)
assert control == "saved", control
seen = outcome(fills_voters=True)
verdict(seen != "saved", f"with room on five nodes of eight, an evaluation gets '{seen}'")
