"""A token stops acting when its revocation is acknowledged, whatever it had begun."""

import contextlib
import http.client
import json
import time

import pytest
from cluster import Cluster
from samples import POINT, sites


def issue(cluster, name, **options):
    return cluster.request("POST", "/v1/tokens", {"name": name, **options})


def begin(cluster, token, method, path, body=b""):
    """Sends all of a request but the last byte of its body, and returns once the node has taken its token."""
    connection = http.client.HTTPConnection(cluster.urls[1].removeprefix("http://"), timeout=120)
    headers = {"Authorization": f"Bearer {token['token']}", "Content-Length": len(body)}
    connection.request(method, path, headers=headers | ({"Expect": "100-continue"} if body else {}))
    if body:
        assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
        connection.send(body[:-1])
    return contextlib.closing(connection)


@pytest.mark.parametrize("what", ["tokens", "quotas", "fits", "evaluations", "datasets", "a known dataset"])
def test_a_half_sent_request_has_no_effect(cluster, what):
    token = issue(cluster, "operator", operator=True)
    dataset = cluster.upload(sites(20))
    fit = cluster.new_fit(dataset)
    path, body = {
        "tokens": ("/v1/tokens", {"name": "back door", "operator": True}),
        "quotas": ("/v1/quotas", {"fits": 1}),
        "fits": ("/v1/fits", {"dataset": dataset}),
        "evaluations": (f"/v1/fits/{fit}/evaluations", {"parameters": POINT}),
        "datasets": ("/v1/datasets", sites(21)),
        "a known dataset": ("/v1/datasets", sites(20)),
    }[what]
    body = body if isinstance(body, bytes) else json.dumps(body).encode()

    def record():
        datasets = [it["id"] for it in cluster.request("GET", "/v1/datasets")["datasets"]]
        quotas = cluster.request("GET", "/v1/quotas")["defaults"]
        return datasets, quotas, cluster.request("GET", "/v1/tokens"), cluster.request("GET", "/v1/fits")

    with begin(cluster, token, "POST", path, body) as connection:
        cluster.request("DELETE", f"/v1/tokens/{token['id']}")
        before = record()
        connection.send(body[-1:])
        assert connection.getresponse().status == 401
    assert record() == before


def test_a_long_poll_ends_without_news(cluster):
    token = issue(cluster, "operator", operator=True)
    fit = cluster.new_fit(cluster.upload(sites(20)))
    with begin(cluster, token, "GET", f"/v1/fits/{fit}?wait=100&ended=0") as connection:
        # This only lets the poll begin. One that has not is refused as well.
        time.sleep(0.5)
        cluster.request("DELETE", f"/v1/tokens/{token['id']}")
        assert connection.getresponse().status == 401


def test_an_operator_can_revoke_their_own_token(cluster):
    token = issue(cluster, "departing", operator=True)
    assert cluster.request("DELETE", f"/v1/tokens/{token['id']}", token=token["token"])["id"] == token["id"]


def test_a_download_ends_on_a_node_that_cannot_hear_of_revocations(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        token, dataset = issue(cluster, "operator", operator=True), cluster.upload(sites(300_000))
        with begin(cluster, token, "GET", f"/v1/datasets/{dataset}/content") as connection:
            response = connection.getresponse()
            assert response.status == 200
            cluster.kill(0)
            cluster.kill(2)
            # Well above the slowest pace that a node allows. The whole file would take over a minute.
            with contextlib.suppress(ConnectionError):
                while response.read(1 << 16):
                    time.sleep(0.25)
            # A connection that is closed, and not reset, raises nothing here. This is what is still owed.
            assert response.length > 0
