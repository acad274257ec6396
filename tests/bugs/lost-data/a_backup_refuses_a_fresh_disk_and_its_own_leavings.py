"""A backup goes into "an empty folder that exists, such as a mount point" (P52, operations.md).

The mount point of a fresh ext4 disk has `lost+found`, and is refused. So is a folder in which an earlier backup lost
its terminal: SIGHUP is not caught, and leaves a hidden draft with everyone's data. In the control that backup gets
SIGTERM.
"""

import os
import signal
import subprocess

from _storage_nodes import Nodes
from cluster import BINARY, wait_until
from samples import sites
from verdict import verdict


def after(sent):
    (folder := nodes.directory / sent.name).mkdir()
    nodes.processes[0].send_signal(signal.SIGSTOP)
    first = subprocess.Popen(
        [BINARY, "backup", folder], env=os.environ | {"CHOLLA_SERVER": nodes.urls[0], "CHOLLA_TOKEN": nodes.token}
    )
    wait_until(lambda: os.listdir(folder), "its draft")
    first.send_signal(sent)
    first.wait()
    nodes.processes[0].send_signal(signal.SIGCONT)
    return outcome(folder)


def outcome(folder):
    done = nodes.command("backup", folder)
    return done.stderr.strip() if done.returncode else "a draft is left" if list(folder.glob(".*")) else "made"


with Nodes(1, seeds=1) as nodes:
    nodes.found()
    nodes.upload(sites(30))
    assert after(signal.SIGTERM) == "made", "the control"
    (nodes.directory / "disk/lost+found").mkdir(parents=True)
    seen = outcome(nodes.directory / "disk"), after(signal.SIGHUP)
verdict(seen != ("made", "made"), f"on a fresh disk: {seen[0]}; after a hang-up: {seen[1]}; right is a backup")
