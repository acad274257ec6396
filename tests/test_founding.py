"""Real seeds that all come back with empty disks, while no other node can be reached."""

import contextlib
import shutil
import time
from pathlib import Path
from urllib.error import HTTPError

import pytest
from cluster import DIRECT, Cluster, Refused, history, printed, refusal, wait_until
from lone_node import lone_node
from samples import point, sites

QUICK = ["--", "--failure-timeout=2"]
SEEDS, OTHERS = range(3), (3, 4)


def wipe(cluster, nodes):
    for node in nodes:
        cluster.kill(node)
    for node in nodes:
        wait_until(lambda: not is_listening(cluster, node), "its death")
        shutil.rmtree(cluster.nodes[node]["data"])
        cluster.start(node)


def is_listening(cluster, node):
    try:
        cluster.request("GET", "/", node=node)
    except OSError:
        return False
    return True


def await_refusal(cluster, nodes, reason):
    def refuses(node):
        try:
            with contextlib.suppress(OSError):
                cluster.request("GET", "/v1/ready", node=node)
        except Refused as refused:
            return reason in refused.message

    for node in nodes:
        wait_until(lambda: refuses(node), f"node {node} to say '{reason}'")


def save_and_cut_off(cluster):
    """Saves results that the two other nodes hold too, and pauses those."""
    wait_until(lambda: cluster.request("GET", "/v1/ready")["voters"] == 5, "five voters")
    fit = cluster.new_fit(cluster.upload(sites(300)))
    saved = [cluster.evaluate(fit, point(step)) for step in range(3)]
    time.sleep(1)
    for node in OTHERS:
        cluster.pause(node)
    return fit, saved


def found_again(cluster):
    """An operator takes the wiped seeds for a new cluster."""
    wipe(cluster, SEEDS)
    await_refusal(cluster, SEEDS, "folder is empty")
    for seed in SEEDS:
        Path(cluster.nodes[seed]["data"], "found").touch()
    for seed in SEEDS:
        cluster.await_ready(seed)


def await_record(cluster, fit, saved):
    for node in range(5):
        cluster.await_ready(node)
        assert history(cluster, fit, node) == saved


def recover(cluster):
    """The two that are left may have been voted out while they were paused, so an operator has to vouch for them."""
    node = OTHERS[0]
    assert refusal(history, cluster, 1, node).code == "unavailable"
    cluster.kill(node)
    wait_until(lambda: not is_listening(cluster, node), "its death")
    command = cluster.nodes[node]["command"]
    address = command[command.index("--listen") + 1]
    printed("recover", "--data", cluster.nodes[node]["data"], "--address", address, "--accept-loss")
    cluster.start(node)


def test_wiped_seeds_found_nothing_and_catch_up(tmp_path):
    with Cluster(5, tmp_path, flags=QUICK) as cluster:
        fit, saved = save_and_cut_off(cluster)
        wipe(cluster, SEEDS)
        await_refusal(cluster, SEEDS, "folder is empty")
        # This looks for a leader for 10 s, in which a cluster could be founded several times over.
        refused = refusal(history, cluster, fit, 0)
        assert (refused.status, refused.code, refused.retryable) == (503, "unavailable", True)
        for node in OTHERS:
            cluster.resume(node)
        recover(cluster)
        await_record(cluster, fit, saved)


def test_an_operator_can_found_a_new_cluster_once(tmp_path):
    with Cluster(1, tmp_path, flags=QUICK) as cluster:
        permit = Path(cluster.nodes[0]["data"], "found")
        wipe(cluster, [0])
        await_refusal(cluster, [0], "folder is empty")
        permit.touch()
        cluster.await_ready(0)
        assert not permit.exists()


def test_a_second_cluster_halts_when_the_first_calls(tmp_path):
    with Cluster(5, tmp_path, flags=QUICK) as cluster:
        fit, saved = save_and_cut_off(cluster)
        found_again(cluster)
        for node in OTHERS:
            cluster.resume(node)
        await_refusal(cluster, SEEDS, "has halted")

        for node in OTHERS:
            cluster.pause(node)
        for seed in SEEDS:
            cluster.kill(seed)
            cluster.start(seed)
        await_refusal(cluster, SEEDS, "has halted")

        for node in OTHERS:
            cluster.resume(node)
        wipe(cluster, SEEDS)
        recover(cluster)
        await_record(cluster, fit, saved)


def test_a_node_that_once_ran_alone_does_not_halt_the_cluster_it_is_pointed_at(tmp_path):
    with Cluster(3, tmp_path / "cluster", flags=QUICK) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(300)))
        saved = [cluster.evaluate(fit, point(0))]
        command, log = cluster.nodes[0]["command"], tmp_path / "node.log"
        secret, seeds = ([flag, command[command.index(flag) + 1]] for flag in ("--secret-file", "--seeds"))
        with lone_node(tmp_path, *secret):
            wait_until(lambda: "founded a new cluster" in log.read_text(), "a cluster of its own")
        with lone_node(tmp_path, *secret, *seeds):
            wait_until(lambda: "another cluster" in log.read_text(), "a seed's answer")
            for node in SEEDS:
                assert history(cluster, fit, node) == saved


def test_a_node_without_seeds_admits_no_other(tmp_path):
    """On an empty disk it would found a cluster again."""
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    second.mkdir()
    with lone_node(first) as node, lone_node(second, "--seeds", node["address"]) as joiner:
        wait_until(lambda: "admits no other" in (second / "node.log").read_text(), "the reason")
        with pytest.raises(HTTPError) as refused:
            DIRECT.open(joiner["url"] + "/v1/ready")
        with refused.value as answer:
            assert b"admits no other" in answer.read()


def test_founding_waits_for_every_seed(tmp_path):
    with Cluster(3, tmp_path, flags=QUICK) as cluster:
        permits = [Path(node["data"], "found") for node in cluster.nodes]
        wipe(cluster, SEEDS)
        await_refusal(cluster, SEEDS, "folder is empty")
        cluster.kill(2)
        wait_until(lambda: not is_listening(cluster, 2), "its death")
        for permit in permits:
            permit.touch()
        assert refusal(cluster.request, "GET", "/v1/fits").code == "unavailable"
        # A cluster that was founded too soon would refuse as well, at the gate. But its files would be gone.
        assert all(permit.exists() for permit in permits)
        cluster.start(2)
        for seed in SEEDS:
            cluster.await_ready(seed)
        wait_until(lambda: not any(permit.exists() for permit in permits), "the files to go")


def test_an_operator_can_keep_the_second_cluster(tmp_path):
    with Cluster(5, tmp_path, flags=QUICK) as cluster:
        save_and_cut_off(cluster)
        found_again(cluster)
        fit = cluster.new_fit(cluster.upload(sites(200)))
        saved = [cluster.evaluate(fit, point(9))]
        for node in OTHERS:
            cluster.resume(node)
        await_refusal(cluster, SEEDS, "has halted")
        assert refusal(history, cluster, fit).code == "unavailable"

        for node in range(5):
            cluster.kill(node)
        wait_until(lambda: not any(is_listening(cluster, node) for node in range(5)), "their deaths")
        for node in OTHERS:
            shutil.rmtree(cluster.nodes[node]["data"])
        for seed in SEEDS:
            Path(cluster.nodes[seed]["data"], "second-cluster").unlink()
        for node in range(5):
            cluster.start(node)
        await_record(cluster, fit, saved)


def test_a_disk_from_before_cholla_up_was_given_more_nodes_waits_for_them(tmp_path):
    home, old_disk = tmp_path / "cluster", tmp_path / "old-disk"
    with Cluster(1, home, flags=QUICK) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(300)))
    shutil.copytree(cluster.nodes[0]["data"], old_disk)
    with Cluster(3, home, flags=QUICK) as cluster:
        saved = [cluster.evaluate(fit, point(0))]
        for node in SEEDS:
            cluster.kill(node)
        wait_until(lambda: not any(is_listening(cluster, node) for node in SEEDS), "their deaths")
        shutil.rmtree(cluster.nodes[0]["data"])
        old_disk.rename(cluster.nodes[0]["data"])
        cluster.start(0)
        await_refusal(cluster, [0], "is waiting for the voters")
        cluster.start(1)
        cluster.start(2)
        cluster.await_ready(0)
        assert history(cluster, fit) == saved
