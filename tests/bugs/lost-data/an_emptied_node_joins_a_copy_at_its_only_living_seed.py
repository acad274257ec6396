"""While the cluster is down, a backup is tried out on one of its seeds, with the same secret and command line. An emptied
node joins that copy, and denies a result that was saved after the backup.

A right node waits for the cluster of its key.
"""

import shutil

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.kill(0, 1, 2)

    for node in (0, 2):
        shutil.rmtree(nodes.data(node))
    nodes.give(nodes.restore(nodes.directory / "backup", 0, 3), 0, 3)
    nodes.restart(0, 3)
    nodes.start(2)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=2)["state"], 30)

verdict(read != "saved" and getattr(read, "code", "") != "unavailable", f"of the saved result the emptied node says {read}")
