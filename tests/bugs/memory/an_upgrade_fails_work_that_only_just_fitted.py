"""04f2766 accepts 9,000 sites on four nodes of 256 MiB. After an upgrade they fail: they need 546 MiB, of 544 (P54).

A right program finishes the evaluation within each node's memory, and still refuses a new one of that size.
The folders were written by that release. Given its program as an argument, this writes them again.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import old_folders
from cluster import BINARY, wait_until
from samples import POINT, sites
from verdict import verdict

ARCHIVE = Path(old_folders.__file__).parent / "unfinished/04f27667-at-the-limit.tar.xz"
EXACTLY = {"precision": "double", "method": "cholesky"}
# By SciPy.
LOGLIK = -3452.5023932985478


def small_nodes(folder, program):
    cluster = old_folders.FixedCluster(4, folder)
    for node in cluster.nodes:
        node["command"] = [program, *(str(word).replace("2GiB", "256MiB") for word in node["command"][1:])]
    return cluster


for earlier in sys.argv[1:]:
    with tempfile.TemporaryDirectory() as folder, tarfile.open(ARCHIVE, "w:xz") as archive:
        with small_nodes(folder, earlier) as cluster:
            cluster.start_all()
            cluster.submit(cluster.new_fit(cluster.upload(sites(9000))), POINT, **EXACTLY)
            wait_until(lambda: cluster.request("GET", "/v1/fits/1/evaluations/0")["state"] == "running", "its start")
        archive.add(folder, ".")

with tempfile.TemporaryDirectory() as folder, tarfile.open(ARCHIVE) as archive:
    archive.extractall(folder, filter="data")
    with small_nodes(folder, BINARY) as cluster:
        cluster.start_all()
        ended = cluster.result(1, 0)
        if ended["state"] != "saved":
            verdict(True, ended["error"]["message"])
        assert cluster.evaluate(1, POINT, **EXACTLY)["error"]["code"] == "too_large"

peak = ended["report"]["peak_rss_bytes"] >> 20
verdict(abs(ended["loglik"] / LOGLIK - 1) > 1e-8 or peak >= 256, f"it gave {ended['loglik']} in {peak} MiB a node")
