"""One `cholla restore` is started twice at once. One says "Restored", and its cluster lacks the datasets (P52, B6).

Only the ledger is made in a draft. Both write the datasets straight into `data/datasets`, and the one that fails erases
those that it added.

A right program refuses the second before it writes anything. In the control they run one after the other.
"""

import os
import subprocess

from _storage_nodes import Nodes
from cluster import BINARY
from samples import sites
from verdict import verdict


def restored(together):
    """What is wrong after a restore that reported success."""
    nodes.kill(0)
    nodes.wipe(0)
    (token := nodes.directory / "new-token").unlink(missing_ok=True)
    command = [BINARY, "restore", backup, "--data", nodes.data(0), "--token-file", token]
    both = []
    for _ in range(2):
        both.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        if not together:
            both[-1].wait()
    said = [it.communicate()[0].strip().splitlines()[-1][-110:] for it in both]
    if all(it.returncode for it in both):
        return f"both failed: {said}"
    nodes.give({"CHOLLA_TOKEN": token.read_text().strip()})
    nodes.restart(0)
    listed = nodes.request("GET", "/v1/datasets")
    held = set(os.listdir(folder)) if (folder := nodes.data(0) / "datasets").exists() else set()
    lacking = set(os.listdir(backup / "datasets")) - held
    return lacking and f"{said}; the cluster lacks {len(lacking)} of 3 data files, and lists {str(listed)[:200]}"


with Nodes(1, seeds=1) as nodes:
    nodes.found()
    for count in (30, 40, 50):
        nodes.new_fit(nodes.upload(sites(count)))
    assert not nodes.command("backup", backup := nodes.directory / "backup").returncode
    assert not restored(together=False), "the control"
    for attempt in range(20):
        if seen := restored(together=True):
            verdict(True, f"in attempt {attempt + 1}: {seen}")
verdict(False, "every restore that reported success was whole")
