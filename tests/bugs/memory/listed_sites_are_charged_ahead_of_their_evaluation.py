"""An evaluation that lists its new sites is refused as `over_quota` because of its own charge of 8 MiB ahead, with no fault.
A smaller quota accepts it.

A right program accepts whatever fits the quota (P67).
"""

import random
import tempfile

from cluster import Cluster, Refused
from samples import POINT
from verdict import verdict

draw = random.Random(1).random
DATA = "x,y,a,b,value\n" + "".join(",".join(str(draw()) for _ in range(5)) + "\n" for _ in range(200))
ASKED = {"parameters": POINT, "mean": {"covariates": ["a", "b"]}, "draws": 30, "predict": {name: [draw() for _ in range(3200)] for name in "xyab"}}
seen = {}
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "2GiB"]) as cluster:
    for megabytes in 4, 8, 9, 10, 11, 12:
        token = cluster.request("POST", "/v1/tokens", {"name": f"q{megabytes}"})["token"]
        cluster.request("POST", "/v1/quotas", {"name": f"q{megabytes}", "storage": megabytes * 10**6})
        dataset = cluster.request("POST", "/v1/datasets", DATA.encode(), token=token)["id"]
        fit = cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token)["id"]
        try:
            seen[megabytes] = cluster.request("POST", f"/v1/fits/{fit}/evaluations", ASKED, token=token)["state"]
        except Refused as refused:
            seen[megabytes] = str(refused)
verdict(any("over_quota" in it for it in seen.values()), f"by the quota in MB: {seen}")
