"""Uploads are refused, with a message that names the full disk, while the ledger still has room to grow.

Each of three nodes holds every dataset, so like disks fill together. Evaluations must go on, and after a restart
results can be read and datasets deleted.
"""

import itertools
import os
import shutil
import signal
import subprocess
import sys
from functools import partial

from _storage_nodes import Nodes, patiently
from samples import POINT, point, sites
from verdict import needs, verdict

ALL, LEFT = (0, 1, 2), 24 << 20

if sys.argv[1:] != ["inside"]:
    needs("mount", root=True)
    os.execvp("unshare", ["unshare", "-m", sys.executable, __file__, "inside"])


def refusals(nodes, nearly_full):
    """What is still refused, once an analyst has uploaded 36 MB or been turned down, and evaluations have followed."""
    nodes.found()
    token = nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    fit, unwanted = nodes.new_fit(nodes.upload(sites(100))), nodes.upload(sites(15_000))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    # This stands for a long time of use, which has left 24 MiB free.
    for node in nearly_full:
        size = shutil.disk_usage(nodes.data(node)).used + LEFT
        subprocess.run(["mount", "-o", f"remount,size={size}", nodes.data(node)], check=True)
    seeds = itertools.count(1)
    for rows in 15_000, 1_000:
        for seed in itertools.islice(seeds, 40):
            answer = patiently(partial(nodes.request, "POST", "/v1/datasets", sites(rows, seed), token=token), 0)
            if not isinstance(answer, dict):
                break
    if nearly_full == ALL and "disk is full" not in str(answer):
        return {"the last upload, but not for a full disk": str(answer)}
    for step in range(100):
        if not isinstance(answer := patiently(partial(nodes.evaluate, fit, point(step)), 25), dict):
            return {"an evaluation": str(answer)}
    nodes.kill(*ALL, sent=signal.SIGINT)
    nodes.start(*ALL)
    requests = {
        "reading a saved result": ("GET", f"/v1/fits/{fit}/evaluations/0"),
        "deleting a dataset": ("DELETE", f"/v1/datasets/{unwanted}"),
    }
    answers = {what: patiently(partial(nodes.request, *request), 25) for what, request in requests.items()}
    return {what: str(answer) for what, answer in answers.items() if not isinstance(answer, dict)}


def on_own_disks(nearly_full):
    with Nodes(3, seeds=3) as nodes:
        try:
            for node in ALL:
                nodes.data(node).mkdir()
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "tmpfs", nodes.data(node)], check=True
                )
            return refusals(nodes, nearly_full)
        finally:
            nodes.kill(*nodes.processes)
            subprocess.run(["umount", *map(nodes.data, ALL)])


control = on_own_disks(nearly_full=[2])
assert not control, control
refused = on_own_disks(nearly_full=ALL)
verdict(bool(refused), f"after the uploads and a restart, these are refused: {refused}; right is neither")
