"""A cluster of one is backed up, and restored on a seed of three. The third seed is the old machine, and is started with the
common command line, but still on its old folder. It serves as a second cluster, and saves another result under the same `seq`.

A right node does not start, and the restored cluster goes on.
"""


from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    source = 2
    nodes.seed_addresses = [nodes.addresses[source]]
    nodes.give(nodes.init(source))
    nodes.restart(source)
    fit = nodes.new_fit(nodes.upload(sites(50), node=source), node=source)
    backup = nodes.directory / "backup"
    assert nodes.command("backup", backup, node=source).returncode == 0
    nodes.kill(source)
    nodes.seed_addresses = None
    nodes.give(nodes.restore(backup, 0, 1))
    nodes.restart(0, 1)
    nodes.await_voters(2)
    first = nodes.evaluate(fit, POINT)
    assert first["state"] == "saved"
    refusal = nodes.refusal_to_start(2)
    read = nodes.state(fit, 0, 5)

verdict("holds a cluster of one" not in refusal or read != "saved", f"seed 2 says '{refusal}'; seed 0 says {read}")
