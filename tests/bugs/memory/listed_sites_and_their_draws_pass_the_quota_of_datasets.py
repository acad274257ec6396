"""Many listed sites are stored as a dataset, and their draws as another. Together they pass the quota.

A right program refuses the two where there is room for one, and takes them where there is room for both (P67).
"""

import random
import tempfile

from cluster import Cluster, Refused
from samples import POINT
from verdict import verdict

draw = random.Random(1).random
DATA = "x,y,a,b,value\n" + "".join(",".join(str(draw()) for _ in range(5)) + "\n" for _ in range(200))
ASKED = {"parameters": POINT, "mean": {"covariates": ["a", "b"]}}


def is_taken(quota, **more):
    """By a new analyst, whose data counts as one."""
    name = f"q{quota}{len(more)}"
    token = cluster.request("POST", "/v1/tokens", {"name": name})["token"]
    cluster.request("POST", "/v1/quotas", {"name": name, "datasets": quota})
    dataset = cluster.request("POST", "/v1/datasets", DATA.encode(), token=token)["id"]
    fit = cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token)["id"]
    sites = {column: [draw() for _ in range(3200)] for column in "xyab"}
    try:
        cluster.request("POST", f"/v1/fits/{fit}/evaluations", ASKED | {"predict": sites} | more, token=token)
    except Refused as refused:
        assert refused.code == "over_quota", refused
        assert cluster.request("GET", "/v1/quotas", token=token)["accounts"][0]["used"]["datasets"] == 1
        return False
    return True


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "2GiB"]) as cluster:
    plain = [quota for quota in (1, 2, 3) if is_taken(quota)]
    drawn = [quota for quota in (1, 2, 3) if is_taken(quota, draws=3)]
verdict((plain, drawn) != ([2, 3], [3]), f"two datasets fit the quotas {plain}, and three fit {drawn}")
