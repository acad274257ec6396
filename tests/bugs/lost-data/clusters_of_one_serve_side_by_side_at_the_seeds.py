"""A backup is restored on each of the three seeds, and not on one alone. Each is then a cluster of one.

The nodes meet, but none halts. All three are ready, acknowledge work, and deny what the others have saved.
With `--once` the backup is restored on one seed only.
"""

import shutil
import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import Refused, cholla
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    dataset, backup = nodes.upload(sites(40)), nodes.directory / "backup"
    assert nodes.command("backup", backup).returncode == 0
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    for node in range(3):
        shutil.rmtree(nodes.data(node))
    for node in [0] if "--once" in sys.argv else range(3):
        assert cholla("restore", backup, "--data", nodes.data(node), "--address", nodes.addresses[node]).returncode == 0
    nodes.start(0, 1, 2)
    # Three failure timeouts, for the nodes to meet.
    time.sleep(12)
    answers = [patiently(lambda: nodes.request("GET", "/v1/ready", node=node), 5) for node in range(3)]
    ready = [node for node in range(3) if isinstance(answers[node], dict)]
    denials = []
    for node in ready[:1]:
        fit = nodes.new_fit(dataset, node)
        assert nodes.evaluate(fit, POINT, node)["state"] == "saved"
        for other in ready:
            answer = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=other), 5)
            if isinstance(answer, Refused) and answer.code == "not_found":
                denials.append(other)
verdict(bool(denials) or not ready, f"nodes {ready} are ready, and {denials} deny a result that the first has saved; none should deny it")
