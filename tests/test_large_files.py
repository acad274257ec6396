"""Datasets with many rows, and files that are too long to keep in memory."""

import gzip
from pathlib import Path

from cluster import Cluster, copies, wait_until
from samples import POINT, sites


def peak_memory(cluster):
    lines = (line for node in cluster.nodes for line in Path(f"/proc/{node['pid']}/status").read_text().splitlines())
    return max(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


def test_twenty_million_rows_are_accepted_without_being_held(tmp_path):
    header, rows = sites(1).splitlines(keepends=True)[0], b"1,2,3\n" * 1_000_000
    with Cluster(1, tmp_path) as cluster:
        answer = cluster.request("POST", "/v1/datasets", gzip.compress(header) + gzip.compress(rows) * 20)
        assert answer["n"] == 20_000_000 and peak_memory(cluster) < 8 * answer["n"]


def test_a_long_file_reaches_a_whole_gang_as_numbers_and_gives_the_same_answer(tmp_path, monkeypatch):
    monkeypatch.setenv("CHOLLA_LOG", "info,openraft=off,node::datasets::files=debug")
    header, *rows = sites(1500).splitlines()
    notes = b",".join([b"n" * 4000] * 50)
    padded = b"\n".join([header + b",note" * 50, *(row + b"," + notes for row in rows)])
    request = {"nodes": 7, "tile": 64, "mean": {"covariates": ["x"]}}
    with Cluster(7, tmp_path) as cluster:
        long = cluster.evaluate(cluster.new_fit(cluster.upload(padded)), POINT, **request)
        wait_until(lambda: sum(map(len, copies(cluster))) >= 3, "three copies")
        fetches = "".join(log.read_text() for log in tmp_path.glob("node-*.log")).count(f"size={len(padded)}")
        assert 0 < fetches <= sum(map(len, copies(cluster))) < 7
        assert peak_memory(cluster) < len(padded)
        short = cluster.evaluate(cluster.new_fit(cluster.upload(sites(1500))), POINT, **request)
    assert (long["report"]["nodes"], long["loglik"]) == (7, short["loglik"])
