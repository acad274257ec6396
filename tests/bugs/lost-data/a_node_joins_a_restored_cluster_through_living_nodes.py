"""A guard on the rules that keep empty nodes out of a restored copy. A restored cluster must still take in nodes whose seeds
are not its own: first two that name each other and the restored node, and then one that names living nodes.
"""

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(1, seeds=1) as old, Nodes(5, seeds=1) as new:
    old.found()
    fit = old.new_fit(old.upload(sites(50)))
    assert old.evaluate(fit, POINT)["state"] == "saved"
    assert old.command("backup", old.directory / "backup").returncode == 0

    new.give(new.restore(old.directory / "backup", 0, 4))
    new.restart(0, 4)
    read = []
    for nodes, seeds in [((1, 2), new.addresses[:3]), ((3,), new.addresses[:2])]:
        new.seed_addresses = seeds
        new.start(*nodes)
        read += [patiently(lambda: new.request("GET", f"/v1/fits/{fit}/evaluations/0", node=node)["state"], 60) for node in nodes]

verdict(read != ["saved"] * 3, f"of a saved result the new nodes say {read}")
