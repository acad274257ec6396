"""The service as its clients see it: order, idempotency, access, sharing, and nodes that come and go."""

import contextlib
import gzip
import json
import os
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster, Refused, copies, free_address, history, members, refusal, wait_until
from samples import POINT, SLOW, point, sites


def test_twelve_clients_each_see_their_own_order(cluster):
    dataset = cluster.upload(sites(500))

    def client(number):
        fit = cluster.new_fit(dataset, number % 3)
        points = [point(10 * number + step) for step in range(6)]
        # The first is the slowest, so the others would overtake it if they could.
        for seq, parameters in enumerate(points):
            assert cluster.submit(fit, parameters, seq % 3, **(SLOW if seq == 0 else {})) == seq

        def all_saved():
            seen = history(cluster, fit, random.randrange(3))
            assert [evaluation["parameters"] for evaluation in seen] == points
            saved = [evaluation["state"] == "saved" for evaluation in seen]
            assert saved == sorted(saved, reverse=True)
            return all(saved)

        wait_until(all_saved, "the batch", 180)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(client, range(12)))


def test_a_failure_keeps_its_place(cluster):
    fit = cluster.new_fit(cluster.upload(sites(200) + b"0.5,0.5,1\n" * 20))
    for nugget in (0.1, 0.0, 0.2):
        cluster.submit(fit, POINT | {"nugget": nugget})
    cluster.result(fit, 2)
    first, singular, last = history(cluster, fit)
    assert (first["state"], singular["state"], last["state"]) == ("saved", "failed", "saved")
    assert singular["error"]["code"] == "not_positive_definite" and "loglik" not in singular


def test_a_key_has_its_effect_once_on_any_node(cluster):
    def everywhere(path, body, field):
        with ThreadPoolExecutor(6) as pool:
            answers = pool.map(lambda node: cluster.request("POST", path, body, node % 3, key=path), range(6))
        (only,) = {answer[field] for answer in answers}
        return only

    dataset = everywhere("/v1/datasets", sites(50, seed=1), "id")
    fit = everywhere("/v1/fits", {"dataset": dataset}, "id")
    path = f"/v1/fits/{fit}/evaluations"
    assert everywhere(path, {"parameters": POINT}, "seq") == 0
    assert len(history(cluster, fit)) == 1
    assert refusal(cluster.submit, fit, point(1), key=path).code == "conflict"
    everywhere("/v1/tokens", {"name": "ada"}, "token")


def test_floats_lose_no_bit(cluster):
    fit = cluster.new_fit(cluster.upload(gzip.compress(sites(3))))
    draw = random.Random(1)
    points = [{name: draw.uniform(0.1, 2) for name in POINT} for _ in range(30)]
    for parameters in points:
        cluster.submit(fit, parameters)
    assert [evaluation["parameters"] for evaluation in history(cluster, fit, 1)] == points


def test_an_analyst_reaches_only_their_own(cluster):
    ada, bob = (cluster.request("POST", "/v1/tokens", {"name": name}) for name in ("ada.l", "bob"))
    dataset = cluster.request("POST", "/v1/datasets", sites(40), token=ada["token"])["id"]
    fit = "/v1/fits/" + cluster.request("POST", "/v1/fits", {"dataset": dataset}, 1, token=ada["token"])["id"]
    cluster.request("POST", f"{fit}/evaluations", {"parameters": POINT, "trace": True}, 2, token=ada["token"])
    assert cluster.request("GET", f"{fit}/evaluations/0?wait=60")["state"] == "saved"

    private = [("GET", fit + tail, None) for tail in ("", "/evaluations", "/evaluations/0", "/evaluations/0/trace")]
    private += [("POST", fit + tail, None) for tail in ("/cancel", "/evaluations/0/cancel")]
    private += [("POST", f"{fit}/evaluations", {"parameters": POINT}), ("POST", "/v1/fits", {"dataset": dataset})]
    node = members(cluster)[cluster.urls[0]]["id"]
    operators = [("GET", "/v1/tokens", None), ("POST", "/v1/tokens", {"name": "eve", "operator": True})]
    operators += [("DELETE", f"/v1/tokens/{ada['id']}", None), ("POST", f"/v1/nodes/{node}/leave", None)]
    assert {refusal(cluster.request, *call, token=bob["token"]).code for call in private} == {"not_found"}
    assert {refusal(cluster.request, *call, token=bob["token"]).code for call in operators} == {"forbidden"}
    assert cluster.request("GET", "/v1/fits", token=bob["token"]) == {"fits": []}

    cluster.request("DELETE", f"/v1/tokens/{ada['id']}")
    assert {refusal(cluster.request, "GET", fit, node=node, token=ada["token"]).status for node in range(3)} == {401}
    listed = json.dumps(cluster.request("GET", "/v1/tokens"))
    assert "bob" in listed and "ada.l" not in listed and bob["token"] not in listed

    secrets = [cluster.token, bob["token"], (cluster.directory / "secret").read_text().strip().split("-")[-1]]
    public = [log.read_text() for log in cluster.directory.glob("*.log")] + [str(cluster.nodes)]
    assert not any(secret in text for secret in secrets for text in public)


def test_every_documented_route_needs_a_token(cluster):
    paths = cluster.request("GET", "/v1/openapi.json", token="")["paths"]
    assert "/v1/fits/{id}/evaluations/{seq}" in paths
    for path, methods in paths.items():
        for method in methods if path != "/v1/ready" else ():
            assert refusal(cluster.request, method.upper(), path.format(id=1, seq=0, part=1, name="matern"), token="guess").status == 401


def test_a_deletions_key_is_documented(cluster):
    paths = cluster.request("GET", "/v1/openapi.json", token="")["paths"]
    for path in "/v1/fits/{id}", "/v1/datasets/{id}":
        assert "Idempotency-Key" in [it["name"] for it in paths[path]["delete"]["parameters"]]


def test_bad_requests_name_what_is_wrong(cluster):
    dataset = cluster.upload(sites(10))
    fit = cluster.new_fit(dataset)
    for error, name in [
        (refusal(cluster.upload, b"x,y,value\n0,0,1\n1,NA,2\n"), "y"),
        (refusal(cluster.submit, fit, POINT | {"smoothness": 11}), "smoothness"),
        (refusal(cluster.submit, fit, POINT | {"range": "far"}), "range"),
        (refusal(cluster.submit, fit, {"variance": 1, "range": 1, "smoothness": 1}), "nugget"),
        (refusal(cluster.submit, fit, POINT, tile=0), "tile"),
        (refusal(cluster.submit, fit, POINT, precison="double"), "precison"),
        (refusal(cluster.new_fit, dataset, optimize={"fixed": {"range": -1}}), "range"),
    ]:
        assert (error.status, error.code, error.retryable) == (400, "invalid_input", False)
        assert name in error.message
    assert history(cluster, fit) == []
    assert refusal(cluster.request, "GET", "/v2/fits").status == 404
    assert refusal(cluster.request, "PUT", "/v1/fits").status == 405


def test_a_trace_can_be_had_from_any_node(cluster):
    fit = cluster.new_fit(cluster.upload(sites(600)))
    assert cluster.evaluate(fit, POINT, tile=64, nodes=3, trace=True)["report"]["nodes"] == 3
    for node in range(3):
        events = cluster.request("GET", f"/v1/fits/{fit}/evaluations/0/trace", node=node)["traceEvents"]
        assert len({event["pid"] for event in events if event["ph"] == "X"}) == 3


def test_a_batch_does_not_starve_a_small_fit_and_can_be_cancelled(cluster):
    batch, small = cluster.new_fit(cluster.upload(sites(3000))), cluster.new_fit(cluster.upload(sites(100)))
    for step in range(40):
        cluster.submit(batch, point(step), **SLOW)
    assert cluster.evaluate(small, POINT)["state"] == "saved"
    assert history(cluster, batch)[20]["state"] == "queued"

    # A cancellation is an outcome like any other, and waits for its turn to show.
    assert cluster.request("POST", f"/v1/fits/{batch}/evaluations/39/cancel")["state"] == "queued"
    assert cluster.request("POST", f"/v1/fits/{batch}/cancel", node=1)["state"] == "cancelled"
    ended = history(cluster, batch)
    assert {evaluation["state"] for evaluation in ended} <= {"saved", "failed"}
    assert {evaluation["error"]["code"] for evaluation in ended[20:]} == {"cancelled"}
    assert refusal(cluster.submit, batch, POINT).code == "conflict"
    wait_until(lambda: not any(member["runs"] for member in members(cluster).values()), "the gangs to disband")


def test_one_node_says_that_it_saves_once_and_a_full_queue_says_so(tmp_path):
    with Cluster(1, tmp_path, flags=["--", "--queue-limit=16"]) as cluster:
        assert cluster.request("GET", "/v1/status")["saved_twice"] is False
        fit = cluster.new_fit(cluster.upload(sites(3000)))
        full = refusal(lambda: [cluster.submit(fit, point(step), **SLOW) for step in range(100)])
        assert (full.status, full.code, full.retryable) == (503, "unavailable", True) and "full" in full.message
        cluster.request("POST", f"/v1/fits/{fit}/cancel")
        assert cluster.evaluate(cluster.new_fit(cluster.upload(sites(50))), POINT)["state"] == "saved"


def test_all_that_was_acknowledged_outlives_every_process(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(1000)))
        saved = [cluster.evaluate(fit, point(step)) for step in range(4)]
        for step in range(4, 10):
            cluster.submit(fit, point(step), key=f"step {step}", **SLOW)
        for node in range(3):
            cluster.kill(node)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(cluster.restart, range(3)))

        assert all(history(cluster, fit, node)[:4] == saved for node in range(3))
        assert cluster.submit(fit, point(9), key="step 9", **SLOW) == 9
        assert cluster.result(fit, 9)["state"] == "saved"
        for evaluation in history(cluster, fit):
            assert evaluation["state"] == "saved"


def test_lost_and_damaged_copies_of_a_dataset_are_replaced(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        csv = sites(300)
        fit = cluster.new_fit(cluster.upload(csv))
        assert sum(map(len, copies(cluster))) >= 2
        before = cluster.evaluate(fit, POINT, nodes=3, tile=64)
        wait_until(lambda: all(copies(cluster)), "the third copy")

        for node in range(3):
            cluster.kill(node)
            if node == 1:
                copies(cluster)[node][0].write_bytes(csv.replace(b"7", b"1"))
            else:
                shutil.rmtree(Path(cluster.nodes[node]["data"], "datasets"))
            cluster.restart(node)
            wait_until(lambda: [file.read_bytes() for file in copies(cluster)[node]] == [csv], "a new copy")
        assert cluster.evaluate(fit, POINT, nodes=3, tile=64)["loglik"] == before["loglik"]


def test_a_dataset_with_no_copy_left_fails_retryably_until_it_is_uploaded_again(tmp_path):
    with Cluster(1, tmp_path, flags=["--", "--failure-timeout=0.5"]) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(100)))
        cluster.kill(0)
        copies(cluster)[0][0].unlink()
        cluster.restart(0)
        other = cluster.new_fit(cluster.upload(sites(50)))

        seq = cluster.submit(fit, POINT)
        path = f"/v1/fits/{fit}/evaluations/{seq}"
        wait_until(lambda: "dataset" in cluster.request("GET", path).get("waiting_for", ""), "the stall's reason")
        assert cluster.evaluate(other, POINT)["state"] == "saved"
        error = cluster.result(fit, seq)["error"]
        assert (error["code"], error["retryable"]) == ("unavailable", True)
        cluster.upload(sites(100))
        assert cluster.evaluate(fit, POINT)["state"] == "saved"


@pytest.mark.parametrize("submitted", [1, 8])
def test_an_optimizer_outlives_the_node_that_runs_it(tmp_path, submitted):
    """It is killed during its first evaluation, or among those for the intervals."""
    with Cluster(3, tmp_path) as cluster:
        dataset = cluster.upload(sites(1500))
        search = {"fixed": {"smoothness": 1.5}, "tile": 32, "intervals": ["variance", "range", "nugget"], "level": 0.9999}
        fit = cluster.new_fit(dataset, optimize=search)
        wait_until(lambda: cluster.request("GET", f"/v1/fits/{fit}")["evaluations"] >= submitted, "its evaluations")

        def drivers():
            return [node for node in range(3) if "driving a fit" in Path(cluster.nodes[node]["log"]).read_text()]

        (driver,) = drivers()
        cluster.kill(driver)

        node = (driver + 1) % 3

        def finished(fit):
            with contextlib.suppress(Refused):
                seen = cluster.request("GET", f"/v1/fits/{fit}?wait=20", node=node)
                return seen["state"] != "running" and seen

        survivor = wait_until(lambda: finished(fit), "the fit", 180)
        assert len(drivers()) > 1
        twin = cluster.new_fit(dataset, node, optimize=search)
        twin = wait_until(lambda: finished(twin), "its twin", 180)
        assert survivor["converged"] and survivor["parameters"]["smoothness"] == 1.5
        assert survivor["loglik"] == pytest.approx(twin["loglik"], abs=0.01)
        for ours, its in zip(survivor["intervals"], twin["intervals"], strict=True):
            assert (ours["lower"], ours["upper"]) == pytest.approx((its["lower"], its["upper"]), rel=1e-3)
        points = [json.dumps(evaluation["parameters"]) for evaluation in history(cluster, fit, node)]
        assert len(set(points)) == len(points)


def test_nodes_join_later_and_leave_cleanly(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(1500)))
        newcomers = {}
        for name in ("fourth", "fifth"):
            command, http = list(cluster.nodes[0]["command"]), free_address()
            for flag, value in [("--data", tmp_path / name), ("--listen", free_address()), ("--http", http)]:
                command[command.index(flag) + 1] = str(value)
            newcomers[f"http://{http}"] = subprocess.Popen(command)
        cluster.restarted += newcomers.values()
        wait_until(lambda: len(members(cluster)) == 5, "two more nodes")

        seq = cluster.submit(fit, POINT, nodes=5, **SLOW)
        wait_until(lambda: history(cluster, fit)[seq]["state"] != "queued", "a gang")
        url, process = newcomers.popitem()
        assert cluster.request("POST", f"/v1/nodes/{members(cluster)[url]['id']}/leave")["leaving"]
        report = cluster.result(fit, seq)["report"]
        assert (report["nodes"], report["nodes_lost"]) == (5, 0)
        assert process.wait(60) == 0

        os.kill(cluster.nodes[0]["pid"], signal.SIGTERM)
        wait_until(lambda: set(members(cluster, 1)) == {*cluster.urls[1:], *newcomers}, "a seed to leave")
        assert cluster.evaluate(fit, POINT, node=1, nodes=3)["state"] == "saved"
