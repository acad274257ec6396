"""A seed is retired, and its machine becomes a seed of a restored copy with the same secret. The old cluster takes it back,
or has the copy halt as a second cluster.

That cluster calls at its seeds for ever, and here was even founded at this one. A right node joins the cluster of its key.
"""

import time

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as real, Nodes(3, seeds=3) as copy:
    real.found()
    fit = real.new_fit(real.upload(sites(100)))
    assert real.command("backup", real.directory / "backup").returncode == 0
    copy.give(copy.restore(real.directory / "backup", 0, 1))
    real.restart(3)
    assert real.command("leave", real.ids()[0], node=1).returncode == 0
    assert real.processes[0].wait(60) == 0

    copy.addresses[2] = real.addresses[0]
    copy.start(2)
    time.sleep(3)
    copy.start(0, 1)
    ended = patiently(lambda: copy.evaluate(fit, POINT, node=2)["state"], 30)
    fellows = patiently(lambda: [member["url"] for member in copy.status(2)["nodes"]], 10)

is_home = isinstance(fellows, list) and set(fellows) <= set(copy.urls)
verdict(ended != "saved" or not is_home, f"the moved node is {'' if is_home else 'not '}in the copy, and an evaluation gives: {ended}")
