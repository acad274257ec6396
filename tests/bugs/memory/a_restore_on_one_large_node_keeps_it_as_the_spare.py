"""A backup of three small nodes, restored on one large machine, refuses as `too_large` what that machine holds easily.

The former cluster's members count as absent nodes of the new one. So it takes itself for a cluster of three, and keeps its
only node, the largest, as the spare. That is for ten minutes, and for good for every fit of the backup or opened by then.

A right program accepts whatever the nodes that are there would accept by themselves.
"""

import tempfile
from pathlib import Path

from cluster import Cluster, cholla
from samples import POINT, sites
from verdict import verdict

with tempfile.TemporaryDirectory() as folder:
    folder = Path(folder)
    with Cluster(3, folder / "old", flags=["--memory", "256MiB"]) as old:
        old.evaluate(old.new_fit(old.upload(sites(100))), POINT)
        assert cholla("backup", folder / "backup", "--server", old.urls[0], env={"CHOLLA_TOKEN": old.token}).returncode == 0
    assert cholla("restore", folder / "backup", "--dir", folder / "new", "--nodes", 1).returncode == 0
    with Cluster(1, folder / "new", threads=2, flags=["--memory", "4GiB"]) as new:
        ended = new.evaluate(new.new_fit(new.upload(sites(8000))), POINT, precision="double")

verdict(ended["state"] != "saved", f"8,000 sites on one node of 4 GiB: {ended.get('error', ended['state'])}; they should be saved")
