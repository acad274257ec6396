"""After one folder of `cholla up --nodes 2` is lost, the same command should bring the cluster back."""

import shutil
import tempfile
from pathlib import Path

from cluster import Cluster
from verdict import verdict

POINT = {"variance": 1, "range": 1, "smoothness": 0.5, "nugget": 0.1}


def comes_back(nodes):
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(nodes, folder) as cluster:
            fit = cluster.new_fit(cluster.upload("x,y,value\n1,1,0.3\n1,2,0.5\n2,1,0.4\n"))
            saved = cluster.evaluate(fit, POINT)["loglik"]
        shutil.rmtree(cluster.nodes[-1]["data"])
        try:
            with Cluster(nodes, folder) as cluster:
                return cluster.result(fit, 0)["loglik"] == saved
        except (TimeoutError, RuntimeError):
            print(Path(folder, "up.log").read_text())
            return False


assert comes_back(3)
is_back = comes_back(2)
verdict(not is_back, f"two nodes that lost a folder {'came' if is_back else 'did not come'} back within 60 s")
