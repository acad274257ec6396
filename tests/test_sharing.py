"""One analyst attacks each thing that is shared, and another's upload and evaluation must still end."""

import contextlib
import json
import os
import resource
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from cluster import Cluster, Refused, printed, refusal, wait_until
from samples import POINT, SLOW, sites

# What takes a moment on a calm cluster is given this long. Without shares it waits for minutes, or for ever.
PATIENCE = 45


class Analyst:
    def __init__(self, cluster, name):
        self.cluster, self.token = cluster, cluster.request("POST", "/v1/tokens", {"name": name})["token"]

    def __call__(self, method, path, body=None, node=0):
        return self.cluster.request(method, path, body, node, token=self.token, timeout=PATIENCE)

    def upload(self, csv, node=0):
        return self("POST", "/v1/datasets", csv, node)["id"]

    def new_fit(self, dataset, node=0, **fields):
        return self("POST", "/v1/fits", {"dataset": dataset, **fields}, node)["id"]

    def submit(self, fit, node=0, **fields):
        return self("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT, **fields}, node)["seq"]

    def gets_an_answer_from_every_node(self):
        for node in range(len(self.cluster.urls)):
            fit = self.new_fit(self.upload(sites(500, seed=node + 1), node), node)
            path = f"/v1/fits/{fit}/evaluations/{self.submit(fit, node)}?wait={PATIENCE - 5}"
            assert self("GET", path, node=node)["state"] == "saved"

    def begin(self, request, headers="", node=0):
        """Sends the head of a request, and returns the connection."""
        url = urlsplit(self.cluster.urls[node])
        connection = socket.create_connection((url.hostname, url.port))
        head = f"{request} HTTP/1.1\r\nHost: cholla\r\nAuthorization: Bearer {self.token}\r\n{headers}\r\n"
        connection.sendall(head.encode())
        return connection


@pytest.fixture
def analysts(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        yield Analyst(cluster, "mallory"), Analyst(cluster, "ann")


def side_by_side(task, count):
    with ThreadPoolExecutor(12) as pool:
        return list(pool.map(task, range(count)))


def is_at_rest(cluster):
    def cpu_seconds():
        stats = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    before = cpu_seconds()
    time.sleep(1)
    return cpu_seconds() - before < 0.2


def test_a_flood_of_optimizers_holds_up_nobody_and_stops_when_cancelled(analysts):
    mallory, ann = analysts
    dataset = mallory.upload(sites(20_000))
    fits = side_by_side(lambda i: mallory.new_fit(dataset, i % 3, optimize={}), 120)
    ann.gets_an_answer_from_every_node()
    side_by_side(lambda i: mallory("POST", f"/v1/fits/{fits[i]}/cancel"), len(fits))
    wait_until(lambda: is_at_rest(ann.cluster), "the searches to stop", 10)


def test_a_crowd_of_slow_evaluations_leaves_room_for_another_analyst(analysts):
    mallory, ann = analysts
    dataset = mallory.upload(sites(6000))
    side_by_side(lambda i: mallory.submit(mallory.new_fit(dataset, i % 3), i % 3, nodes=1, **SLOW), 200)
    ann.gets_an_answer_from_every_node()


@pytest.mark.parametrize("declared", [[256, 128], [16] * 40])
def test_uploads_that_trickle_do_not_shut_out_others(analysts, declared):
    mallory, ann = analysts
    lengths = [(f"Content-Length: {mib << 20}\r\n", node) for node in range(3) for mib in declared]
    uploads, stop = [mallory.begin("POST /v1/datasets", *length) for length in lengths], threading.Event()

    def trickle():
        while not stop.wait(0.1):
            for upload in uploads:
                with contextlib.suppress(OSError):
                    upload.send(b"0" * 4000, socket.MSG_DONTWAIT)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(trickle)
        try:
            ann.gets_an_answer_from_every_node()
        finally:
            stop.set()
    [upload.close() for upload in uploads]


def test_one_token_cannot_take_all_the_places_for_waiting(analysts):
    mallory, ann = analysts
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    path = f"/v1/fits/{mallory.new_fit(mallory.upload(sites(10)))}"

    def refused():
        try:
            mallory("GET", path + "?wait=0.001")
        except Refused as error:
            return error
        # That request may have held the last place while all the long ones were turned away.
        stack.enter_context(mallory.begin(f"GET {path}?wait=300"))

    with contextlib.ExitStack() as stack:
        [stack.enter_context(mallory.begin(f"GET {path}?wait=300")) for _ in range(2100)]
        error = wait_until(refused, "the places to run out")
        ann.gets_an_answer_from_every_node()
        assert error.retryable and "your share" in error.message and "waiting requests" in error.message


def test_large_requests_do_not_pile_up_in_the_ledger(analysts):
    mallory, ann = analysts
    names = [f"c{i}" for i in range(24)]
    places = {name: [0.5] * 4096 for name in ["x", "y", *names]}
    body = json.dumps({"parameters": POINT, "mean": {"covariates": names}, "predict": places}).encode()
    path = f"/v1/fits/{mallory.new_fit(mallory.upload(sites(50)))}/evaluations"

    def submit(i):
        with contextlib.suppress(Refused):
            return mallory("POST", path, body, i % 3)

    # Each is 850 kB in the log, and fails at once for want of those covariates. A full share of the queue refuses it.
    taken = len(side_by_side(lambda i: wait_until(lambda: submit(i), "room in the queue"), 1200))
    ann.gets_an_answer_from_every_node()
    logs = [file.stat().st_blocks * 512 for file in ann.cluster.directory.glob("node-*/ledger*")]
    assert max(logs) < taken * 850e3 / 2


def test_a_refusal_names_the_quota_and_an_operator_can_change_it(analysts):
    mallory, ann = analysts
    cluster = ann.cluster

    def quota(*words, token=cluster.token):
        return printed("quota", *words, "--server", cluster.urls[1], env={"CHOLLA_TOKEN": token})

    def is_over(name, call, *arguments):
        error = refusal(call, *arguments)
        return (error.status, error.code, error.retryable) == (403, "over_quota", False) and f"`{name}`" in error.message

    dataset = mallory.upload(sites(10))
    fits = side_by_side(lambda i: mallory.new_fit(dataset, i % 3), 2000)
    assert is_over("fits", mallory.new_fit, dataset)
    mallory("DELETE", f"/v1/fits/{fits[0]}")
    fit = mallory.new_fit(dataset)

    assert refusal(mallory, "POST", "/v1/quotas", {"name": "mallory", "fits": 9999}).code == "forbidden"
    quota("set", "mallory", "--storage", "50KiB", "--datasets", 2)
    assert is_over("storage", mallory.upload, sites(1000))
    mallory.upload(sites(20))
    assert is_over("datasets", mallory.upload, sites(30)) and mallory.upload(sites(10)) == dataset
    quota("set", "mallory", "--storage", 1)
    assert is_over("storage", mallory.submit, fit)
    ann.gets_an_answer_from_every_node()

    (own,) = quota(token=mallory.token)["accounts"]
    assert own["used"] == {"storage": len(sites(10) + sites(20)), "datasets": 2, "fits": 2000, "optimizers": 0}
    quota("reset", "mallory")
    mallory.submit(fit)
    assert quota("set", "--datasets", 3)["defaults"]["datasets"] == 3 and is_over("datasets", ann.upload, sites(10))


def test_an_operators_fit_does_not_wait_for_the_quota_of_optimizers(tmp_path):
    with Cluster(1, tmp_path) as cluster:
        cluster.request("POST", "/v1/quotas", {"optimizers": 0})
        fit = cluster.new_fit(cluster.upload(sites(50)), optimize={})
        assert cluster.request("GET", f"/v1/fits/{fit}?wait=60", timeout=70)["state"] == "done"


def test_a_fit_that_waits_for_the_quota_of_optimizers_says_so(analysts):
    _, ann = analysts
    ann.cluster.request("POST", "/v1/quotas", {"name": "ann", "optimizers": 0})
    fit = ann.new_fit(ann.upload(sites(60)), optimize={})
    said = ann("GET", f"/v1/fits/{fit}")["waiting_for"]
    ann.cluster.request("DELETE", "/v1/quotas/ann")
    assert "`optimizers` quota" in said and ann("GET", f"/v1/fits/{fit}?wait=40")["state"] == "done"


def test_optimizers_beyond_a_quota_wait_and_then_run(analysts):
    _, ann = analysts
    ann.cluster.request("POST", "/v1/quotas", {"name": "ann", "optimizers": 1})
    dataset = ann.upload(sites(200))
    for fit in [ann.new_fit(dataset, optimize={}) for _ in range(3)]:
        assert ann("GET", "/v1/quotas")["accounts"][0]["used"]["optimizers"] <= 1
        assert ann("GET", f"/v1/fits/{fit}?wait=40")["state"] == "done"
