"""A command that fails leaves the folder of `cholla up` as it was."""

import fcntl
import os

from cluster import Cluster, cholla


def test_a_folder_that_another_command_has_is_left_alone(tmp_path):
    folder = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    done = cholla("up", "--nodes", 1, "--dir", tmp_path, timeout=60)
    os.close(folder)
    assert done.returncode == 1 and "up already" in done.stderr and not list(tmp_path.iterdir())


def test_nodes_that_never_started_are_not_remembered(tmp_path):
    for _ in ("a new folder", "one with a cluster"):
        assert cholla("up", "--nodes", 4, "--dir", tmp_path, "--", "--no-such-flag").returncode == 1
        assert cholla("restore", tmp_path / "no backup", "--dir", tmp_path, "--nodes", 5).returncode == 1
        with Cluster(1, tmp_path) as cluster:
            assert len(cluster.request("GET", "/v1/status")["nodes"]) == 1
