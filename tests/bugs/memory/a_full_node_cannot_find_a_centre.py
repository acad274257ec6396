"""While an evaluation fills the only node, an anisotropic fit without a `centre` is refused as `unavailable`, and so is asking for it.

The centre was found from the parsed dataset, in the memory that evaluations have. A right program opens the fit, which then waits its
turn like any other, with the centre that an idle node gives it.
"""

import tempfile

import numpy as np
import pandas as pd
from _runtime_scenes import analyst, largest_that_starts, look
from cluster import Cluster, Refused
from samples import POINT
from verdict import verdict

# By every entry, an evaluation that fills a node takes about a minute.
LONG = {"parameters": POINT | {"smoothness": 0.7}, "product": "every_entry", "nodes": 1}
rows = np.random.default_rng(1).random((300_000, 3)) * [8, 6, 1] + [5, 47, 0]
csv = pd.DataFrame(rows, columns=["lon", "lat", "value"]).to_csv(index=False, float_format="%.5f").encode()


def centre(cluster, token, *request):
    try:
        return cluster.request(*request, token=token)["centre"]
    except Refused as refused:
        return str(refused)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "2560MiB"]) as cluster:
    ann, bob = analyst(cluster, "ann"), analyst(cluster, "bob")
    dataset = cluster.request("POST", "/v1/datasets", csv, token=ann)["id"]
    fit, _ = largest_that_starts(cluster, range(200_000, 60_000, -3_000), LONG, width=1, token=bob)
    search = {"dataset": dataset, "optimize": {"covariance": "anisotropic"}}
    found = [centre(cluster, ann, "GET", f"/v1/datasets/{dataset}/centre"), centre(cluster, ann, "POST", "/v1/fits", search)]
    assert look(cluster, fit, 0, token=bob)["state"] == "running", "the long evaluation was too short"

verdict(found != [[9, 50]] * 2, f"the centres are {found}")
