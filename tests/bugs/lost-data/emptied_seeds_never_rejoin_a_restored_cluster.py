"""A cluster that was once restored has since been given other seeds, as the manual advises when the first are retired.
Its seeds lose their disks, one after another, and are started by their usual command. They never join again.

Right seeds join when the cluster calls, as in 4f559c5. `control`: the cluster was founded, not restored.
`found`: the folders get the file `found`, as on a first installation.
"""

import shutil
import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import cholla, wait_until
from samples import POINT, sites
from verdict import verdict

with Nodes(1, seeds=1) as old, Nodes(7, seeds=1) as nodes:
    if "control" in sys.argv:
        nodes.found()
    else:
        old.found()
        assert old.command("backup", old.directory / "backup").returncode == 0
        old.kill(0)
        assert cholla("restore", old.directory / "backup", "--data", nodes.data(0), "--address", nodes.addresses[0]).returncode == 0
        nodes.restart(0)
    nodes.restart(*range(1, 7))
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.await_voters(5)
    nodes.kill(0, sent=signal.SIGTERM)
    nodes.kill(*range(1, 7), sent=signal.SIGINT)
    nodes.seed_addresses = nodes.addresses[4:]
    nodes.restart(*range(1, 7))
    for seed in (4, 5, 6):
        nodes.kill(seed)
        time.sleep(7)
        shutil.rmtree(nodes.data(seed))
        if "found" in sys.argv:
            nodes.data(seed).mkdir()
            (nodes.data(seed) / "found").touch()
    print(nodes.status(1)["voters"], nodes.ids(1))
    nodes.start(4, 5, 6)
    time.sleep(8)
    read = [str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 15))[:250] for node in (1, 4)]

verdict(read != ["saved"] * 2, f"the cluster and an emptied seed say {read}")
