"""A token that was revoked after a backup was taken is valid again once that backup is restored.

It breaks "a revoked token stops working". A right restore revokes every token, since a backup cannot know which were revoked later.
"""

import tempfile
from pathlib import Path

from cluster import Cluster, Refused, printed
from verdict import verdict

with tempfile.TemporaryDirectory() as folder:
    backup, restored = Path(folder, "backup"), Path(folder, "restored")
    with Cluster(1, Path(folder, "cluster")) as cluster:
        ann = cluster.request("POST", "/v1/tokens", {"name": "ann"})
        printed("backup", backup, env={"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token})
        cluster.request("DELETE", f"/v1/tokens/{ann['id']}")
    printed("restore", backup, "--dir", restored, "--nodes", 1)
    with Cluster(1, restored) as cluster:
        try:
            cluster.request("GET", "/v1/datasets", token=ann["token"])
            status = 200
        except Refused as refused:
            status = refused.status

verdict(status != 401, f"after the restore, the revoked token gets status {status}")
