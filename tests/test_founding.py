"""How a cluster begins, and that no empty or stray folder begins a second one in its place."""

import contextlib
import shutil
import time
from urllib.error import HTTPError

import pytest
from cluster import DIRECT, Cluster, Refused, cholla, free_address, history, is_listening, printed, refusal, wait_until
from lone_node import KEYS, lone_node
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


def address(cluster, node):
    command = cluster.nodes[node]["command"]
    return command[command.index("--listen") + 1]


def stop(cluster, nodes):
    for node in nodes:
        cluster.kill(node)
    wait_until(lambda: not any(is_listening(cluster, node) for node in nodes), "their deaths")


def found_again(cluster):
    """An operator takes the wiped seeds for a new cluster. Returns the flags that give a node its key and token."""
    stop(cluster, SEEDS)
    files = [f"--{name}-file={cluster.directory}/second-{name}" for name in ("secret", "token")]
    for seed in SEEDS:
        shutil.rmtree(cluster.nodes[seed]["data"])
        cluster.nodes[seed]["command"] += files
    voters = ",".join(address(cluster, seed) for seed in SEEDS)
    printed("init", "--data", cluster.nodes[0]["data"], "--voters", voters, *files)
    for step in cluster.start, cluster.await_ready:
        for seed in SEEDS:
            step(seed)
    return files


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
    voters = ",".join(address(cluster, voter) for voter in OTHERS)
    printed("recover", "--data", cluster.nodes[node]["data"], "--voters", voters, "--accept-loss")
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


def test_a_node_that_is_brought_back_on_an_empty_folder_founds_nothing(tmp_path):
    with Cluster(1, tmp_path, flags=QUICK) as cluster:
        stop(cluster, [0])
        shutil.rmtree(cluster.nodes[0]["data"])
        for _ in range(2):
            done = cholla(*cluster.nodes[0]["command"][1:], timeout=60)
            assert done.returncode == 1 and "`cholla init`" in done.stderr
        (tmp_path / "token").unlink()
        printed("init", "--data", cluster.nodes[0]["data"], "--token-file", tmp_path / "token")
        cluster.restart(0)
        assert refusal(cluster.request, "GET", "/v1/fits").code == "unauthorized"


def test_a_second_cluster_denies_nothing_to_the_clients_of_the_first(tmp_path):
    with Cluster(5, tmp_path, flags=QUICK) as cluster:
        fit, saved = save_and_cut_off(cluster)
        files = found_again(cluster)
        for node in OTHERS:
            cluster.resume(node)
        await_refusal(cluster, OTHERS, "the key of another cluster")
        for seed in SEEDS:
            assert refusal(history, cluster, fit, seed).code == "unauthorized"
            del cluster.nodes[seed]["command"][-len(files) :]

        wipe(cluster, SEEDS)
        recover(cluster)
        await_record(cluster, fit, saved)


def test_a_node_that_once_ran_alone_does_not_disturb_the_cluster_it_is_pointed_at(tmp_path):
    with Cluster(3, tmp_path / "cluster", flags=QUICK) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(300)))
        saved = [cluster.evaluate(fit, point(0))]
        command, log = cluster.nodes[0]["command"], tmp_path / "node.log"
        key, seeds = ([flag, command[command.index(flag) + 1]] for flag in ("--secret-file", "--seeds"))
        with lone_node(tmp_path):
            wait_until(lambda: "founded a new cluster" in log.read_text(), "a cluster of its own")
        for flags in key, seeds, key + seeds:
            node = ["node", "--data", tmp_path / "data", "--listen", free_address(), "--http", free_address()]
            done = cholla(*node, *flags, env=KEYS, timeout=60)
            assert done.returncode == 1 and "holds a cluster of one" in done.stderr
        for node in SEEDS:
            assert history(cluster, fit, node) == saved


def test_a_node_without_a_key_admits_no_other(tmp_path):
    """On an empty disk it would found a cluster again."""
    first, second, key = tmp_path / "first", tmp_path / "second", tmp_path / "key"
    first.mkdir()
    second.mkdir()
    key.write_text(f"cholla-key-{1:016x}-{KEYS['CHOLLA_SECRET']}")
    with lone_node(first) as node, lone_node(second, "--seeds", node["address"], "--secret-file", key) as joiner:
        wait_until(lambda: "admits no other" in (second / "node.log").read_text(), "the reason")
        with pytest.raises(HTTPError) as refused:
            DIRECT.open(joiner["url"] + "/v1/ready")
        with refused.value as answer:
            assert b"admits no other" in answer.read()


def test_founding_waits_for_every_voter(tmp_path):
    with Cluster(3, tmp_path, flags=QUICK) as cluster:
        stop(cluster, SEEDS)
        for seed in SEEDS:
            shutil.rmtree(cluster.nodes[seed]["data"])
        init = ["init", "--data", cluster.nodes[0]["data"], "--voters", ",".join(address(cluster, it) for it in SEEDS)]
        for name in "secret", "token":
            (tmp_path / name).unlink()
        printed(*init, "--secret-file", tmp_path / "secret", "--token-file", tmp_path / "token")
        cluster.token = (tmp_path / "token").read_text().strip()
        cluster.start(0)
        cluster.start(1)
        await_refusal(cluster, (0, 1), address(cluster, 2))
        refused = refusal(cluster.request, "GET", "/v1/fits")
        assert refused.code == "unavailable" and "must be started once" in refused.message
        cluster.start(2)
        for seed in SEEDS:
            cluster.await_ready(seed)


@pytest.mark.parametrize(
    "voters, complaint",
    [
        ("127.0.0.1:1", "2 to 5"),
        (",".join(f"127.0.0.1:{port}" for port in range(1, 7)), "2 to 5"),
        ("127.0.0.1:1,127.0.0.1:1", "twice"),
        ("127.0.0.1:1,127.0.0.1", "HOST:PORT"),
        ("0.0.0.0:1,127.0.0.1:2", "no node can dial"),
        ("127.0.1.1:1,192.0.2.1:1", "/etc/hosts"),
    ],
)
def test_voters_that_could_never_meet_are_refused(tmp_path, voters, complaint):
    done = cholla("init", "--voters", voters, *(f"--{it}={tmp_path / it}" for it in ("data", "secret-file", "token-file")))
    assert done.returncode == 1 and complaint in done.stderr and not list(tmp_path.iterdir())


def test_no_key_token_or_log_is_used_for_a_second_cluster(tmp_path):
    def init(**names):
        paths = [f"--{flag.replace('_', '-')}={tmp_path / name}" for flag, name in names.items()]
        return cholla("init", "--voters=127.0.0.1:1,127.0.0.1:2", *paths)

    def files():
        return {path: path.read_bytes() for path in tmp_path.iterdir() if path.is_file()}

    first = {"data": "data", "secret_file": "key", "token_file": "token"}
    second = {flag: f"second-{name}" for flag, name in first.items()}
    assert init(**first).returncode == 0
    before = files()
    assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*")} == {0}
    for flag, name in first.items():
        done = init(**second | {flag: name})
        assert done.returncode == 1 and str(tmp_path / name) in done.stderr
        assert files() == before and not list(tmp_path.glob("second-data/*"))

    assert init(**second).returncode == 0
    node = ["node", "--data", tmp_path / "second-data", "--listen", free_address(), "--http", free_address()]
    for key, token, complaint in ("second-key", "token", "token is of another"), ("second-token", "second-key", "whole key"):
        done = cholla(*node, "--secret-file", tmp_path / key, "--token-file", tmp_path / token, timeout=60)
        assert done.returncode == 1 and complaint in done.stderr

    key = ["key", "--data", tmp_path / "data", "--secret-file"]
    assert "the key of another cluster" in cholla(*key, tmp_path / "second-key").stderr
    printed(*key, tmp_path / "new-key")
    (cluster, secret), (same, other) = ((tmp_path / name).read_text().rsplit("-", 1) for name in ("key", "new-key"))
    assert cluster == same and secret != other


def test_an_operator_can_keep_the_second_cluster(tmp_path):
    with Cluster(5, tmp_path, flags=QUICK) as cluster:
        save_and_cut_off(cluster)
        files = found_again(cluster)
        cluster.token = (tmp_path / "second-token").read_text().strip()
        fit = cluster.new_fit(cluster.upload(sites(200)))
        saved = [cluster.evaluate(fit, point(9))]
        for node in OTHERS:
            cluster.resume(node)
            cluster.nodes[node]["command"] += files
        await_refusal(cluster, OTHERS, "the key of another cluster")
        assert history(cluster, fit) == saved

        wipe(cluster, OTHERS)
        await_record(cluster, fit, saved)


def test_a_disk_from_before_cholla_up_was_given_more_nodes_is_refused(tmp_path):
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
    done = cholla("up", "--nodes", 3, "--dir", home, timeout=60)
    assert done.returncode == 1 and "holds a cluster of one" in done.stderr
    shutil.rmtree(cluster.nodes[0]["data"])
    with Cluster(3, home, flags=QUICK) as cluster:
        assert history(cluster, fit) == saved


def test_two_nodes_of_cholla_up_are_recovered_from_either_folder(tmp_path):
    csv = sites(300)
    with Cluster(2, tmp_path, flags=QUICK) as cluster:
        dataset = cluster.upload(csv)
        fit = cluster.new_fit(dataset)
        saved = [cluster.evaluate(fit, point(2))]
    for lost in (1, 0):
        shutil.rmtree(cluster.nodes[lost]["data"])
        voters = ",".join(node["command"][node["command"].index("--listen") + 1] for node in cluster.nodes)
        printed("recover", "--data", cluster.nodes[1 - lost]["data"], "--voters", voters, "--accept-loss")
        with Cluster(2, tmp_path, flags=QUICK) as cluster:
            assert history(cluster, fit, lost) == saved
            assert cluster.request("GET", f"/v1/datasets/{dataset}/content", node=lost).encode() == csv
            saved.append(cluster.evaluate(fit, point(lost)))
            # As the manual asks before the next disk is wiped. A copy counts only once the ledger has recorded it.
            wait_until(lambda: cluster.request("GET", "/v1/datasets")["datasets"][0]["copies"] == 2, "the second copy")
    assert [evaluation["state"] for evaluation in saved] == ["saved"] * 3
    with Cluster(2, tmp_path, flags=QUICK) as cluster:
        assert history(cluster, fit) == saved
