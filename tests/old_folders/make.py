"""Makes the folders and a backup of one release. Run it once for each released format, in that release's
sources and with its program:

    cd tests && CHOLLA_BIN=/path/to/cholla python -m old_folders.make format-8

Each kind of record is made twice, once to end up in the snapshot and once in the log after it. The nodes are killed
in the middle of their work.
"""

import gzip
import hashlib
import json
import math
import random
import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import history, printed, refusal, wait_until
from samples import POINT, SLOW, point, sites
from test_parts import begin, send, split, upload

from . import FixedCluster, download

# The ledger takes a snapshot after this many commands.
SNAPSHOT_EVERY = 8192
# Long answers that compress well. Eight of them are enough to make the ledger move results to pages.
ONE_PLACE = {"x": [0.5] * 4096, "y": [0.5] * 4096}
NETWORK = POINT | {"time_range": 2, "static_variance": 1, "drift_variance": 1, "drift_range": 6, "effect_variance": 1}


def finished_work(cluster, name, seed, answers):
    def keyed(path, body):
        key = f"{name}-{len(answers['keyed'])}"
        answer = cluster.request("POST", path, body, key=key)
        answers["keyed"].append({"path": path, "body": body, "key": key, "answer": answer})
        return answer

    token, revoked = (keyed("/v1/tokens", {"name": who}) for who in (name, f"former-{name}"))
    cluster.request("DELETE", f"/v1/tokens/{revoked['id']}")
    own = cluster.request("POST", "/v1/datasets", sites(10, seed), token=token["token"])["id"]
    answers["analysts"].append({"token": token["token"], "dataset": own, "revoked": revoked["token"]})

    dataset = cluster.upload(sites(60, seed) + b"0.5,0.5,1\n0.5,0.5,2\n")
    fit = keyed("/v1/fits", {"dataset": dataset})["id"]
    # The ledger moves results to pages at its next check, so the last of these stay in the record.
    requests = [{"predict": ONE_PLACE}] * 8 + [{}, {"mean": {"reml": True}}, {"precision": "double", "tile": 16}]
    for step, fields in enumerate([{"parameters": POINT | {"nugget": 0}}] + requests):
        body = {"parameters": point(step), **fields}
        path = f"/v1/fits/{fit}/evaluations"
        cluster.result(fit, (cluster.request("POST", path, body) if "predict" in body else keyed(path, body))["seq"])
    optimize = {"mean": {}, "standard_errors": True, "fixed": {"smoothness": 0.5}}
    optimized = keyed("/v1/fits", {"dataset": dataset, "optimize": optimize})["id"]
    wait_until(lambda: cluster.request("GET", f"/v1/fits/{optimized}")["state"] == "done", "the optimizer")

    doomed = cluster.upload(sites(11, seed))
    kept, deleted = cluster.new_fit(doomed), cluster.new_fit(doomed)
    cluster.evaluate(kept, POINT)
    cluster.request("POST", f"/v1/fits/{kept}/cancel")
    cluster.request("DELETE", f"/v1/fits/{deleted}")
    cluster.request("DELETE", f"/v1/datasets/{doomed}")
    answers["ended"] += [fit, optimized, kept]
    answers["open"].append(fit)


def lattice(side):
    """Many rows that compress well."""
    draw = random.Random(3)
    value = lambda x, y: round(3 * math.sin(x / 40) * math.cos(y / 50) + draw.gauss(0, 0.4))
    rows = (f"{x},{y},{value(x, y)},{'-' * 40}\n" for x in range(side) for y in range(side))
    return ("x,y,value,note\n" + "".join(rows)).encode()


def richer_work(cluster, answers):
    """Effects, logarithms and a map. Returns a fit that keeps its predictors, on a dataset in its stored form."""
    rows = sites(80, 4).decode().splitlines()[1:]
    grouped = "x,y,value,group\n" + "".join(f"{row},site {nth % 7}\n" for nth, row in enumerate(rows))
    dataset = cluster.upload(gzip.compress(grouped.encode()))
    fit = cluster.new_fit(dataset)
    for parameters, fields in [
        (POINT | {"effect_variance": 0.2}, {"effects": "group", "gradient": True}),
        (POINT | {"shift": 4}, {"transform": "log", "mean": {}}),
        (POINT, {"predict_at": cluster.upload(sites(30, 5)), "draws": 2}),
    ]:
        assert cluster.evaluate(fit, parameters, **fields)["state"] == "saved"
    optimize = {"effects": "group", "transform": "log", "fixed": {"smoothness": 0.5, "shift": 4}}
    optimized = cluster.new_fit(dataset, optimize=optimize)
    wait_until(lambda: cluster.request("GET", f"/v1/fits/{optimized}")["state"] == "done", "the optimizer")
    answers["ended"] += [fit, optimized]

    anchored = cluster.new_fit(cluster.upload(lattice(284)))
    reports = [cluster.evaluate(anchored, point_on_lattice(step))["report"] for step in range(2)]
    assert reports[1]["predictors_from"] == 0
    return anchored


def varying_work(cluster, answers):
    """Fits whose scale, or whose slope, varies over the map."""
    rows = sites(80, 7).decode().splitlines()[1:]
    heights = "x,y,value,height\n" + "".join(f"{row},{nth % 9 / 8}\n" for nth, row in enumerate(rows))
    dataset = cluster.upload(heights.encode())
    for fields in {"scale": ["height"]}, {"slopes": ["height"], "knots": 0.5}:
        fit = cluster.new_fit(dataset, optimize=fields | {"fixed": {"smoothness": 0.5}})
        wait_until(lambda fit=fit: cluster.request("GET", f"/v1/fits/{fit}")["state"] == "done", "the optimizer")
        answers["ended"].append(fit)


def work_in_parts(cluster, answers):
    """A panel in three parts with a network model, and an upload that lacks its second part."""
    draw, note = random.Random(6), ",".join(["-" * 4000] * 3)
    rows = [f"{k % 5},{k // 5},{hour},{draw.gauss(0, 1):.2f},{note}\n" for hour in range(15) for k in range(20)]
    parts = [("x,y,time,value,a,b,c\n" + "".join(rows[first : first + 100])).encode() for first in (0, 100, 200)]
    fit = cluster.new_fit(upload(cluster, parts))
    assert cluster.evaluate(fit, NETWORK, covariance="network", gradient=True)["state"] == "saved"
    answers["ended"].append(fit)
    answers["network"] = fit
    answers["unfinished"] = begin(cluster, 3)
    send(cluster, answers["unfinished"], split(3), [1, 3])


def near_points(cluster, dataset):
    """A fit with a point, a near one that finds the gradient for their sake, and a near one that uses it."""
    fit = cluster.new_fit(dataset)
    answers = [cluster.evaluate(fit, POINT | {"range": POINT["range"] + step}) for step in (0, 1e-8, -1e-8)]
    assert [it["report"].get("smoothed_from") for it in answers] == [None, 0, 0]
    return fit


def point_on_lattice(step):
    return {"variance": 2.0, "range": 30.0 + step, "smoothness": 0.5, "nugget": 0.2}


def make(cluster):
    answers = {"keyed": [], "analysts": [], "ended": [], "open": []}
    finished_work(cluster, "ann", 1, answers)
    # One evaluation that takes minutes is under way when the snapshot is taken.
    large = cluster.upload(sites(1200))
    endless = cluster.new_fit(large)
    cluster.submit(endless, POINT, precision="double", tile=1, nodes=1)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: refusal(cluster.request, "POST", "/v1/fits/999/cancel"), range(SNAPSHOT_EVERY)))
    cluster.request("POST", f"/v1/fits/{endless}/evaluations/0/cancel")
    answers["ended"].append(endless)
    finished_work(cluster, "bob", 2, answers)
    work_in_parts(cluster, answers)
    anchored = richer_work(cluster, answers)
    varying_work(cluster, answers)
    near = near_points(cluster, large)

    answers["backed_up_busy"] = cluster.new_fit(large)
    for step in range(24):
        cluster.submit(answers["backed_up_busy"], point(step), **SLOW)
    printed("backup", cluster.directory / "backup", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
    assert history(cluster, answers["backed_up_busy"])[-1]["state"] != "saved"
    cluster.result(answers["backed_up_busy"], 23)

    ids = [dataset["id"] for dataset in cluster.request("GET", "/v1/datasets")["datasets"]]
    answers["contents"] = {id: hashlib.sha256(download(cluster, id)).hexdigest() for id in ids}
    optimizing = cluster.new_fit(large, optimize=SLOW | {"max_evaluations": 12, "intervals": ["range"]})
    wait_until(lambda: any(it["state"] == "saved" for it in history(cluster, optimizing)), "a first evaluation")
    busy = cluster.new_fit(large)
    paths = ["/v1/tokens", "/v1/datasets"] + [f"/v1/fits/{fit}" for fit in answers["ended"]]
    paths += [f"/v1/fits/{fit}/evaluations" for fit in answers["ended"]]
    paths += [f"/v1/fits/{fit}/evaluations/{seq}" for fit in answers["open"] for seq in range(12)]
    paths += [f"/v1/fits/{optimizing}/evaluations/0"]
    paths += [f"/v1/fits/{anchored}/evaluations/{seq}" for seq in range(2)]
    paths += [f"/v1/fits/{near}/evaluations/{seq}" for seq in range(3)]
    answers["got"] = {path: cluster.request("GET", path) for path in paths}
    for step in range(12):
        cluster.submit(busy, point(step), **SLOW)
    cluster.submit(busy, POINT, predict={"x": [0.5], "y": [0.5]}, **SLOW)
    cluster.submit(anchored, point_on_lattice(2))
    cluster.submit(near, POINT | {"nugget": POINT["nugget"] + 1e-8})
    assert cluster.request("GET", f"/v1/fits/{optimizing}")["state"] == "running"
    assert [it["state"] for it in history(cluster, busy)[-2:]] == ["queued"] * 2
    cluster.kill_all()
    return answers | {"busy": busy, "optimizing": optimizing, "anchored": anchored, "near": near}


def anonymous(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def pack(kind, directory, names):
    with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}-{kind}.tar.xz"), "w:xz", preset=9) as packed:
        for name in ["answers.json", *names]:
            packed.add(Path(directory, name), name, filter=anonymous)


for nodes, kind in (1, "node"), (3, "cluster"):
    with tempfile.TemporaryDirectory() as directory, FixedCluster(nodes, directory) as cluster:
        cluster.found()
        cluster.start_all()
        Path(directory, "answers.json").write_text(json.dumps(make(cluster)))
        pack(kind, directory, ["secret", "token", *(f"node-{node}" for node in range(nodes))])
        if nodes > 1:
            pack("backup", directory, ["backup"])
