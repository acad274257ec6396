"""A retired seed's machine is reused in a restored copy with the same secret. An emptied node's two other seeds are down, and it joins the copy.

It then denies a saved result. A right node would wait, or find the real cluster.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(5, seeds=3) as real, Nodes(3, seeds=3) as copy:
    real.found()
    real.restart(3, 4)
    real.await_voters(5)
    dataset = real.upload(sites(50))
    fit = real.new_fit(dataset)
    assert real.command("backup", real.directory / "backup").returncode == 0
    assert real.evaluate(fit, POINT)["state"] == "saved"
    real.kill(0, sent=signal.SIGTERM)
    assert real.processes[0].returncode == 0

    copy.addresses[2] = real.addresses[0]
    copy.give(copy.restore(real.directory / "backup", 0, 1, 2))
    copy.restart(0, 1, 2)
    copy.await_voters(3)

    real.kill(1, 2, 4)
    shutil.rmtree(real.data(4))
    real.start(4)
    read = patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0", node=4)["state"], 30)

verdict(read != "saved" and getattr(read, "code", "") != "unavailable", f"of the saved result the emptied node says {read}")
