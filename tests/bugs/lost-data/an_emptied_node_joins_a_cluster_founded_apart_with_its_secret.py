"""A retired seed's machine is reused in another cluster, which was founded with the same secret. An emptied node's two other seeds are down,
and after a failure timeout it joins that cluster. A copy that an earlier release restored has no mark either, and is joined likewise.

The node then denies a saved result. A right node would wait, or find the real cluster.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as real, Nodes(3, seeds=2) as other:
    real.found()
    other.found()
    real.restart(3)
    real.await_voters(3)
    fit = real.new_fit(real.upload(sites(50)))
    assert real.evaluate(fit, POINT)["state"] == "saved"
    real.kill(0, sent=signal.SIGTERM)
    assert real.processes[0].returncode == 0

    other.addresses[2] = real.addresses[0]
    other.restart(2)

    real.kill(1, 2, 3)
    shutil.rmtree(real.data(3))
    real.start(3)
    read = patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0", node=3)["state"], 30)

verdict(read != "saved" and getattr(read, "code", "") != "unavailable", f"of the saved result the emptied node says {read}")
