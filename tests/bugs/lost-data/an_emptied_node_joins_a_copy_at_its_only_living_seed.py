"""While the cluster is down, a backup is tried out on one of its seeds, with the same secret and command line. An emptied
node joins that copy, and denies a result that was saved after the backup.

To the node this is a restore as the manual describes it, so it cannot know better until the cluster is back.
"""

import shutil

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.kill(0, 1, 2)

    for node in (0, 2):
        shutil.rmtree(nodes.data(node))
    assert cholla("restore", nodes.directory / "backup", "--data", nodes.data(0), "--address", nodes.addresses[0]).returncode == 0
    nodes.start(0, 2)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=2)["state"], 30)

verdict(read != "saved" and not getattr(read, "retryable", True), f"of the saved result the emptied node says {read}")
