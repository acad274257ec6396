"""Of six nodes, the three that hold a table have a full disk for `datasets/`. The others have room. The same table is
sent again, as the shell, Python and R do for each command. It is refused every time, and so is the `finish` of an
upload whose part is there. Other tables are taken. 5f7bdd7f took them all.

The full holders confirm their copies, so no other node is tried, and then none can write its note
(datasets/noting.rs). The ledger has recorded the dataset by then, so a request that was refused leaves a lasting
dataset of which nobody was told.

It breaks P41 (uploads pass over a full disk) and P51 (nothing stays of a failed upload). In the control no disk is
full."""

import contextlib
import subprocess

from _forgotten_table import TABLE, copies_in
from _storage2_disks import fill, isolate, run
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict


def sent_again(are_full):
    with Nodes(6, seeds=3) as nodes, contextlib.ExitStack() as stack:
        folders = [nodes.data(node) / "datasets" for node in range(6)]
        for folder in folders:
            folder.mkdir(parents=True)
            run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", folder)
            stack.callback(subprocess.run, ["umount", "--lazy", folder])
        nodes.found()
        nodes.restart(3, 4, 5)
        nodes.upload(TABLE)
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        holders = [node for node in range(6) if any(folders[node].glob("?" * 64))]
        for node in holders if are_full else ():
            fill(folders[node])
        roomy, token = min(set(range(6)) - set(holders)), nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        nodes.upload(sites(30, 9), roomy)
        answer = patiently(lambda: nodes.request("POST", "/v1/datasets", TABLE, node=roomy, token=token), 15)
        return answer, len(nodes.request("GET", "/v1/datasets", token=token)["datasets"])


isolate()
assert isinstance(sent_again(are_full=False)[0], dict), "the control"
answer, owned = sent_again(are_full=True)
verdict(not isinstance(answer, dict), f"after 15 s of retries the upload got: {answer}; its owner has {owned} datasets")
