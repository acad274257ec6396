"""While another program keeps every disk full to the last block, results can be read, backed up and deleted, also
after a restart.

New work is taken until the ledger has to grow. It is then refused with a message that names the full disks, and
taken again once they have room.
"""

import contextlib
import os
import subprocess
import sys
from functools import partial

from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import needs, verdict

needs("mount", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])

ALL = (0, 1, 2)
# A long request, with a long answer.
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}


def fill_the_disks():
    for node in ALL:
        with contextlib.suppress(OSError), open(nodes.data(node) / "other", "ab", buffering=0) as file:
            while file.write(bytes(1 << 20)):
                pass


def first_refusal():
    for step in range(1000):
        fill_the_disks()
        answer = patiently(partial(nodes.evaluate, fit, point(step), predict=PLACES), 10)
        if not isinstance(answer, dict):
            return str(answer)
    return "nothing"


with Nodes(5, seeds=3) as nodes, contextlib.ExitStack() as stack:
    for node in ALL:
        nodes.data(node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", nodes.data(node)], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", nodes.data(node)])
    stack.callback(lambda: nodes.kill(*nodes.processes))
    nodes.found()
    fit, unwanted = nodes.new_fit(nodes.upload(sites(100))), nodes.upload(sites(15_000))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"

    refusal = first_refusal()
    if "disks are full" not in refusal:
        verdict(True, f"on full disks, new work is refused with: {refusal}")
    nodes.kill(*ALL)
    fill_the_disks()
    nodes.restart(*ALL)
    assert nodes.state(fit, seconds=30) == "saved"
    assert patiently(lambda: nodes.request("GET", f"/v1/datasets/{unwanted}/content").encode(), 30) == sites(15_000)
    if (backup := nodes.command("backup", nodes.directory / "backup")).returncode:
        verdict(True, f"on full disks, a backup is refused: {backup.stderr}")
    for path in f"/v1/datasets/{unwanted}", f"/v1/fits/{fit}":
        assert isinstance(answer := patiently(partial(nodes.request, "DELETE", path), 30), dict), answer

    for node in ALL:
        (nodes.data(node) / "other").unlink()
    again = patiently(lambda: nodes.evaluate(nodes.new_fit(nodes.upload(sites(100))), POINT)["state"], 30)

    nodes.kill(*ALL)
    nodes.seed_addresses = nodes.addresses[3:]
    nodes.give(nodes.restore(nodes.directory / "backup", 3, 4))
    nodes.restart(3, 4)
    assert nodes.state(fit, node=3, seconds=30) == "saved"

verdict(again != "saved", f"once the disks have room again, an evaluation is: {again}")
