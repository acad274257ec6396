"""Of five folders only `node-0` remains, and is recovered with all five nodes as voters. `cholla up --nodes 5` took it
for a cluster of one that could not grow, refused it, and erased its key.

A right program comes back with the saved result, under the same key and token.
"""

import shutil
import tempfile
from pathlib import Path

from cluster import Cluster, history, printed
from samples import POINT, sites
from verdict import verdict

with tempfile.TemporaryDirectory() as folder:
    with Cluster(5, folder) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(50)))
        saved = [cluster.evaluate(fit, POINT)]
    # A voter that has restarted and is ready has caught up.
    with Cluster(5, folder) as cluster:
        before = [Path(folder, "secret").read_text(), cluster.token, saved]
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data"])
    voters = ",".join(node["command"][node["command"].index("--listen") + 1] for node in cluster.nodes)
    printed("recover", "--data", cluster.nodes[0]["data"], "--voters", voters, "--accept-loss")
    try:
        with Cluster(5, folder) as cluster:
            after = [Path(folder, "secret").read_text(), cluster.token, history(cluster, fit)]
    except RuntimeError as error:
        verdict(True, str(error).splitlines()[-1])

verdict(after != before, f"it came back, with {'the same' if after == before else 'another'} key, token and result")
