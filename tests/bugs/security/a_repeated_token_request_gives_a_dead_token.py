"""After a restore, a token request that is repeated under its key is answered 200 with a token that does not work.

The secret is derived from the cluster's secret, which a restore may change (`--dir` always does), while the ledger answers
with the first token's record. A right program gives the first token, or a `conflict`.
"""

import tempfile
from pathlib import Path

from cluster import Cluster, Refused, cholla
from verdict import verdict

issue = lambda cluster: cluster.request("POST", "/v1/tokens", {"name": "ann"}, key="token-for-ann")
with tempfile.TemporaryDirectory() as folder:
    folder = Path(folder)
    with Cluster(1, folder / "old", flags=["--memory", "256MiB"]) as old:
        first = issue(old)
        assert cholla("backup", folder / "backup", "--server", old.urls[0], env={"CHOLLA_TOKEN": old.token}).returncode == 0
    assert cholla("restore", folder / "backup", "--dir", folder / "new").returncode == 0
    with Cluster(1, folder / "new", flags=["--memory", "256MiB"]) as new:
        try:
            again = issue(new)
        except Refused as refused:
            verdict(refused.code != "conflict", f"the repeat is refused: {refused}")
        try:
            used = new.request("GET", "/v1/fits", token=again["token"])
        except Refused as refused:
            used = refused

verdict(isinstance(used, Refused), f"the repeat gave id {again['id']} (first {first['id']}), same secret: {again == first}; using it: {used}")
