"""After one folder of `cholla up --nodes 2` was lost, the same command waited for `cholla recover`.

A right program comes back with every result, whichever folder is lost and however the nodes ended. But if the other
folder is an old copy, it waits and names that command.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from cluster import Cluster, history, is_listening, wait_until
from samples import point, sites
from verdict import verdict


def save(cluster):
    saved.append(cluster.evaluate(fit, point(len(saved))))
    assert saved[-1]["state"] == "saved"
    wait_until(lambda: cluster.request("GET", "/v1/datasets")["datasets"][0]["copies"] == 2, "the second copy")


def kill(cluster, *nodes):
    for node in nodes:
        cluster.kill(node)
    wait_until(lambda: not any(is_listening(cluster, node) for node in nodes), "their deaths")


with tempfile.TemporaryDirectory() as folder:
    home, saved = Path(folder, "home"), []
    with Cluster(2, home) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(50)))
        save(cluster)
    try:
        for lost in 1, 0:
            shutil.rmtree(home / f"node-{lost}")
            with Cluster(2, home) as cluster:
                assert history(cluster, fit, lost) == saved
                save(cluster)
                kill(cluster, 0, 1)
        old = shutil.copytree(home / "node-0", Path(folder, "old"))
        with Cluster(2, home) as cluster:
            kill(cluster, 1)
            shutil.rmtree(home / "node-1")
            cluster.restart(1)
            assert history(cluster, fit, 1) == saved
            save(cluster)
            kill(cluster, 0, 1)
    except TimeoutError as error:
        verdict(True, f"two nodes that lost a folder did not come back: {error}")

    for node in 0, 1:
        shutil.rmtree(home / f"node-{node}")
    old.rename(home / "node-0")
    with subprocess.Popen(cluster.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
        said = next((line for line in up.stdout if "not ready" in line or "nodes up" in line), "nothing")
        up.terminate()

verdict("cholla recover --data" not in said, f"they came back; with an old copy beside the lost folder: {said}")
