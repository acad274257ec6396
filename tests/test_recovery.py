"""Real nodes that lose a voter for good, cannot keep a copy, or are crowded by strangers."""

import contextlib
import http.client
import re
import resource
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster, Refused, cholla, copies, history, refusal, wait_until
from samples import point, sites

QUICK = ["--", "--failure-timeout=2"]


def address(cluster, node):
    command = cluster.nodes[node]["command"]
    return command[command.index("--listen") + 1]


def leader(cluster):
    status = cluster.request("GET", "/v1/status")
    return cluster.urls.index(next(node["url"] for node in status["nodes"] if node["id"] == status["leader"]))


def why_not_ready(cluster, node):
    with contextlib.suppress(OSError):
        return refusal(cluster.request, "GET", "/v1/ready", node=node).message
    return ""


def test_the_leader_may_die_as_soon_as_a_restarted_voter_is_ready(tmp_path):
    """A voter that did not yet vote would wait for all three, and so for the dead one."""
    with Cluster(3, tmp_path, flags=QUICK) as cluster:
        fit, saved = cluster.new_fit(cluster.upload(sites(300))), []
        for step in range(3):
            head = leader(cluster)
            voter = (head + 1) % 3
            cluster.kill(voter)
            saved.append(cluster.evaluate(fit, point(step), head))
            cluster.restart(voter)
            cluster.kill(head)

            def submitted():
                with contextlib.suppress(Refused):
                    return [cluster.submit(fit, point(step + 3), voter, key=f"after-{step}")]

            saved.append(cluster.result(fit, *wait_until(submitted, "the two to go on alone"), voter))
            assert history(cluster, fit, voter) == saved
            cluster.restart(head)
        assert {evaluation["state"] for evaluation in saved} == {"saved"}


@pytest.mark.parametrize("remedy", ["it returns", "recover"])
def test_two_of_three_refuse_until_the_third_returns_or_is_given_up(tmp_path, remedy):
    with Cluster(3, tmp_path, flags=QUICK) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(300)))
        saved = [cluster.evaluate(fit, point(step)) for step in range(4)]
        heir = leader(cluster)
        other, absent = (heir + 1) % 3, (heir + 2) % 3
        for node in range(3):
            cluster.kill(node)
        for node in (heir, other):
            cluster.start(node)
        for node in (heir, other):
            wait_until(lambda: address(cluster, absent) in why_not_ready(cluster, node), "the reason")

        # Each of these is refused only after 10 s of looking for a leader.
        with ThreadPoolExecutor(2) as pool:
            read = pool.submit(refusal, history, cluster, fit, heir)
            write = pool.submit(refusal, cluster.submit, fit, point(9), other)
        for refused in (read.result(), write.result()):
            assert (refused.status, refused.code, refused.retryable) == (503, "unavailable", True)
            assert address(cluster, absent) in refused.message and "cholla recover" in refused.message
        log = Path(tmp_path, f"restarted-{heir}.log").read_text()
        assert re.search(f"{re.escape(address(cluster, absent))}.*cholla recover", log)

        if remedy == "recover":
            recover = ["recover", "--data", cluster.nodes[heir]["data"], "--voters", f"{address(cluster, heir)},{address(cluster, other)}"]
            assert "another node is using" in cholla(*recover, "--accept-loss").stderr
            cluster.kill(heir)
            cluster.restarted[0].wait()
            assert "Recovered 4 saved evaluations" in cholla(*recover, "--accept-loss").stdout
            cluster.restart(heir)
            saved.append(cluster.evaluate(fit, point(4), heir))
        cluster.restart(absent)
        saved.append(cluster.evaluate(fit, point(5), absent, nodes=3, tile=64))
        assert [evaluation["state"] for evaluation in saved] == ["saved"] * len(saved)

        for node in range(3):
            cluster.kill(node)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(cluster.restart, range(3)))
        assert all(history(cluster, fit, node) == saved for node in range(3))


def test_a_copy_that_one_node_cannot_make_is_made_by_another(tmp_path):
    with Cluster(4, tmp_path, flags=QUICK) as cluster:
        cluster.upload(sites(100))
        wait_until(lambda: sum(map(len, copies(cluster))) >= 3, "three copies")
        broken = next(node for node in range(4) if copies(cluster)[node])
        cluster.pause(broken)
        folder = Path(cluster.nodes[broken]["data"], "datasets")
        shutil.rmtree(folder)
        folder.write_text("a file where the folder should be")
        cluster.kill(broken)
        cluster.restart(broken)
        wait_until(lambda: sum(map(len, copies(cluster))) == 3, "a third copy elsewhere")


def test_idle_strangers_neither_keep_a_client_out_nor_displace_one(tmp_path):
    strangers, (_, most_files) = 4200, resource.getrlimit(resource.RLIMIT_NOFILE)
    if most_files < 2 * strangers:
        pytest.skip("too few files may be open")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with Cluster(1, tmp_path) as cluster, contextlib.ExitStack() as sockets:
        client = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=30)

        def status():
            client.request("GET", "/v1/fits", headers={"Authorization": f"Bearer {cluster.token}"})
            with client.getresponse() as response:
                response.read()
                return response.status

        assert status() == 200
        for _ in range(strangers):
            sockets.enter_context(socket.create_connection((client.host, client.port), timeout=30))
        assert cluster.request("GET", "/v1/status", timeout=30)["nodes"]
        assert status() == 200
