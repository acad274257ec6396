"""What a waiting analyst is shown."""

import itertools
import os
import re
import subprocess

import numpy as np
from cluster import BINARY, Cluster, wait_until
from samples import sites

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


def test_a_fit_says_what_its_evaluation_waits_for(tmp_path):
    optimize = {"precision": "double", "fixed": {"smoothness": 0.5, "range": 0.3}}
    with Cluster(3, tmp_path, flags=["--memory=1GiB", "--", "--failure-timeout=120"]) as cluster:
        path = "/v1/fits/" + cluster.new_fit(cluster.upload(sites(8000)), optimize=optimize)
        wait_until(lambda: cluster.request("GET", path)["evaluations"], "a starting point")
        gang = wait_until(lambda: cluster.request("GET", f"{path}/evaluations/0").get("gang"), "a gang")
        leader = next(it["url"] for it in cluster.request("GET", "/v1/status")["nodes"] if it["role"] == "leader")
        cluster.pause(victim := cluster.urls.index(next(url for url in gang if url != leader)))

        def agree():
            evaluation, fit = (cluster.request("GET", it, node=cluster.urls.index(leader)) for it in (f"{path}/evaluations/0", path))
            return "waiting_for" in evaluation and fit.get("waiting_for") == evaluation["waiting_for"]

        try:
            wait_until(agree, "the fit to give its evaluation's reason")
        finally:
            cluster.resume(victim)
        cluster.request("POST", f"{path}/cancel")


def test_the_command_line_says_that_a_fit_waits_for_its_quota(tmp_path):
    (tmp_path / "data.csv").write_bytes(sites(60))
    with Cluster(1, tmp_path / "cluster") as cluster:
        cluster.request("POST", "/v1/quotas", {"name": "ann", "optimizers": 0})
        ann = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]}
        with subprocess.Popen([BINARY, "fit", tmp_path / "data.csv"], env=os.environ | ann, stderr=subprocess.PIPE, text=True) as shell:
            # A line may come before the first answer.
            said = itertools.islice((line for line in shell.stderr if re.match(r"\[\d+ s\]", line)), 3)
            is_told = any("`optimizers` quota" in line for line in said)
            shell.kill()
    assert is_told
