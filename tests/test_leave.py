"""A node that was told to leave ends with status 0 only if its folder can be destroyed."""

import shutil
import signal
from pathlib import Path

import pytest
from cluster import Cluster, copies, members, metric, refusal, wait_until
from samples import sites

CSV = sites(2000)


def adopted(cluster, node):
    """Restarts a node as a child of the test, which can then see its status."""
    cluster.kill(node)
    cluster.restart(node)
    return cluster.restarted[-1]


def leave(cluster, node):
    member = wait_until(lambda: members(cluster, node).get(cluster.urls[node]), "its id")
    return cluster.request("POST", f"/v1/nodes/{member['id']}/leave", node=node)


def upload(cluster):
    """Returns the copies, once each has had its first check."""
    cluster.upload(CSV)
    wait_until(lambda: metric(cluster, "cluster_sound_copies") == 3, "three copies")
    wait_until(lambda: not any(metric(cluster, "owed_copies", node) for node in range(3)), "checks")
    return [files[0] for files in copies(cluster)]


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_node_that_cannot_be_spared_is_not_told_to_leave(tmp_path, nodes):
    with Cluster(nodes, tmp_path) as cluster:
        assert "add a node" in refusal(leave, cluster, 0).message
        assert not any(member["leaving"] for member in members(cluster).values())


def test_sigterm_fails_if_there_is_nobody_to_hand_over_to(tmp_path):
    with Cluster(1, tmp_path) as cluster:
        process = adopted(cluster, 0)
        process.terminate()
        assert process.wait(60) == 1
        assert "keep its folder" in (tmp_path / "restarted-0.log").read_text()


def test_an_interrupted_hand_over_fails(tmp_path):
    with Cluster(2, tmp_path) as cluster:
        wait_until(lambda: len(cluster.request("GET", "/v1/status")["voters"]) == 2, "two voters")
        process = adopted(cluster, 0)
        process.terminate()
        wait_until(lambda: process.poll() is not None or "leaving:" in (tmp_path / "restarted-0.log").read_text(), "it")
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 1


def test_the_copies_that_stay_are_checked_before_a_node_goes(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        process = adopted(cluster, 2)
        paths = upload(cluster)
        for path in paths[:2]:
            path.write_bytes(CSV[:100])
        leave(cluster, 2)
        assert process.wait(60) == 0
        assert [path.read_bytes() == CSV for path in paths] == [True] * 3


def test_a_spare_copy_is_handed_over_if_it_is_the_last(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        paths = upload(cluster)
        cluster.grow()
        folder = Path(cluster.nodes[3]["data"], "datasets")
        folder.mkdir(exist_ok=True)
        shutil.copy(paths[0], folder)
        for path in paths:
            path.write_bytes(CSV[:100])
        (dataset,) = cluster.request("GET", "/v1/datasets")["datasets"]
        refusal(cluster.request, "GET", f"/v1/datasets/{dataset['id']}/content")
        wait_until(lambda: metric(cluster, "cluster_sound_copies") == 0, "the damage to be known")
        leave(cluster, 3)
        assert cluster.restarted[-1].wait(60) == 0
        assert sum(path.read_bytes() == CSV for path in paths) >= 2
