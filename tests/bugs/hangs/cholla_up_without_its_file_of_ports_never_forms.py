"""The folder of `cholla up` has lost its ports.json. It breaks "the same folder brings the same cluster back".

The command draws new ports, so all voters have moved, and they wait for each other at the old ones.
"""

import tempfile
from pathlib import Path

from cluster import Cluster, cholla, history
from samples import POINT, sites
from verdict import verdict

FLAGS = ["--memory=512MiB"]


def trouble(nodes, folder):
    with Cluster(nodes, folder, flags=FLAGS) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(30)))
        saved = [cluster.evaluate(fit, POINT)]
    (folder / "ports.json").unlink()
    try:
        with Cluster(nodes, folder, flags=FLAGS) as cluster:
            if history(cluster, fit) != saved:
                return f"{nodes} nodes give other results"
    except TimeoutError:
        return f"{nodes} nodes do not form"
    if nodes > 1:
        (folder / "ports.json").unlink()
        assert f"holds {nodes} nodes" in cholla("up", "--nodes", nodes - 1, "--dir", folder, *FLAGS).stderr
    return None


with tempfile.TemporaryDirectory() as temporary:
    # Ten nodes take two blocks of ports.
    seen = next(filter(None, (trouble(nodes, Path(temporary, str(nodes))) for nodes in (1, 3, 10))), None)
verdict(bool(seen), f"{seen or 'each cluster comes back'}; right is that each comes back")
