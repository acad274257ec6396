"""Every part of a download is verified as it is read."""

import pytest
from cluster import Cluster, copies, metric, refusal, wait_until
from samples import POINT, sites

CSV = sites(12000)
PART = 128 << 10


@pytest.fixture
def stored(tmp_path):
    """A cluster of four, a function that downloads its dataset, and the copies of the first three nodes."""
    with Cluster(3, tmp_path) as cluster:
        path = f"/v1/datasets/{cluster.upload(CSV)}/content"
        wait_until(lambda: metric(cluster, "cluster_sound_copies") == 3, "three copies")
        wait_until(lambda: not any(metric(cluster, "owed_copies", node) for node in range(3)), "their first check")
        cluster.grow()
        yield cluster, lambda node, query="": cluster.request("GET", f"{path}?{query}", node=node).encode(), sum(copies(cluster), [])


def damage(path, at):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(b"X")


def test_any_piece_comes_through_any_node(stored):
    _, download, _ = stored
    for node in range(4):
        for start, length in [(0, 0), (5, 7), (PART - 1, 2), (PART, PART), (77, 2**63), (len(CSV), 9), (2**63, 2**63)]:
            assert download(node, f"from={start}&bytes={length}") == CSV[start : start + length]


def test_a_part_that_is_damaged_after_its_first_reading_comes_from_another_node(stored):
    cluster, download, paths = stored
    assert [download(node) for node in range(4)] == [CSV] * 4
    for nth, path in enumerate(paths[:2]):
        damage(path, PART * (1 + nth) + 9)
    assert [download(node) for node in range(4)] == [CSV] * 4
    wait_until(lambda: all(path.read_bytes() == CSV for path in paths), "the repair")


def test_no_damaged_byte_is_sent_when_there_is_no_sound_copy(tmp_path):
    with Cluster(1, tmp_path) as cluster:
        dataset = cluster.upload(CSV)
        assert cluster.evaluate(cluster.new_fit(dataset), POINT)["state"] == "saved"
        damage(copies(cluster)[0][0], 2 * PART + 9)
        assert refusal(cluster.request, "GET", f"/v1/datasets/{dataset}/content").code == "unavailable"
