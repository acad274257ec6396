"""Copies that rot or vanish under a running node."""

import contextlib
import shutil
from pathlib import Path

import pytest
from cluster import Cluster, Refused, copies, metric, refusal, wait_until
from samples import sites

CSV = sites(2000)


@pytest.fixture
def stored(tmp_path):
    """A cluster of three, its one dataset, and each node's copy of it."""
    with Cluster(3, tmp_path) as cluster:
        dataset = cluster.upload(CSV)
        wait_until(lambda: all(copies(cluster)) and counted(cluster) == 3, "three copies")
        wait_until(lambda: not any(metric(cluster, "owed_copies", node) for node in range(3)), "their first check")
        yield cluster, dataset, [files[0] for files in copies(cluster)]


def counted(cluster):
    return cluster.request("GET", "/v1/datasets")["datasets"][0]["copies"]


def damage(path, at=100):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(b"X")


def is_sound(path):
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes() == CSV


@pytest.mark.parametrize("is_read", [True, False], ids=["on reading", "unread"])
def test_damaged_and_missing_copies_are_replaced_before_the_last_disk_is_lost(stored, is_read):
    cluster, dataset, paths = stored
    content = lambda node: cluster.request("GET", f"/v1/datasets/{dataset}/content", node=node).encode()
    damage(paths[0])
    paths[1].unlink()
    if is_read:
        assert [content(node) for node in range(3)] == [CSV] * 3
    wait_until(lambda: all(map(is_sound, paths)) and counted(cluster) == 3, "three sound copies")
    assert [metric(cluster, "damaged_copies_total", node) > 0 for node in range(3)] == [True, True, False]

    cluster.kill(2)
    shutil.rmtree(Path(cluster.nodes[2]["data"]))
    cluster.restart(2)
    assert content(2) == CSV


def test_only_sound_copies_count_and_damaged_ones_are_kept_while_there_is_no_other(stored):
    cluster, dataset, paths = stored
    for node, path in enumerate(paths):
        damage(path, 100 + node)
    damaged = [path.read_bytes() for path in paths]
    assert refusal(cluster.request, "GET", f"/v1/datasets/{dataset}/content").code == "unavailable"
    wait_until(lambda: counted(cluster) == 0, "no copy to count")
    gauges = [metric(cluster, f"cluster_{name}") for name in ("sound_copies", "unsound_copies", "unreadable_files")]
    assert gauges == [0, 3, 1]
    assert [path.read_bytes() for path in paths] == damaged

    paths[1].write_bytes(CSV)  # as an operator would, from a backup
    wait_until(lambda: all(map(is_sound, paths)) and counted(cluster) == 3, "three sound copies")


def test_uploading_again_repairs_unnoticed_damage_although_the_quota_is_full(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        token = cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        cluster.request("POST", "/v1/quotas", {"name": "ann", "storage": len(CSV) + 10})

        def upload():
            try:
                return cluster.request("POST", "/v1/datasets", CSV, token=token)
            except Refused as refused:
                assert refused.retryable

        dataset = wait_until(upload, "the first upload")
        wait_until(lambda: all(copies(cluster)) and counted(cluster) == 3, "three copies")
        wait_until(lambda: not any(metric(cluster, "owed_copies", node) for node in range(3)), "their first check")
        paths = [files[0] for files in copies(cluster)]
        for path in paths:
            damage(path)
        assert wait_until(upload, "the second upload") == dataset
        assert sum(map(is_sound, paths)) >= 2
        assert refusal(cluster.request, "POST", "/v1/datasets", sites(1500), token=token).code == "over_quota"


def test_a_file_that_the_ledger_does_not_name_is_erased_though_nothing_was_ever_deleted(stored):
    cluster, _, paths = stored
    strays = [path.with_name("a" * 64) for path in paths]
    # A copy that was erased and fetched again would have a later time.
    written = [path.stat().st_mtime_ns for path in paths]
    for node, stray in enumerate(strays):
        cluster.kill(node)
        stray.write_bytes(b"x,y,value")
        cluster.restart(node)
    wait_until(lambda: not any(stray.exists() for stray in strays), "the strays to be erased")
    assert all(map(is_sound, paths)) and [path.stat().st_mtime_ns for path in paths] == written
