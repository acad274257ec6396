"""A cluster that was once restored has since been given other seeds, as the manual advises when the first are retired.
Its seeds lose their disks, one after another. They never join again, and with the file `found` they found a second cluster.

Right seeds join when the cluster calls.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

with Nodes(1, seeds=1) as old, Nodes(7, seeds=1) as nodes:
    old.found()
    assert old.command("backup", old.directory / "backup").returncode == 0
    old.kill(0)
    nodes.give(nodes.restore(old.directory / "backup", 0, 1))
    nodes.restart(*range(7))
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.await_voters(5)
    nodes.kill(0, sent=signal.SIGTERM)
    nodes.kill(*range(1, 7), sent=signal.SIGINT)
    nodes.seed_addresses = nodes.addresses[4:]
    nodes.restart(*range(1, 7))

    def has_lost_its_seat(seed):
        status = patiently(lambda: nodes.status(1), 60)
        return nodes.urls[seed] not in [it["url"] for it in status["nodes"]] and len(status["voters"]) in (3, 5)

    for seed in (4, 5, 6):
        nodes.kill(seed)
        wait_until(lambda: has_lost_its_seat(seed), "a change of voters")
        shutil.rmtree(nodes.data(seed))
    nodes.start(4, 5, 6)
    read = [str(patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 60))[:250] for node in (1, 4)]

verdict(read != ["saved"] * 2, f"the cluster and an emptied seed say {read}")
