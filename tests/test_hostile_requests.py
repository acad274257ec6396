"""What one analyst sends harms neither a node nor another user's listings and terminal."""

import json
from pathlib import Path

import pytest
from cluster import Cluster, cholla, printed, refusal, wait_until
from samples import POINT, sites


def access(cluster):
    return {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}


def peak_mib(cluster):
    return int(Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def nested(depth):
    return json.loads('{"":' * depth + "0" + "}" * depth)


@pytest.mark.parametrize("field", ["gradient", "tile", "covariance"])
def test_a_long_body_takes_no_more_than_was_reserved_for_it(tmp_path, field):
    # Lists of lists were buffered, and an error spelled out every character of its string.
    text = b"[" + b",".join([b"[" * 100 + b"]" * 100] * 55_000) + b"]" if field == "gradient" else b'"%s"' % (b"\x7f" * (11 << 20))
    with Cluster(1, tmp_path, flags=["--memory", "2GiB"]) as cluster:
        path, before = f"/v1/fits/{cluster.new_fit(cluster.upload(sites(10)))}/evaluations", peak_mib(cluster)
        body = b'{"parameters": %s, "%s": %s}' % (json.dumps(POINT).encode(), field.encode(), text)
        refused = refusal(cluster.request, "POST", path, body)
        assert refused.code == "invalid_input" and len(refused.message) < 2000
        assert peak_mib(cluster) - before < 40


def test_data_comes_back_as_it_was_sent_or_is_refused(cluster):
    dataset = cluster.upload(sites(30))
    for data in [nested(32), {"é\n": [0.1, -1e-300, 2**63, None]}, "text"]:
        fit = cluster.new_fit(dataset, optimize={"data": data})
        assert next(it["data"] for it in printed("fits", env=access(cluster))["fits"] if it["id"] == fit) == data
    for data in [nested(33), {"$serde_json::private::RawValue": "1"}, {"a": 1, "$serde_json::private::RawValue": 1}, "\ud800", 10**400]:
        assert refusal(cluster.new_fit, dataset, optimize={"data": data}).code == "invalid_input"


def test_the_deepest_data_that_is_taken_does_not_fill_a_node(tmp_path):
    with Cluster(1, tmp_path, flags=["--memory", "512MiB"]) as cluster:
        search = {"dataset": cluster.upload(sites(20_000)), "optimize": {"data": [nested(31)] * 100}}
        for _ in range(256):
            cluster.request("POST", "/v1/fits", json.dumps(search, separators=",:").encode())
        assert peak_mib(cluster) <= 512


def test_no_name_reaches_a_terminal_with_its_escapes(cluster):
    name = "a\x1b]0;title\x07\x9b2Jb"
    header, *rows = sites(40).decode().splitlines()
    dataset = cluster.upload("\n".join([f"{header},{name}", *(f"{row},{i % 7}" for i, row in enumerate(rows))]))
    fit = cluster.new_fit(dataset, optimize={"mean": {"covariates": [name]}})
    wait_until(lambda: cluster.request("GET", f"/v1/fits/{fit}?wait=5")["state"] == "done", "the fit", 300)
    text, as_json = (cholla("fits", "follow", fit, *flags, env=access(cluster)) for flags in ([], ["--json"]))
    missing = cholla("fits", "follow", name, "--server", f"{name}://", env=access(cluster))
    for done in (text, as_json, missing):
        assert not set(done.stdout + done.stderr) & set("\x1b\x07\x9b")
    assert r"a\u001b]0;title\u0007\u009b2Jb" in text.stdout
    assert json.loads(as_json.stdout)["mean"]["covariates"] == [name]


def test_no_name_reaches_a_nodes_log_with_its_escapes(tmp_path):
    name = "a\x1b]0;title\x07\x9b2Jb"
    header, *rows = sites(20).decode().splitlines()
    with Cluster(1, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload("\n".join([f"{header},{name}", *(f"{row},{i}" for i, row in enumerate(rows))])))
        assert cluster.evaluate(fit, POINT, mean={"covariates": [name]}, predict_at=cluster.upload(sites(5)))["state"] == "failed"
        log = Path(cluster.nodes[0]["log"]).read_text()
    assert not set(log) & set("\x1b\x07\x9b") and "]0;title" in log
