"""Datasets that come in parts."""

import gzip
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster, as_flags, copies, printed, refusal, wait_until
from old_folders import download
from samples import POINT, sites

HEADER, *ROWS = sites(600).splitlines(keepends=True)


def split(count, header=HEADER, rows=ROWS):
    return [header + b"".join(rows[len(rows) * k // count : len(rows) * (k + 1) // count]) for k in range(count)]


def padded(rows):
    """With a label, and long enough for each of three parts to have a typed form."""
    notes = b",".join([b"n" * 3000] * 2)
    return [b"%s,day %d,%s\n" % (row.strip(), nth % 3, notes) for nth, row in enumerate(rows)]


def begin(cluster, parts, query="", **options):
    return "/v1/uploads/" + cluster.request("POST", f"/v1/uploads{query}", {"parts": parts}, **options)["id"]


def send(cluster, path, parts, numbers=None, nodes=None, **options):
    nodes = nodes or range(len(cluster.nodes))

    def one(k):
        return cluster.request("POST", f"{path}/parts/{k}", parts[k - 1], node=nodes[k % len(nodes)], **options)

    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(one, numbers or range(1, len(parts) + 1)))


def upload(cluster, parts, **options):
    send(cluster, path := begin(cluster, len(parts), **options), parts, **options)
    return cluster.request("POST", f"{path}/finish", **options)["id"]


def loglik(cluster, dataset, node=0, **fields):
    return cluster.evaluate(cluster.new_fit(dataset, node), POINT, node, **fields)["loglik"]


def listed(cluster, dataset, node=0):
    return next(it for it in cluster.request("GET", "/v1/datasets", node=node)["datasets"] if it["id"] == dataset)


def storage_used(cluster):
    return [it["used"]["storage"] for it in cluster.request("GET", "/v1/quotas")["accounts"]]


def held(cluster, node):
    return sorted(path.read_bytes() for path in copies(cluster)[node])


def assert_nothing_is_left(cluster):
    assert cluster.request("GET", "/v1/uploads")["uploads"] == []
    wait_until(lambda: not any(copies(cluster)), "the parts to be erased")
    wait_until(lambda: not any(storage_used(cluster)), "the storage to be free")


@pytest.fixture
def cluster(tmp_path):
    with Cluster(5, tmp_path / "cluster") as cluster:
        yield cluster


def test_parts_are_the_same_data_as_one_file_and_are_parsed_once(cluster):
    header, rows = HEADER.strip() + b",day,a,b\n", padded(ROWS)
    parts = split(3, header, rows)
    parts[1] = gzip.compress(parts[1])
    dataset, whole = upload(cluster, parts), cluster.upload(header + b"".join(rows))
    for fields in {}, {"replicate": "day"}, {"mean": {"covariates": ["x"]}}:
        assert loglik(cluster, dataset, nodes=5, tile=64, **fields) == loglik(cluster, whole, tile=64, **fields)
    for it in dataset, whole:
        error = cluster.evaluate(cluster.new_fit(it), POINT, mean={"covariates": ["day"]})["error"]
        assert error["code"] == "invalid_input" and 'row 1, column `day`: "day 0"' in error["message"]
    assert not any("parsed a file" in log.read_text() for log in cluster.directory.glob("node-*.log"))
    assert all(download(cluster, dataset, node) == b"".join(parts) for node in range(5))
    assert upload(cluster, parts) == dataset and upload(cluster, [header + b"".join(rows)]) == whole


def test_an_upload_goes_on_after_its_nodes_are_lost(cluster):
    parts = split(20)
    send(cluster, path := begin(cluster, 20), parts, range(2, 12))
    assert "part 1 has not" in refusal(cluster.request, "POST", f"{path}/finish?missing=none").message
    for node in range(5):
        cluster.kill(node)
    shutil.rmtree(Path(cluster.nodes[4]["data"], "datasets"), ignore_errors=True)
    for step in cluster.start, cluster.await_ready:
        for node in range(5):
            step(node)
    missing = [1, *range(12, 21)]
    wait_until(lambda: cluster.request("GET", path)["missing"] == missing, "the holders to check their parts")
    assert refusal(send, cluster, path, parts[::-1], [2]).code == "conflict"
    send(cluster, path, parts, missing)
    first, again = (cluster.request("POST", f"{path}/finish", node=node, key="once") for node in (1, 2))
    assert first == again and first["n"] == len(ROWS)
    wait_until(lambda: listed(cluster, first["id"])["copies"] >= 4, "four copies of each part")
    assert download(cluster, first["id"]) == b"".join(parts)


def test_damaged_and_lost_parts_are_repaired_backed_up_and_deleted(cluster, tmp_path):
    parts = split(3, HEADER.strip() + b",day,a,b\n", padded(ROWS))
    dataset, sharing = upload(cluster, parts), upload(cluster, parts[1:])
    before = loglik(cluster, dataset)
    cluster.request("DELETE", f"/v1/datasets/{sharing}")
    for _ in range(2):
        wait_until(lambda: listed(cluster, dataset)["copies"] >= 3, "three copies")
        first, second, *_ = (node for node, files in enumerate(copies(cluster)) if len(files) == 3)
        for path in copies(cluster)[first]:
            path.write_bytes(path.read_bytes().replace(b"7", b"1"))
        for node in first, second:
            cluster.kill(node)
        shutil.rmtree(Path(cluster.nodes[second]["data"], "datasets"))
        for node in first, second:
            cluster.restart(node)
        for node in first, second:
            wait_until(lambda node=node: held(cluster, node) == sorted(parts), "new copies")
        assert loglik(cluster, dataset, nodes=5) == before

    send(cluster, unfinished := begin(cluster, 2), split(2), [1])
    printed("backup", tmp_path / "backup", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
    printed("restore", tmp_path / "backup", "--dir", tmp_path / "new", "--nodes", 3)
    with Cluster(3, tmp_path / "new") as restored:
        wait_until(lambda: listed(restored, dataset)["copies"] == 3, "three copies")
        assert download(restored, dataset, 2) == b"".join(parts) and loglik(restored, dataset) == before
        for fit in restored.request("GET", "/v1/fits")["fits"]:
            restored.request("DELETE", f"/v1/fits/{fit['id']}")
        restored.request("DELETE", f"/v1/datasets/{dataset}")
        assert_nothing_is_left(restored)
    assert cluster.request("GET", unfinished)["missing"] == [2]


def test_bad_input_in_the_last_part_is_named_and_leaves_nothing(cluster):
    for last, complaint in [
        (HEADER + b"0,0,1\n0,1,one\n", 'part 4: row 2, column `value`: "one"'),
        (b"y,x,value\n0,0,1\n", "part 4: its header differs"),
        (HEADER, "part 4: the file has a header but no rows"),
    ]:
        parts = [*split(3), last]
        send(cluster, path := begin(cluster, 4), parts, [1, 2, 3])
        refused = refusal(send, cluster, path, parts, [4])
        assert refused.code == "invalid_input" and complaint in refused.message
        assert_nothing_is_left(cluster)
    # A code shows only beside the other rows.
    assert 'row 601, column `value`: "999"' in refusal(upload, cluster, [*split(3), HEADER + b"0.5,0.5,999\n"]).message
    send(cluster, begin(cluster, 2, "?loan=mine"), split(2), [2])
    cluster.request("DELETE", "/v1/loans/mine")
    assert_nothing_is_left(cluster)


def test_an_upload_is_its_owners_alone_and_within_limits(cluster):
    ann, bob = ({"token": cluster.request("POST", "/v1/tokens", {"name": name})["token"]} for name in ("ann", "bob"))
    parts = split(3, HEADER.strip() + b",day,a,b\n", padded(ROWS))
    cluster.request("POST", "/v1/quotas", {"name": "ann", "storage": sum(map(len, parts))})
    send(cluster, path := begin(cluster, 3, **ann), parts, **ann)
    for method, rest in ("GET", ""), ("POST", "/parts/1"), ("POST", "/finish"):
        assert refusal(cluster.request, method, path + rest, **bob).code == "not_found"
    cluster.request("DELETE", path, **bob)
    assert {refusal(cluster.request, "POST", f"{path}/parts/{k}", b"", **ann).code for k in (0, 4)} == {"not_found"}
    dataset = cluster.request("POST", f"{path}/finish", **ann)["id"]
    assert upload(cluster, parts, **ann) == dataset
    assert refusal(upload, cluster, split(2), **ann).code == "over_quota"
    assert {refusal(begin, cluster, count).code for count in (0, 1025)} == {"invalid_input"}


def test_the_shell_sends_a_long_file_in_parts(cluster, tmp_path):
    header = HEADER.strip() + b",note" * 10 + b"\n"
    rows = [row.strip() + (b"," + b"n" * 4000) * 10 + b"\n" for row in ROWS]
    (tmp_path / "long.csv").write_bytes(header + b"".join(rows))
    where = dict(env={"CHOLLA_TOKEN": cluster.token})
    fit = printed("fit", tmp_path / "long.csv", "--server", cluster.urls[0], **where)
    assert download(cluster, fit["dataset"]).count(header) == 3
    assert download(cluster, fit["dataset"]).replace(header, b"") == b"".join(rows)
    answer = printed("loglik", tmp_path / "long.csv", *as_flags(POINT), "--server", cluster.urls[1], **where)
    assert answer["loglik"] == loglik(cluster, cluster.upload(HEADER + b"".join(ROWS)))


def test_a_gang_asks_the_leader_only_once_for_the_parts_of_a_large_dataset(cluster):
    header, *rows = sites(80_000).splitlines(keepends=True)
    dataset, whole = upload(cluster, split(11, header, rows)), cluster.upload(header + b"".join(rows))
    fit = cluster.new_fit(dataset)
    first, later = (cluster.evaluate(fit, POINT | {"range": it}, nodes=5) for it in (POINT["range"], 0.101))
    assert first["report"]["nodes"] == later["report"]["nodes"] == 5
    assert first["loglik"] == loglik(cluster, whole, nodes=5)
    logs = "".join(log.read_text() for log in cluster.directory.glob("node-*.log"))
    assert logs.count("asking the leader for a dataset's parts") == 1
