"""A lost node stays in the status and the metrics until it is back, or an operator forgets it."""

import shutil
import signal
import sys
import time
from pathlib import Path

from builds import another_build
from cluster import BINARY, Cluster, cholla, members, metric, refusal, wait_until

sys.path.append(str(Path(__file__).parent / "bugs/lib"))

from _storage_nodes import Nodes

QUICK = ["--", "--failure-timeout=2"]


def lost(cluster, node):
    """The lost nodes by their URLs, once the cluster answers."""
    cluster.await_ready(node)
    return {it["url"]: it for it in cluster.request("GET", "/v1/status?usage=false", node=node)["lost"]}


def is_quorum_at_risk(cluster, node):
    """The manual's alert."""
    return metric(cluster, "cluster_living_voters", node) < metric(cluster, "cluster_voters", node)


def command(cluster, node, *arguments, token=None):
    return cholla(*arguments, "--server", cluster.urls[node], env={"CHOLLA_TOKEN": token or cluster.token})


def test_a_dead_leader_of_three_stays_in_view_until_it_is_back(tmp_path):
    with Cluster(3, tmp_path, flags=QUICK) as cluster:
        (leader,) = (it for it in members(cluster).values() if it["role"] == "leader")
        dead = cluster.urls.index(leader["url"])
        living = [node for node in range(3) if node != dead]
        assert not is_quorum_at_risk(cluster, dead)
        began = time.time()
        cluster.kill(dead)

        def assert_in_view():
            for node in living:
                (shown,) = lost(cluster, node).values()
                assert began - 60 < shown.pop("since") < time.time() + 60
                assert shown == {name: leader[name] for name in ("id", "address", "url", "zone")}
                assert is_quorum_at_risk(cluster, node) and metric(cluster, "cluster_missing_nodes", node) == 1
                table = command(cluster, node, "status").stdout.split("LOST NODE")[1]
                assert table.splitlines()[1].split()[:2] == [leader["id"], leader["url"]]

        wait_until(lambda: lost(cluster, living[0]), "the eviction")
        wait_until(lambda: cluster.request("GET", "/v1/ready", node=living[0])["voters"] == 2, "the loss of its seat")
        assert_in_view()
        for step in cluster.kill, cluster.start:
            for node in living:
                step(node)
        assert_in_view()

        shutil.rmtree(cluster.nodes[dead]["data"])
        cluster.restart(dead)
        assert not lost(cluster, dead) and "LOST" not in command(cluster, dead, "status").stdout
        wait_until(lambda: metric(cluster, "cluster_living_voters") == 3, "three voters")
        assert not is_quorum_at_risk(cluster, dead) and metric(cluster, "cluster_missing_nodes") == 0


def test_a_replaced_machine_is_listed_until_it_is_forgotten_and_one_that_left_is_not(tmp_path):
    with Cluster(4, tmp_path, flags=QUICK) as cluster:
        ids = [members(cluster)[url]["id"] for url in cluster.urls]
        assert command(cluster, 0, "leave", ids[3]).returncode == 0
        wait_until(lambda: len(members(cluster)) == 3, "the node to leave")
        assert not lost(cluster, 0)

        for node in 2, 1:
            cluster.kill(node)
            wait_until(lambda node=node: cluster.urls[node] in lost(cluster, 0), "the eviction")
            cluster.grow()
            wait_until(lambda: not is_quorum_at_risk(cluster, 0), "the newcomer's vote")
        assert list(lost(cluster, 0)) == [cluster.urls[2], cluster.urls[1]]

        analyst = cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        assert "only an operator" in command(cluster, 0, "forget", "--all", token=analyst).stderr
        assert "cholla forget" in command(cluster, 0, "leave", ids[2]).stderr
        for other in ids[0], ids[3], "nonsense":
            assert refusal(cluster.request, "DELETE", f"/v1/nodes/{other}").code == "not_found"
        for node in 0, 4:
            assert cluster.request("DELETE", f"/v1/nodes/{ids[2]}", node=node, key="once") == {"id": ids[2]}
        assert list(lost(cluster, 0)) == [cluster.urls[1]]
        assert command(cluster, 0, "forget", "--all").stdout == "Forgot 1 lost node\n"
        assert metric(cluster, "cluster_missing_nodes") == 0

        cluster.restart(1)
        assert len(members(cluster)) == 4


def test_a_third_node_is_missed_after_sigterm_but_not_after_the_command_to_leave():
    with Nodes(4, seeds=3, flags=QUICK[1:]) as nodes:
        nodes.found()
        nodes.restart(3)
        for node in 3, 2:
            nodes.kill(node, sent=signal.SIGTERM)
            assert nodes.processes[node].returncode == 0
        assert list(lost(nodes, 0)) == [nodes.urls[2]] and is_quorum_at_risk(nodes, 0)

        nodes.restart(2)
        assert not lost(nodes, 0)
        assert nodes.command("leave", nodes.ids()[2]).returncode == 0
        assert nodes.processes[2].wait(60) == 0
        assert not lost(nodes, 0) and not is_quorum_at_risk(nodes, 0)


def test_a_node_that_dies_amid_an_upgrade_is_listed_at_its_end(monkeypatch):
    with Nodes(1, seeds=1) as first, Nodes(3, seeds=3, flags=QUICK[1:]) as nodes:
        first.found()
        nodes.give(nodes.init(0, 1, 2))
        with monkeypatch.context() as patch:
            patch.setattr("_storage_nodes.BINARY", another_build(BINARY, first.log(0), first.directory))
            nodes.start(2)
        nodes.restart(0, 1)
        nodes.await_ready(2)
        assert refusal(nodes.request, "DELETE", "/v1/nodes/0").code == "not_found"

        nodes.kill(2)
        (shown,) = wait_until(lambda: nodes.status()["lost"], "the end of the upgrade")
        assert shown["address"] == nodes.addresses[2] and is_quorum_at_risk(nodes, 0)
        assert f"{shown['id']}  {shown['address']}" in nodes.command("status").stdout
        nodes.restart(2)
        assert not lost(nodes, 0)
