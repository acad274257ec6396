"""Real nodes after an outage from which a voter does not return."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster, cholla, wait_until
from test_service import history, point, refusal, sites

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
            recover = ["recover", "--data", cluster.nodes[heir]["data"], "--address", address(cluster, heir)]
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
