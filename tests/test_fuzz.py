"""Hostile bytes on every door. No node may panic, hang, restart or swell, and each must still compute."""

import gzip
import http.client
import json
import os
import random
import socket
import struct
import zlib
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from urllib.parse import quote, urlsplit

import pytest
import sound_inputs
from cluster import Refused, as_flags, cholla
from samples import POINT

ROUNDS = int(os.environ.get("CHOLLA_FUZZ_ROUNDS", 600))
CSV = b"x,y,value\n" + b"".join(b"%.3f,%.3f,%.2f\n" % (i * 0.37 % 1, i * 0.59 % 1, i % 5 - 2) for i in range(24))
NUMBERS = [0, -0.0, 1, -1, 2, 10, 4096, 2**31, 2**63, 2**64 - 1, 2**64, 0.5, 5e-324, 1e-100, 1e-50, 1e50, 1e100, 1e308]
ODDITIES = [*NUMBERS, float("nan"), float("inf"), None, True, "", "1", "double", "\0é" * 900, [], {}, [[[1]]]]
SPLINTERS = [b",", b"\n", b"\r", b'"', b"\0", b"\xff", b"NaN", b"inf", b"1e999", b"1e308", b"-", b"[" * 500, b"9" * 400]


@pytest.fixture
def draw():
    return random.Random(os.environ.get("CHOLLA_FUZZ_SEED", "1"))


@pytest.fixture(autouse=True)
def unharmed(cluster):
    def nodes():
        return cluster.request("GET", "/v1/status")["nodes"]

    before = {node["id"] for node in nodes()}
    yield
    assert {node["id"] for node in nodes()} == before
    assert all(0 < node["peak_rss_bytes"] < 1 << 30 for node in nodes())
    assert not any("panicked" in Path(node["log"]).read_text() for node in cluster.nodes)
    assert cluster.evaluate(cluster.new_fit(cluster.upload(CSV)), POINT, nodes=3, tile=8)["state"] == "saved"


def mangle(draw, data):
    data = bytearray(data)
    for _ in range(draw.randint(1, 4)):
        start = draw.randrange(len(data) + 1)
        data[start : start + draw.choice([0, 1, 1, 5, 50])] = draw.choice([b"", draw.randbytes(1), *SPLINTERS])
    return bytes(data)


def distort(draw, value):
    if isinstance(value, list) and draw.random() < 0.9:
        nth = draw.randrange(len(value))
        return [*value[:nth], *[distort(draw, value[nth])] * draw.choice([0, 1, 1, 1]), *value[nth + 1 :]]
    if not isinstance(value, dict) or draw.random() < 0.03:
        return draw.choice(draw.choice([NUMBERS, ODDITIES]))
    name = draw.choice(list(value))
    return value | {name: distort(draw, value[name])}


def send(cluster, *request, **keywords):
    """The answer, or None for a refusal, which must have the documented shape and blame the client."""
    try:
        return cluster.request(*request, **keywords)
    except Refused as refused:
        assert 400 <= refused.status < 500 and refused.message and not refused.retryable, request


def assert_ends_soundly(cluster, fit, seq):
    evaluation = cluster.result(fit, seq, seconds=60)
    if evaluation["state"] == "saved":
        assert isinstance(evaluation["loglik"], float) and evaluation["error_bound"] <= 1e-8
    else:
        assert evaluation["error"]["code"] in ("not_positive_definite", "inaccurate", "too_large"), evaluation


def test_json_bodies(cluster, draw):
    dataset = cluster.upload(CSV)
    fit = cluster.new_fit(dataset)
    evaluation = {"parameters": POINT, "precision": "mixed", "tile": 8, "nodes": 2, "trace": False}
    search = {"start": POINT, "fixed": {"nugget": 0.1}, "max_evaluations": 4, "tile": 16}
    doors = [(f"/v1/fits/{fit}/evaluations", evaluation)] * 3
    doors += [("/v1/fits", {"dataset": dataset, "optimize": search}), ("/v1/tokens", {"name": "a", "operator": False})]
    for _ in range(ROUNDS):
        path, body = draw.choice(doors)
        body = json.dumps(distort(draw, body)).encode() if draw.random() < 0.8 else mangle(draw, json.dumps(body).encode())
        answer = send(cluster, "POST", path, body, draw.randrange(3)) or {}
        if "seq" in answer:
            assert_ends_soundly(cluster, fit, answer["seq"])
        elif answer.get("state") == "running":
            assert cluster.request("GET", f"/v1/fits/{answer['id']}?wait=60")["state"] in ("done", "failed")


def test_paths_queries_and_keys(cluster, draw):
    fit = cluster.new_fit(cluster.upload(CSV))
    cluster.evaluate(fit, POINT)
    cluster.request("POST", f"/v1/fits/{fit}/cancel")
    paths = list(cluster.request("GET", "/v1/openapi.json")["paths"])

    def odd():
        return quote(str(draw.choice(ODDITIES)))

    for _ in range(ROUNDS):
        named = {"id": draw.choice([fit, "-" + odd(), "99999" + odd()]), "seq": draw.choice([0, odd()])}
        path = draw.choice(paths).format(**named, name=named["id"], part=named["seq"])
        query = "&".join(f"{name}={odd()}" for name in draw.sample(["wait", "ended", "from", "x"], draw.randint(0, 2)))
        method, key = draw.choice(["GET", "GET", "POST", "DELETE", "PUT"]), draw.choice([None, odd()])
        send(cluster, method, f"{path}?{query}", node=draw.randrange(3), key=key)


def test_uploads(cluster, draw):
    for _ in range(ROUNDS):
        csv = draw.choice([CSV, CSV.replace(b"x,y", b"lon,lat")])
        body = draw.choice([mangle(draw, csv), gzip.compress(mangle(draw, csv)), mangle(draw, gzip.compress(csv, mtime=0))])
        if dataset := send(cluster, "POST", "/v1/datasets", body, draw.randrange(3)):
            fit = cluster.new_fit(dataset["id"])
            assert_ends_soundly(cluster, fit, cluster.submit(fit, POINT))


def test_uploads_of_doubles(cluster, draw):
    body = b"x,y,value\n" + struct.pack("<72d", *(nth * 0.37 % 1 for nth in range(72)))
    for _ in range(ROUNDS // 4):
        columns = draw.choice([3, 3, 3, quote(str(draw.choice(ODDITIES)))])
        if dataset := send(cluster, "POST", f"/v1/datasets?doubles={columns}", spoil(draw, body), draw.randrange(3)):
            fit = cluster.new_fit(dataset["id"])
            assert_ends_soundly(cluster, fit, cluster.submit(fit, POINT))
            cluster.request("DELETE", f"/v1/fits/{fit}")
            cluster.request("DELETE", f"/v1/datasets/{dataset['id']}")


def spoil(draw, data):
    """As often as not it keeps the length, which a binary format needs to be read far."""
    place = draw.randrange(len(data))
    return draw.choice([mangle(draw, data), data[:place] + draw.randbytes(1) + data[place + 1 :]])


@pytest.mark.parametrize("parser", sound_inputs.TABLES)
def test_tables(cluster, draw, parser):
    def read(body):
        connection = http.client.HTTPConnection(urlsplit(draw.choice(cluster.urls)).netloc, timeout=600)
        connection.request("POST", "/v1/tables", body, {"Authorization": f"Bearer {cluster.token}"})
        with closing(connection), connection.getresponse() as answer:
            return answer.status, json.loads(answer.readline()), answer.read()

    bodies = sound_inputs.TABLES[parser]()
    assert [answer for status, answer, _ in map(read, bodies) if status != 200] == []
    for _ in range(ROUNDS // 4):
        question, file = draw.choice(bodies).split(b"\n", 1)
        if draw.random() < 0.3:
            question = json.dumps(distort(draw, json.loads(question))).encode()
        elif parser == "workbook":
            members, name = sound_inputs.workbook_members(), draw.choice(["xl/worksheets/sheet1.xml", "xl/styles.xml"])
            file = sound_inputs.zipped(members | {name: spoil(draw, members[name])})
        else:
            file = spoil(draw, file)
        status, answer, doubles = read(question + b"\n" + file)
        if status == 200:
            assert len(doubles) == 8 * (answer["rows"] or 0) * sum(not it["unchanged"] for it in answer["columns"])
        else:
            assert answer["error"]["code"] in ("invalid_input", "too_large"), answer
            assert "crash" not in answer["error"]["message"], (question, file)


def test_questions_of_kriging(cluster, draw):
    fit = cluster.new_fit(cluster.upload(sound_inputs.dataset()[0]))
    path, questions = f"/v1/fits/{fit}/evaluations", sound_inputs.evaluations()
    for question in questions:
        assert cluster.evaluate(fit, **question)["state"] == "saved"
    for _ in range(ROUNDS // 2):
        question = distort(draw, draw.choice([*questions, *[questions[0]] * 3]))
        if answer := send(cluster, "POST", path, json.dumps(question).encode(), draw.randrange(3)):
            evaluation = cluster.result(fit, answer["seq"])
            assert evaluation["state"] == "saved" or evaluation["error"]["code"] != "internal", question


def test_polygons(cluster, draw, tmp_path):
    ring = [[0, 0], [1, 0], [1, 1], [0, 1], [0, 0]]
    feature = {"type": "Feature", "properties": {"name": "a"}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    sound = {"type": "FeatureCollection", "features": [feature]}
    data, polygons = tmp_path / "data.csv", tmp_path / "polygons.geojson"
    data.write_bytes(CSV)

    def predict(content):
        polygons.write_bytes(content)
        flags = [*as_flags(POINT), "--at", data, "--polygons", polygons, "--regions", "name"]
        return cholla("predict", data, *flags, env={"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token})

    assert (ended := predict(json.dumps(sound).encode())).returncode == 0, ended.stderr
    for _ in range(ROUNDS // 10):
        shape = feature | {"geometry": {"type": "Polygon", "coordinates": distort(draw, [ring])}}
        content = json.dumps(draw.choice([distort(draw, sound), sound | {"features": [shape]}])).encode()
        ended = predict(content := draw.choice([content, content, mangle(draw, content)]))
        assert ended.returncode in (0, 1) and "panicked" not in ended.stderr, content


@pytest.mark.parametrize("filler", [b"0", b",", b"\n", b"0,0,0\n"])
def test_a_gzip_bomb_is_refused(cluster, filler):
    member = zlib.compress(filler * ((8 << 20) // len(filler)), wbits=31)
    assert send(cluster, "POST", "/v1/datasets", gzip.compress(CSV) + member * 512) is None


@pytest.mark.parametrize("path", ["/v1/datasets", "/v1/fits"])
def test_a_huge_body_is_refused_before_it_has_come(cluster, path):
    connection = http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc, timeout=60)
    connection.request("POST", path, b" " * 100_000, {"Authorization": f"Bearer {cluster.token}", "Content-Length": 2**50})
    response = connection.getresponse()
    assert (response.status, json.load(response)["error"]["code"]) == (413, "too_large")


def connect(address):
    host, port = address.removeprefix("http://").split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def throw(address, data):
    """Sends bytes and hangs up. The other end must hang up too."""
    with connect(address) as stream, suppress(ConnectionError):
        stream.sendall(data)
        with suppress(OSError):
            stream.shutdown(socket.SHUT_WR)
        while stream.recv(1 << 16):
            pass


def test_raw_http(cluster, draw):
    head = f"POST /v1/datasets HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.token}\r\n".encode()
    sound = [head + b"Content-Length: 9\r\n\r\nx,y,value", head + b"Transfer-Encoding: chunked\r\n\r\n3\r\nx,y\r\n0\r\n\r\n"]
    for _ in range(ROUNDS):
        throw(draw.choice(cluster.urls), mangle(draw, draw.choice(sound)))
    throw(cluster.urls[0], head + b"Padding: " + b"a" * (8 << 20))


def test_the_node_port(cluster, draw):
    addresses = [node["address"] for node in cluster.request("GET", "/v1/status")["nodes"]]
    for _ in range(ROUNDS):
        length = draw.choice([0, 1, 7, 28, 64, 200, 70_000])
        throw(draw.choice(addresses), draw.choice([draw.randbytes(length), b"\xff" * length, bytes(length)]))


def test_idle_strangers_keep_no_one_out(cluster):
    addresses = [node["address"] for node in cluster.request("GET", "/v1/status")["nodes"]]
    with ExitStack() as strangers:
        for address in (addresses + cluster.urls) * 100:
            strangers.enter_context(connect(address)).sendall(b"G")
        assert cluster.evaluate(cluster.new_fit(cluster.upload(CSV + b"2,2,2\n")), POINT, nodes=3)["state"] == "saved"
