"""While a cluster of three is down, a backup is tried out on one of its machines. The other two return on sound disks,
and wait until an operator has emptied the third's folder and given it the cluster's key again.

A right cluster goes on by itself, as it does beside an empty disk.
"""

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.kill(0, 1, 2)

    nodes.wipe(0)
    nodes.give(nodes.restore(nodes.directory / "backup", 0, 3), 0, 3)
    nodes.restart(0, 3)
    nodes.start(1, 2)
    read = nodes.state(fit, 1, 30)
    assert read in ("saved", "unavailable"), read

verdict(read != "saved", f"of a saved result the two sound voters say {read}")
