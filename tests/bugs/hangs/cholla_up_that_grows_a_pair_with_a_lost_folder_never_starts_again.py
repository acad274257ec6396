"""`cholla up --nodes 2` has lost one folder, and its user asks for three nodes, to be safer. The cluster must come back
and grow (N28, operations.md).

The command first removes the receipt, which alone vouches for the surviving folder. So no cluster forms, and `--nodes
2`, which would have worked, is refused from then on. In the control, `--nodes 2` is run once before `--nodes 3`.
"""

import shutil
import tempfile
from pathlib import Path

from cluster import Cluster
from samples import POINT, sites
from verdict import verdict


def states(*counts, lost=1):
    def state(count):
        try:
            with Cluster(count, folder, flags=["--memory=512MiB"]) as cluster:
                return cluster.result(fit, 0)["state"]
        except (TimeoutError, RuntimeError) as error:
            return str(error).splitlines()[-1]

    with tempfile.TemporaryDirectory() as folder:
        with Cluster(2, folder, flags=["--memory=512MiB"]) as cluster:
            fit = cluster.new_fit(cluster.upload(sites(30)))
            cluster.evaluate(fit, POINT)
        shutil.rmtree(Path(folder, f"node-{lost}"))
        found = [state(count) for count in counts]
        assert not Path(folder, "receipt").exists(), "three voters have no receipt"
        return found


assert states(2, 3) == ["saved"] * 2, "the control"
seen = states(3, 3) + states(3, 3, lost=0)
verdict(seen != ["saved"] * 4, f"--nodes 3, twice after each loss: {seen}; right is a cluster with its saved result")
