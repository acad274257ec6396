"""Writes a release's session. From `tests`: python -m old_sessions.make format-N COMMIT PROGRAM"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from cluster import Cluster, refusal
from samples import POINT, sites

from . import upload_doubles

ANALYST = """
import cholla
fixed = {"smoothness": 1.5}
cholla.Model("stations.csv", covariance="spacetime").fit(fixed=fixed).save("stations.cholla")
model = cholla.Model("data.csv")
model.wait(fit := model.submit(fixed=fixed))
print(fit)
"""
KEPT = ["answers.json", "data.csv", "stations.cholla", "cluster/node-0", "cluster/token"]


def stations():
    draw = np.random.default_rng(1)
    (x, y), time = np.repeat(draw.random((2, 30)), 8, axis=1), np.tile(np.arange(8), 30)
    value = np.sin(6 * x + time / 3) * np.cos(5 * y) + draw.normal(0, 0.3, 240)
    return "x,y,time,value\n" + "".join(",".join(map(str, row)) + "\n" for row in zip(x, y, time, value, strict=True))


def work(cluster, folder):
    (folder / "data.csv").write_bytes(sites(400))
    (folder / "stations.csv").write_text(stations())
    variables = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token, "PYTHONPATH": "clients/python/src"}
    fit = int(subprocess.check_output([sys.executable, "-c", ANALYST], cwd=folder, env=os.environ | variables))
    interface = cluster.request("GET", "/v1/openapi.json")
    unknown = refusal(cluster.submit, fit, POINT, of_a_later_release=True)
    return {
        "fit": cluster.request("GET", f"/v1/fits/{fit}"),
        "status": cluster.request("GET", "/v1/status?usage=false"),
        "fields": list(interface["components"]["schemas"]["NewEvaluation"]["properties"]),
        "unknown_field": {"code": unknown.code, "message": unknown.message, "retryable": unknown.retryable},
        "doubles": upload_doubles(cluster, "first") if '"doubles"' in json.dumps(interface) else None,
    }


def main(release, commit, program):
    here = Path(__file__).parent
    with tempfile.TemporaryDirectory() as name:
        package = subprocess.check_output(["git", "-C", here.parents[1], "archive", commit, "clients/python/src"])
        subprocess.run(["tar", "-x", "-C", folder := Path(name)], input=package, check=True)
        cluster = Cluster(1, folder / "cluster")
        cluster.command[0] = program
        with cluster:
            (folder / "answers.json").write_text(json.dumps(work(cluster, folder)))
        with tarfile.open(here / f"{release}.tar.xz", "w:xz") as archive:
            for kept in KEPT:
                archive.add(folder / kept, kept)


if __name__ == "__main__":
    main(*sys.argv[1:])
