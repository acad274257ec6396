"""Who can read what: other users of the machine, and the holders of new tokens."""

import json
import os
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from cluster import Cluster, cholla, printed, refusal
from samples import POINT, sites


def readable_by_others(folder):
    for path in folder.iterdir():
        mode = path.stat().st_mode
        if path.is_dir() and mode & (stat.S_IXGRP | stat.S_IXOTH):
            yield from readable_by_others(path)
        elif mode & (stat.S_IRGRP | stat.S_IROTH):
            yield path


def test_other_users_of_the_machine_can_read_nothing(tmp_path):
    usual = os.umask(0o022)
    try:
        with Cluster(2, tmp_path) as cluster:
            cluster.evaluate(cluster.new_fit(cluster.upload(sites(50))), POINT)
    finally:
        os.umask(usual)
    # The test itself made `up.log`.
    assert {path.name for path in readable_by_others(tmp_path)} <= {"up.log", "ports"}


def test_a_revoked_name_passes_on_its_work_only_when_asked_to(cluster):
    def issue(**fields):
        return cluster.request("POST", "/v1/tokens", {"name": "ann", **fields})

    def datasets(token):
        return [dataset["id"] for dataset in cluster.request("GET", "/v1/datasets", token=token["token"])["datasets"]]

    first, second = issue(), issue()
    dataset = cluster.request("POST", "/v1/datasets", sites(10), token=first["token"])["id"]
    assert datasets(second) == [dataset]
    [cluster.request("DELETE", f"/v1/tokens/{token['id']}") for token in (first, second)]
    error = refusal(issue)
    assert error.code == "conflict" and "inherit" in error.message
    heir = printed("token", "issue", "ann", "--inherit", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
    assert datasets(heir) == [dataset]


def use_keys(cluster, count, connections=250):
    """Has the operator make one request under each of `count` new keys."""
    url, body = urlsplit(cluster.urls[0]), json.dumps({"dataset": cluster.upload(sites(5))})
    head = f"POST /v1/fits HTTP/1.1\r\nHost: cholla\r\nAuthorization: Bearer {cluster.token}\r\n"

    def converse(first):
        keys = range(first, count, connections)
        ends = ["\r\n"] * (len(keys) - 1) + ["Connection: close\r\n\r\n"]
        requests = (f"{head}Idempotency-Key: {k}\r\nContent-Length: {len(body)}\r\n{e}{body}" for k, e in zip(keys, ends))
        with socket.create_connection((url.hostname, url.port)) as connection:
            connection.sendall("".join(requests).encode())
            return connection.makefile("rb").read().count(b"HTTP/1.1 200")

    with ThreadPoolExecutor(connections) as pool:
        assert sum(pool.map(converse, range(connections))) == count


def test_a_key_that_has_expired_does_not_give_away_its_first_token(tmp_path):
    with Cluster(1, tmp_path, threads=2) as cluster:
        cluster.request("POST", "/v1/tokens", {"name": "root", "operator": True}, key="reused")
        use_keys(cluster, 106_000)
        assert refusal(cluster.request, "POST", "/v1/tokens", {"name": "guest"}, key="reused").code == "conflict"


def test_no_name_is_taken_whose_quotas_could_not_be_reset(cluster):
    for name in ".", "..":
        assert "URL" in str(refusal(cluster.request, "POST", "/v1/tokens", {"name": name}))
        assert "URL" in str(refusal(cluster.request, "POST", "/v1/quotas", {"name": name, "fits": 3}))
        # An earlier release may have taken it.
        cluster.request("DELETE", f"/v1/quotas/{name}")
    for name in "...", "../a", "%2E":
        cluster.request("POST", "/v1/quotas", {"name": name, "fits": 3})
        assert cholla("quota", "reset", name, env={"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}).returncode == 0
    assert all(it["quotas"]["fits"] != 3 for it in cluster.request("GET", "/v1/quotas")["accounts"])
