"""While another program takes every free block, results can be read and datasets deleted after each restart.

redb shortens its file when it closes, which must not free the ledger's reserve. The argument `ext4` tries that file
system in place of tmpfs.
"""

import contextlib
import os
import signal
import subprocess
import sys
import threading

from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import needs, verdict

ALL, IS_EXT4 = (0, 1, 2), "ext4" in sys.argv

if "inside" not in sys.argv:
    needs("mount", root=True)
    os.execvp("unshare", ["unshare", "-m", sys.executable, __file__, "inside", *sys.argv[1:]])


class OnOwnDisks(Nodes):
    def disk(self, node):
        return self.directory / f"disk-{node}"

    def data(self, node):
        return self.disk(node) / "cholla"

    def mount(self, node):
        self.disk(node).mkdir()
        source = ["-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs"]
        if IS_EXT4:
            image = self.directory / f"image-{node}"
            subprocess.run(["mkfs.ext4", "-q", "-b4096", "-m0", image, "64M"], check=True, capture_output=True)
            source = ["-o", "loop", image]
        subprocess.run(["mount", *source, self.disk(node)], check=True)


def keep_writing(nodes, is_over):
    """Another program, which tries again twenty times a second."""
    while True:
        for node in ALL:
            with open(nodes.disk(node) / "other.log", "ab", buffering=0) as log, contextlib.suppress(OSError):
                while True:
                    log.write(bytes(1 << 16))
        if is_over.wait(0.05):
            return


def refusals(restarts):
    with OnOwnDisks(3, seeds=3) as nodes, contextlib.ExitStack() as undo:
        for node in ALL:
            nodes.mount(node)
            undo.callback(subprocess.run, ["umount", nodes.disk(node)])
        undo.callback(lambda: nodes.kill(*nodes.processes))
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(100)))
        unwanted = [nodes.upload(sites(100, seed)) for seed in range(1, 4)]
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        is_over = threading.Event()
        writer = threading.Thread(target=keep_writing, args=(nodes, is_over))
        writer.start()
        undo.callback(writer.join)
        undo.callback(is_over.set)
        for step in range(300):
            if not isinstance(patiently(lambda step=step: nodes.evaluate(fit, point(step)), 0), dict):
                break
        for nth, dataset in enumerate(unwanted, 1):
            if restarts:
                nodes.kill(*ALL, sent=signal.SIGINT)
                nodes.start(*ALL)
            requests = ("GET", f"/v1/fits/{fit}/evaluations/0"), ("DELETE", f"/v1/datasets/{dataset}")
            answers = {it[0]: patiently(lambda it=it: nodes.request(*it), 20) for it in requests}
            if refused := {what: str(it) for what, it in answers.items() if not isinstance(it, dict)}:
                return f"after restart {nth}: {refused}"
        return None


control = refusals(restarts=False)
assert not control, control
refused = refusals(restarts=True)
verdict(bool(refused), f"refused {refused}; right is that a result is read and a dataset deleted")
