"""Every route of the OpenAPI description has its check of the token and its share. One that is not here fails."""

import json
import re
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster, metric, wait_until

sys.path.append(str(Path(__file__).parent / "bugs/lib"))
from _access_crowd import crowd, fit_with_a_stored_page, small_work, upload_in_parts, with_labels  # noqa: E402
from _access_http import call, connect, exchange  # noqa: E402
from _security import PARAMETERS, Analyst, answer_on, begin_request, peak_mib, table  # noqa: E402

MEMORY_MIB = 512
# Of the 168 connections that one analyst may keep on each of the three nodes.
CLIENTS = 3 * 150
NOWHERE = 2**50

ANYONE, ANALYSTS, OPERATORS = "anyone", "analysts", "operators"
QUESTION = {"read": {"columns": [{"name": name, "uses": ["number"]} for name in ("x", "y", "value")]}}
LONG_MEANING = {"response": ["a"] * 1000}
# Who may use each route, what stands for its first `{}`, and its body. A thing of the `stock` is named by its key.
ROUTES = {
    "GET /v1/ready": (ANYONE, None, None),
    "POST /v1/datasets": (ANALYSTS, None, table(2000)),
    "GET /v1/datasets": (ANALYSTS, None, None),
    "DELETE /v1/datasets/{id}": (ANALYSTS, "spare dataset", None),
    "GET /v1/datasets/{id}/content": (ANALYSTS, "dataset in parts", None),
    "GET /v1/datasets/{id}/centre": (ANALYSTS, "dataset in parts", None),
    "POST /v1/uploads": (ANALYSTS, None, {"parts": 1024}),
    "GET /v1/uploads": (ANALYSTS, None, None),
    "GET /v1/uploads/{id}": (ANALYSTS, "upload", None),
    "POST /v1/uploads/{id}/parts/{part}": (ANALYSTS, "upload", table(2000)),
    "POST /v1/uploads/{id}/finish": (ANALYSTS, "upload", None),
    "DELETE /v1/uploads/{id}": (ANALYSTS, NOWHERE, None),
    "POST /v1/tables": (ANALYSTS, None, json.dumps(QUESTION).encode() + b"\n" + table(2000)),
    "DELETE /v1/loans/{name}": (ANALYSTS, "any", None),
    "GET /v1/covariances": (ANALYSTS, None, None),
    "GET /v1/covariances/{name}": (ANALYSTS, "matern", None),
    "POST /v1/fits": (ANALYSTS, None, lambda stock: {"dataset": stock["dataset"]}),
    "GET /v1/fits": (ANALYSTS, None, None),
    "GET /v1/fits/{id}": (ANALYSTS, "long fit", None),
    "GET /v1/fits/{id}/history": (ANALYSTS, "long fit", None),
    "GET /v1/fits/{id}/evaluations": (ANALYSTS, "long fit", None),
    "GET /v1/fits/{id}/evaluations/{seq}": (ANALYSTS, "long fit", None),
    "GET /v1/fits/{id}/evaluations/{seq}/trace": (ANALYSTS, "fit", None),
    "GET /v1/fits/{id}/evaluations/{seq}/tiles": (ANALYSTS, "long fit", None),
    "POST /v1/fits/{id}/evaluations": (ANALYSTS, "fit", {"parameters": PARAMETERS}),
    "POST /v1/fits/{id}/evaluations/{seq}/cancel": (ANALYSTS, "long fit", None),
    "POST /v1/fits/{id}/cancel": (ANALYSTS, "fit", None),
    "DELETE /v1/fits/{id}": (ANALYSTS, "fit", None),
    "POST /v1/scores": (ANALYSTS, None, struct.pack("<4d", 1, 1.1, 1, 0) * 8000),
    "POST /v1/transfers": (ANALYSTS, None, {"from": LONG_MEANING, "to": LONG_MEANING, "parameters": ["nugget"] * 80}),
    "GET /v1/quotas": (ANALYSTS, None, None),
    "GET /v1/status": (ANALYSTS, None, None),
    "GET /v1/runs": (ANALYSTS, None, None),
    "GET /metrics": (ANALYSTS, None, None),
    "GET /metrics/cluster": (ANALYSTS, None, None),
    "GET /v1/tokens": (OPERATORS, None, None),
    "POST /v1/tokens": (OPERATORS, None, {"name": "back door"}),
    "DELETE /v1/tokens/{id}": (OPERATORS, NOWHERE, None),
    "POST /v1/tokens/{id}/confirm": (OPERATORS, NOWHERE, None),
    "POST /v1/quotas": (OPERATORS, None, {"name": "nobody", "fits": 1}),
    "DELETE /v1/quotas/{name}": (OPERATORS, "nobody", None),
    "POST /v1/nodes/{id}/leave": (OPERATORS, NOWHERE, None),
    "DELETE /v1/nodes/{id}": (OPERATORS, NOWHERE, None),
    "GET /v1/backup/ledger": (OPERATORS, None, None),
    "GET /v1/backup/datasets/{id}": (OPERATORS, "dataset", None),
    "DELETE /v1/backup/holds/{id}": (OPERATORS, NOWHERE, None),
}


@pytest.fixture
def cluster(tmp_path):
    with Cluster(3, tmp_path, flags=["--memory", f"{MEMORY_MIB}MiB"]) as running:
        paths = running.request("GET", "/v1/openapi.json")["paths"]
        assert {f"{method.upper()} {path}" for path, item in paths.items() for method in item} == set(ROUTES)
        yield running


def lay_in_stock(eve, parts):
    stock = {"dataset": eve.upload(table(40)), "spare dataset": eve.upload(table(41))}
    stock["dataset in parts"] = upload_in_parts(eve, 1, parts)[0]
    stock["upload"] = eve.request("POST", "/v1/uploads", {"parts": 1024})["id"]
    stock["fit"] = eve.request("POST", "/v1/fits", {"dataset": stock["dataset"]})["id"]
    assert eve.evaluate(stock["fit"], 120, trace=True)["state"] == "saved"
    return stock | {"long fit": fit_with_a_stored_page(eve)}


def request_to(route, stock):
    """Its method, its path and its body."""
    (method, template), (_, subject, body) = route.split(), ROUTES[route]
    subject, body = stock.get(subject, subject), body(stock) if callable(body) else body
    path = template.format(id=subject, name=subject, seq=0, part=1)
    return method, path, json.dumps(body).encode() if isinstance(body, dict) else body or b""


def status_of(analyst, method, path, body):
    """A node may refuse a request, and close its connection, before all of the body has been sent."""
    return call(analyst.cluster, analyst.token, method, path, body[:4096])[0]


def test_every_route_checks_its_token_before_and_while_it_works(cluster):
    eve, bob = Analyst(cluster, "eve"), Analyst(cluster, "bob")
    stock = lay_in_stock(eve, parts=2)

    def record():
        datasets = [it["id"] for it in eve.request("GET", "/v1/datasets")["datasets"]]
        listings = [eve.request("GET", f"/v1/{it}") for it in ("fits", "uploads")]
        return datasets, listings, cluster.request("GET", "/v1/tokens")

    before = record()
    for route, (allowed, subject, _) in ROUTES.items():
        method, path, body = request_to(route, stock)
        for token in None, "cholla_" + "0" * 40:
            assert call(cluster, token, method, path, body[:4096])[0] == (200 if allowed == ANYONE else 401), route
        if allowed == ANYONE:
            continue
        if allowed == OPERATORS or subject in stock:
            assert status_of(bob, method, path, body) == (403 if allowed == OPERATORS else 404), route

        # The node knows this token from the connection's last request, and has had no time to hear of its end.
        leaked, connection = Analyst(cluster, "eve", operator=allowed == OPERATORS), connect(cluster)
        assert exchange(connection, leaked.token, "GET", "/v1/covariances")[0] == 200
        unfinished = begin_request(leaked, method, path, body, withheld=1) if body else None
        cluster.request("DELETE", f"/v1/tokens/{leaked.token_id}")
        assert exchange(connection, leaked.token, method, path, body[:4096])[0] == 401, route
        connection.close()
        assert not unfinished or answer_on(unfinished)[0] == 401, route
    assert record() == before
    wait_until(lambda: metric(cluster, "request_bytes") == 0, "the requests' memory")


def test_a_body_that_stalls_is_ended_by_the_revocation_alone(cluster):
    """No other request tells the node of it. A body that is merely too slow would be `unavailable`."""
    stock, begun = lay_in_stock(Analyst(cluster, "eve"), parts=2), {}
    for route in (route for route, (_, _, body) in ROUTES.items() if body):
        leaked = Analyst(cluster, "eve", operator=ROUTES[route][0] == OPERATORS)
        begun[route] = begin_request(leaked, *request_to(route, stock), node=len(begun) % 3, withheld=1)
        # This only lets the request begin. One that has not is refused as well.
        time.sleep(0.2)
        cluster.request("DELETE", f"/v1/tokens/{leaked.token_id}")
    assert {route: answer_on(it)[0] for route, it in begun.items()} == dict.fromkeys(begun, 401)


def test_under_a_flood_on_any_route_another_analyst_is_served(cluster):
    ann, eve, boss = Analyst(cluster, "ann"), Analyst(cluster, "eve"), Analyst(cluster, "boss", operator=True)
    stock, own = lay_in_stock(eve, parts=256), fit_with_a_stored_page(ann)
    leader, tokens = ann.request("GET", "/v1/status")["leader"], {ANALYSTS: eve.token, OPERATORS: boss.token}
    floods = [(tokens.get(allowed), *request_to(route, stock)) for route, (allowed, _, _) in ROUTES.items()]
    floods.append((eve.token, "GET", f"/v1/fits/{eve.open_fit(with_labels(300))}?wait=300", b""))
    for nth, (token, method, path, body) in enumerate(floods):
        route, node = f"{method} {path}", nth % 3
        with crowd(cluster.urls, token, method, path, CLIENTS, body) as flood:
            flood.await_answers()
            # This only lets the polls take what they take, which they do after their first second.
            time.sleep(3 * ("?wait" in path))
            small_work(ann, node, seed=nth)
            assert ann.request("GET", f"/v1/fits/{own}/evaluations/0", node=node)["state"] == "saved", route
        assert "500" not in flood, route
        assert ann.request("GET", "/v1/status")["leader"] == leader, route
        assert max(peak_mib(cluster, node) for node in range(3)) <= MEMORY_MIB, route
    for node in range(3):
        wait_until(lambda node=node: metric(cluster, "request_bytes", node) == 0, "the requests' memory")


def test_the_leaders_traffic_does_not_grow_with_the_requests_that_need_no_token(cluster):
    """A node checks its readiness at most 20 times a second. That and the heartbeats are far below the bound."""
    urls = {node["role"]: node["url"] for node in cluster.request("GET", "/v1/status")["nodes"]}
    leader, began = cluster.urls.index(urls["leader"]), time.monotonic()
    before = metric(cluster, "received_bytes_total", leader)
    with crowd([urls["voter"]], None, "GET", "/v1/ready", 200) as flood:
        flood.await_answers(10_000)
    received = metric(cluster, "received_bytes_total", leader) - before
    assert flood["200"] >= 9000 and received < 100_000 * (time.monotonic() - began)


def test_many_threads_on_one_token_are_not_refused(cluster):
    ann = Analyst(cluster, "ann")
    with ThreadPoolExecutor(90) as pool:
        list(pool.map(lambda nth: small_work(ann, seed=nth), range(270)))


def test_the_metrics_tell_an_analyst_nothing_of_the_size_of_anothers_dataset(tmp_path):
    def gauges(analyst):
        lines = analyst.request("GET", "/metrics").splitlines()
        names = "peak_sites|admitted_bytes|reserved_bytes|cached_bytes|request_bytes"
        return [line for line in lines if re.match(f"cholla_({names}) ", line)]

    with Cluster(1, tmp_path, flags=["--memory", "2GiB"]) as cluster:
        ann, bob, seen = Analyst(cluster, "ann"), Analyst(cluster, "bob"), []
        for rows in 345, 678:
            assert ann.evaluate(ann.open_fit(table(rows)), 120)["state"] == "saved"
            wait_until(lambda: metric(cluster, "reserved_bytes") == metric(cluster, "runs") == 0, "the run's end")
            assert metric(cluster, "peak_sites") == rows
            seen.append(gauges(bob))
        assert seen[0] == seen[1] and len(seen[0]) == 4


def test_no_handler_has_a_way_round_its_share():
    """The compiler cannot forbid these, and each would give a request a thread or a body that nothing counts."""
    allowed = {
        r"\b(blocking|interruptible|spawn_blocking|thread::spawn)\(": {"app.rs"},
        r"\bState<": {"gate.rs", "metrics.rs", "ready.rs", "rounds.rs"},
        r"\b(body: (Body|Bytes|String)|: Request\b)": {"body.rs", "extract.rs", "gate.rs", "metrics.rs", "pacing.rs"},
        r"\bApp::new\(": {"gate.rs"},
    }
    sources = {it.name: it.read_text() for it in (Path(__file__).parents[1] / "crates/node/src/http").glob("*.rs")}
    for pattern, files in allowed.items():
        assert {name for name, text in sources.items() if re.search(pattern, text)} <= files, pattern
