"""What a waiting analyst is shown."""

import re

import numpy as np
from cluster import Cluster, wait_until

SITES = 200_000


def test_a_fit_on_a_dear_path_says_so_and_no_share_is_empty_or_full(tmp_path):
    """A product by every entry of so many sites takes minutes, so it cannot end before it is seen."""
    rows = np.random.default_rng(1).random((SITES, 3))
    csv = "x,y,value\n" + "".join(f"{x},{y},{value}\n" for x, y, value in rows)
    optimize = {"product": "every_entry", "fixed": {"range": 0.01, "smoothness": 0.5, "nugget": 0.08, "variance": 0.01}}
    with Cluster(1, tmp_path) as cluster:
        path = "/v1/fits/" + cluster.request("POST", "/v1/fits", {"dataset": cluster.upload(csv.encode()), "optimize": optimize})["id"]
        wait_until(lambda: cluster.request("GET", path)["evaluations"], "a starting point")

        def has_moved():
            share = cluster.request("GET", f"{path}/evaluations/0").get("progress")
            assert share is None or 0 < share < 1
            return share and share > 0.01

        wait_until(has_moved, "progress")
        notice = wait_until(lambda: cluster.request("GET", path).get("notice"), "a notice")
        assert re.fullmatch(r"the check multiplies by every entry of the matrix, as was asked; expect .*\d+ \w+ more", notice)
        cluster.request("POST", f"{path}/cancel")
