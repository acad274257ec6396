"""What operators rely on: metrics, logs, TLS, the export of a fit, and the deletion of datasets."""

import contextlib
import csv
import json
import socket
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Refused, as_flags, cholla, history, refusal, wait_until
from lone_node import KEYS, lone_node
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from samples import POINT, SLOW, point, sites


def scrape(cluster, path, **keywords):
    families = text_string_to_metric_families(cluster.request("GET", path, **keywords))
    return {(sample.name, *sorted(sample.labels.values())): sample.value for it in families for sample in it.samples}


def files(cluster):
    return {path for path in cluster.directory.glob("node-*/datasets/*") if not path.suffix}


def test_metrics_count_what_happened(cluster):
    token = cluster.request("POST", "/v1/tokens", {"name": "prometheus"})["token"]
    before = scrape(cluster, "/metrics/cluster", token=token)
    cluster.evaluate(cluster.new_fit(cluster.upload(sites(300))), POINT, nodes=3, tile=32)
    after, node = scrape(cluster, "/metrics/cluster", node=1, token=token), scrape(cluster, "/metrics", token=token)
    saved = ("cholla_cluster_saved_evaluations_total",)
    assert (after[saved] - before[saved], after["cholla_cluster_nodes",]) == (1, 3)
    assert node["cholla_busy_seconds_total",] > 0 and node["cholla_sent_bytes_total",] > 0
    assert node["cholla_http_requests_total", "/v1/fits/{id}/evaluations", "200"] >= 1


def test_an_exported_history_has_every_bit(cluster):
    fit = cluster.new_fit(cluster.upload(sites(50) + b"0.5,0.5,1\n0.5,0.5,2\n"))
    for parameters in [point(0), POINT | {"nugget": 0}, point(2)]:
        cluster.evaluate(fit, parameters)
    exported = cholla("fits", "export", fit, "--server", cluster.urls[1], env={"CHOLLA_TOKEN": cluster.token})
    rows = list(csv.DictReader(exported.stdout.splitlines()))
    assert [row["error"] for row in rows] == ["", "not_positive_definite", ""]
    for row, evaluation in zip(rows, history(cluster, fit), strict=True):
        assert float(row["range"]) == evaluation["parameters"]["range"]
        assert (row["loglik"] and float(row["loglik"])) == evaluation.get("loglik", "")
        assert (row["nodes"] and int(row["nodes"])) == evaluation.get("report", {"nodes": ""})["nodes"]


def test_a_node_with_the_wrong_secret_says_so(cluster, tmp_path):
    seed = cluster.request("GET", "/v1/status")["nodes"][0]["address"]
    (key := tmp_path / "key").write_text((cluster.directory / "secret").read_text().strip() + "0")
    with lone_node(tmp_path, "--seeds", seed, "--secret-file", key):
        wait_until(lambda: "another cluster secret" in (tmp_path / "node.log").read_text(), "the reason")


def test_a_long_history_stays_through_a_restart_until_its_owner_deletes_it(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        ann = cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        fit = cluster.new_fit(cluster.upload(sites(20)))
        # Predictions make long answers, so that most of these are shelved.
        places = {"x": [i / 1000 for i in range(1000)], "y": [0.5] * 1000}
        saved = [cluster.result(fit, cluster.submit(fit, point(i), key=str(i), predict=places)) for i in range(70)]
        for step in cluster.kill, cluster.start:
            for node in range(3):
                step(node)

        def ready():
            with contextlib.suppress(OSError, Refused):
                return all(cluster.request("GET", "/v1/ready", node=node) for node in range(3))

        wait_until(ready, "the cluster")
        assert [cluster.result(fit, seq) for seq in range(70)] == saved
        assert [it["loglik"] for it in history(cluster, fit)] == [it["loglik"] for it in saved]
        assert cluster.submit(fit, point(3), key="3", predict=places) == 3
        assert refusal(cluster.request, "DELETE", f"/v1/fits/{fit}", token=ann).code == "not_found"
        deleted = cholla("fits", "delete", fit, "--server", cluster.urls[1], env={"CHOLLA_TOKEN": cluster.token})
        assert deleted.returncode == 0, deleted.stderr
        assert refusal(history, cluster, fit).code == "not_found"


def test_a_deleted_dataset_leaves_every_disk_and_its_results_stay(tmp_path):
    with Cluster(4, tmp_path) as cluster:
        ann = cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        hers = cluster.request("POST", "/v1/datasets", sites(20), token=ann)["id"]
        twin = cluster.upload(sites(20))
        kept = {path.name for path in files(cluster)}
        dataset = cluster.upload(sites(6000))
        fit = cluster.new_fit(dataset)
        seq = cluster.submit(fit, POINT, nodes=4, **SLOW)
        assert refusal(cluster.request, "DELETE", f"/v1/datasets/{dataset}").code == "conflict"
        assert refusal(cluster.request, "DELETE", f"/v1/datasets/{dataset}", token=ann).code == "not_found"
        cluster.request("POST", f"/v1/fits/{fit}/evaluations/{seq}/cancel")
        saved = cluster.evaluate(fit, POINT, nodes=4)
        # The node that took the upload may have it in memory only.
        copies = lambda: {path.parents[1].name for path in files(cluster) if path.name not in kept}
        wait_until(lambda: copies() >= {"node-1", "node-2", "node-3"}, "a copy on the other nodes")

        cluster.kill(3)
        for doomed in [twin, dataset]:
            deleted = cholla("datasets", "delete", doomed, "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
            assert deleted.returncode == 0, deleted.stderr
        cluster.restart(3)
        wait_until(lambda: {path.name for path in files(cluster)} == kept, "only Ann's file to remain")
        assert [it["id"] for it in cluster.request("GET", "/v1/datasets")["datasets"]] == [hers]
        assert history(cluster, fit)[-1] == saved
        assert refusal(cluster.submit, fit, POINT).code == "conflict"
        assert refusal(cluster.new_fit, dataset).code == "not_found"


def test_an_upload_that_races_a_deletion_of_the_same_file_keeps_its_copies(tmp_path):
    with Cluster(3, tmp_path) as cluster:

        def churn(node):
            token = cluster.request("POST", "/v1/tokens", {"name": f"analyst {node}"})["token"]
            uploads = 0
            for _ in range(40):
                try:
                    dataset = cluster.request("POST", "/v1/datasets", sites(20), node, token=token)["id"]
                except Refused as error:
                    assert error.retryable
                    continue
                uploads += 1
                assert all(len(files(cluster)) >= 2 for _ in range(20))
                cluster.request("DELETE", f"/v1/datasets/{dataset}", node=node, token=token)
            return uploads

        with ThreadPoolExecutor() as pool:
            assert sum(pool.map(churn, range(2))) > 0


def test_the_api_over_tls_with_logs_in_json(tmp_path, certificate):
    cert, key = certificate
    (tmp_path / "data.csv").write_bytes(sites(2000))
    with lone_node(tmp_path, "--tls-cert", cert, "--tls-key", key, "--threads", "1") as node:
        url = node["url"]
        assert url.startswith("https://")
        trusting = KEYS | {"SSL_CERT_FILE": str(cert)}
        answer = cholla("loglik", tmp_path / "data.csv", *as_flags(POINT), "--server", url, "--json", env=trusting)
        assert json.loads(answer.stdout)["state"] == "saved"
        with ThreadPoolExecutor() as pool:
            servers = [url, url.replace("https", "http")]
            wary, plain = pool.map(lambda server: cholla("status", "--server", server, env=KEYS), servers)
        assert wary.returncode == plain.returncode == 1 and "SSL_CERT_FILE" in wary.stderr
    for line in (tmp_path / "node.log").read_text().splitlines():
        assert {"timestamp", "level", "fields"} <= json.loads(line).keys()


def test_nodes_under_tls_give_the_same_bits_and_take_a_node_back(cluster, tmp_path):
    def checksum(on):
        return on.evaluate(on.new_fit(on.upload(sites(3000))), POINT, nodes=3)["report"]["checksum"]

    with Cluster(3, tmp_path) as encrypted:
        encrypted.kill(0)
        encrypted.restart(0)
        assert checksum(encrypted) == checksum(cluster)
        command = encrypted.nodes[1]["command"]
        host, port = command[command.index("--listen") + 1].split(":")
        with socket.create_connection((host, int(port))) as stranger:
            stranger.sendall(bytes(100))
            assert stranger.recv(1) == b"\x15", "a TLS alert, and no greeting"


def test_a_node_with_a_bad_key_does_not_start(tmp_path, certificate):
    cert, _ = certificate
    node = cholla("node", "--data", tmp_path / "data", "--tls-cert", cert, "--tls-key", cert, env=KEYS, timeout=60)
    assert node.returncode == 1 and "--tls-key" in node.stderr
