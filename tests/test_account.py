"""What a request holds, it gives back: threads, disk and connections. `test_siege.py` has all routes at once."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import Cluster, cholla, refusal, wait_until
from samples import POINT, SLOW, sites
from siege import inputs
from siege.inputs import COVARIATES, MIB
from siege.limits import bytes_of_datasets, kibibytes
from siege.run import gauge
from test_sharing import Analyst, is_at_rest


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(3, tmp_path_factory.mktemp("cluster"), flags=["--memory", "3GiB"]) as running:
        yield running


@pytest.fixture
def ann(cluster, request):
    return Analyst(cluster, request.node.name[-60:])


def storage(analyst):
    return analyst("GET", "/v1/quotas")["accounts"][0]["used"]["storage"]


def ended(analyst, fit, seq=0):
    return analyst("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=40")


def test_preparing_holds_up_nobody_and_stops_when_cancelled(cluster, ann):
    """The basis of this mean takes minutes."""
    fit = ann.new_fit(ann.upload(inputs.many_rows(150_000, 100)))
    ann.submit(fit, mean={"covariates": COVARIATES}, nodes=3)
    wait_until(lambda: all(gauge(cluster, "reserved_bytes", node) for node in range(3)), "it to start")
    Analyst(cluster, "bob").gets_an_answer_from_every_node()
    ann("POST", f"/v1/fits/{fit}/cancel")
    wait_until(lambda: not any(gauge(cluster, "reserved_bytes", node) for node in range(3)) and is_at_rest(cluster), "it to stop", 10)


def test_a_hang_up_is_noticed_behind_a_pipelined_request(cluster, ann):
    body = json.dumps({"dataset": ann.upload(inputs.many_rows(155_000, 100)), "optimize": {"mean": {"covariates": COVARIATES}}})
    with ann.begin("POST /v1/fits", f"Content-Length: {len(body)}\r\n") as connection:
        connection.sendall(body.encode() + b"GET /v1/ready HTTP/1.1\r\n\r\n")
        wait_until(lambda: gauge(cluster, "reserved_bytes", 0), "its check to start")
    wait_until(lambda: not gauge(cluster, "reserved_bytes", 0), "it to stop", 10)


def test_an_upload_counts_as_it_arrives_and_goes_when_it_fails(cluster, ann):
    cluster.request("POST", "/v1/quotas", {"name": ann("GET", "/v1/quotas")["accounts"][0]["name"], "storage": 30 * MIB})
    on_disks = lambda: sum(map(bytes_of_datasets, cluster.nodes))
    before, body = on_disks(), inputs.plain(20, 1)
    with ann.begin("POST /v1/datasets", f"Content-Length: {len(body)}\r\n") as upload:
        upload.sendall(body[:-1])
        wait_until(lambda: storage(ann) == len(body), "it to be charged")
        assert refusal(ann.upload, inputs.plain(11, 2), 1).code == "over_quota"
        cluster.pause(2)  # so that its copies are begun, but not finished
        try:
            upload.sendall(body[-1:])
            wait_until(lambda: bytes_of_datasets(cluster.nodes[1]) > len(body) / 2, "a copy")
            upload.close()
        finally:
            cluster.resume(2)
    listed = lambda: sum(dataset["bytes"] for dataset in ann("GET", "/v1/datasets")["datasets"])
    wait_until(lambda: storage(ann) == listed() and on_disks() <= before + 3 * listed(), "all that is not listed to go", 20)


def test_a_download_ends_when_its_token_is_revoked(cluster, ann):
    with ann.begin(f"GET /v1/datasets/{ann.upload(inputs.plain(30, 3))}/content"):
        wait_until(lambda: gauge(cluster, "request_bytes", 0), "it to begin")
        cluster.request("DELETE", f"/v1/tokens/{cluster.request('GET', '/v1/tokens')['tokens'][-1]['id']}")
        wait_until(lambda: not gauge(cluster, "request_bytes", 0), "it to end", 15)


def test_the_most_listed_sites_with_the_most_covariates_are_predicted(ann):
    fit, body = ann.new_fit(ann.upload(inputs.table(300, COVARIATES))), inputs.listed_sites(100, 17)
    ann("POST", f"/v1/fits/{fit}/evaluations", body)
    few = json.loads(body)
    few["predict"] = {name: column[-3:] for name, column in few["predict"].items()}
    ann("POST", f"/v1/fits/{fit}/evaluations", few)
    all_of_them, last_three = (ended(ann, fit, seq)["prediction"] for seq in range(2))
    assert len(all_of_them["mean"]) == 4096 and len(ann("GET", "/v1/datasets")["datasets"]) == 1
    for field in ("mean", "variance"):
        assert all_of_them[field][-3:] == pytest.approx(last_three[field], abs=1e-6)


def test_new_sites_cannot_be_deleted_under_a_prediction(ann):
    fit, new_sites = ann.new_fit(ann.upload(sites(6000))), ann.upload(sites(10))
    ann.submit(fit, predict_at=new_sites, **SLOW)
    assert refusal(ann, "DELETE", f"/v1/datasets/{new_sites}").code == "conflict"
    ann("POST", f"/v1/fits/{fit}/cancel")
    ann("DELETE", f"/v1/datasets/{new_sites}")


def test_an_operator_can_cap_what_an_evaluation_costs(cluster, ann):
    cluster.request("POST", "/v1/quotas", {"name": ann("GET", "/v1/quotas")["accounts"][0]["name"], "seconds": 1})
    large, small = (ann.new_fit(ann.upload(sites(n))) for n in (20_000, 300))
    ann.submit(large, precision="double")
    ann.submit(small)
    assert ended(ann, large)["error"]["code"] == "over_quota" and ended(ann, small)["state"] == "saved"
    optimized = ann.new_fit(ann.upload(sites(9000)), optimize={"precision": "double"})
    assert "`seconds`" in ann("GET", f"/v1/fits/{optimized}?wait=40")["error"]["message"]


def test_listings_come_in_pages_if_asked(ann):
    fit = ann.new_fit(ann.upload(sites(20)))
    for _ in range(12):
        seq = ann("POST", f"/v1/fits/{fit}/evaluations", inputs.listed_sites(0, 3))["seq"]
    ended(ann, fit, seq)
    whole, paged, page = ann("GET", f"/v1/fits/{fit}/evaluations"), [], {"next": 0}
    while "next" in page:
        page = ann("GET", f"/v1/fits/{fit}/evaluations?limit=5&from={page['next']}")
        paged.append(page["evaluations"])
    assert list(map(len, paged)) == [5, 5, 2] and {"evaluations": sum(paged, [])} == whole


def test_the_most_draws_that_a_node_admits_keep_it_within_its_memory(tmp_path):
    with Cluster(1, tmp_path, flags=["--memory", "256MiB"]) as node:
        fit, new_sites = node.new_fit(node.upload(sites(300))), node.upload(sites(5000, 1))
        outcomes = (node.evaluate(fit, POINT, predict_at=new_sites, draws=draws) for draws in range(1000, 0, -40))
        assert next(it for it in outcomes if it.get("error", {}).get("code") != "too_large")["state"] == "saved"
        assert 1024 * kibibytes(node.nodes[0]["pid"], "VmHWM") <= 256 * MIB


def test_a_backup_is_of_one_moment_while_datasets_come_and_go(tmp_path):
    with Cluster(3, tmp_path / "cluster") as cluster, ThreadPoolExecutor(1) as pool:
        is_over = threading.Event()

        def churn():
            living = []
            while not is_over.is_set():
                living.append(cluster.upload(sites(2000, time.monotonic_ns())))
                if len(living) > 4:
                    cluster.request("DELETE", f"/v1/datasets/{living.pop(0)}")
            for dataset in living:
                cluster.request("DELETE", f"/v1/datasets/{dataset}")

        churning = pool.submit(churn)
        try:
            wait_until(lambda: len(cluster.request("GET", "/v1/datasets")["datasets"]) >= 4, "some datasets")
            for nth in range(6):
                done = cholla("backup", tmp_path / str(nth), "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
                assert done.returncode == 0, done.stderr
        finally:
            is_over.set()
        churning.result()
        wait_until(lambda: not any(map(bytes_of_datasets, cluster.nodes)), "what the backups kept to be erased", 20)
