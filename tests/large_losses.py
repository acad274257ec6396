"""Harms one node at a time under large multiscale work, and holds every answer against its fault-free twin.

The checker's datasets are too small for the far field with four levels. Here five analysts ask for gradients, a map,
a second pass of the check and a whole fit, on 80,000 sites or more. The first rounds are calm, and give the twins.

    python tests/large_losses.py --seed 1 --minutes 5 --out FOLDER
"""

import argparse
import hashlib
import http.client
import itertools
import json
import random
import re
import shutil
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from cluster import Cluster, Refused, copies, members, wait_until

sys.path.append(str(Path(__file__).parents[1] / "bench"))
import workload  # noqa: E402

FAULTS = ["kill", "pause", "restart", "wipe", "rot", "stutter"]
ROLES = ["first", "leader", "member"]  # the first of a gang, the ledger's leader, any member of a gang
SECOND_PASS = "drawn-4201-2"  # a rough field on roads
HANG_SECONDS = 240
# What tells of the cost or the circumstances, and is no part of the answer.
INCIDENTAL = {"seq", "report", "id", "file"}


def table(n, seed, clustered=False):
    rng = np.random.default_rng(seed)
    points = rng.random((n, 2))
    if clustered:
        towns = rng.random((30, 2))
        points[: n // 2] = towns[rng.integers(30, size=n // 2)] + rng.normal(0, 0.02, (n // 2, 2))
    waves = rng.normal(0, 10, (400, 2)) / np.abs(rng.normal(size=(400, 1)))
    values = sum(np.cos(points @ wave + rng.uniform(0, 6.3)) for wave in waves) / 200**0.5 + rng.normal(0, 0.3, n)
    return ("x,y,value\n" + "".join(f"{x},{y},{value}\n" for (x, y), value in zip(points, values))).encode()


def essence(answer):
    return {key: essence(part) if key == "prediction" else part for key, part in answer.items() if key not in INCIDENTAL}


class Scene:
    def __init__(self, cluster, seed, out):
        self.cluster, self.rng = cluster, random.Random(seed)
        self.nodes = range(len(cluster.nodes))
        self.record = open(out / "record.jsonl", "w", buffering=1)
        self.twins, self.paths, self.ended, self.broken, self.is_calm = {}, {}, [], [], True

    def note(self, **entry):
        self.record.write(json.dumps({"time": time.time(), **entry}) + "\n")

    def require(self, holds, complaint):
        if not holds:
            self.broken.append(complaint)
            self.note(broken=complaint)
            print("BROKEN:", complaint, flush=True)

    def call(self, method, path, body=None, token=None):
        """Fails over from node to node, under one key, and records each exchange."""
        key, deadline = uuid.uuid4().hex if method == "POST" else None, time.monotonic() + 60
        sent = body if isinstance(body, dict) else None
        while time.monotonic() < deadline:
            node = random.choice(self.nodes)
            try:
                answer = self.cluster.request(method, path, body, node, key, token, timeout=5 if body is sent else 30)
            except (Refused, OSError, http.client.HTTPException) as error:
                self.note(node=node, method=method, path=path, sent=sent, error=repr(error))
                if isinstance(error, Refused) and not error.retryable:
                    raise
                time.sleep(0.1)
                continue
            answer = hashlib.sha256(answer.encode()).hexdigest() if isinstance(answer, str) else answer
            self.note(node=node, method=method, path=path, sent=sent, answer=answer)
            return answer
        raise TimeoutError(f"no node answered {method} {path}")

    def follow(self, path, token, seconds=HANG_SECONDS):
        def ended():
            answer = self.call("GET", f"{path}?wait=2", token=token)
            return answer["state"] in ("saved", "done", "failed") and answer

        return wait_until(ended, path, seconds)

    def hold(self, name, path, answer, seconds, **more):
        report = answer.get("report", {})
        bits = essence(answer) | {"checksum": report.get("checksum"), **more}
        twin = self.twins.setdefault(name, bits)
        differences = {key: (twin.get(key), bits.get(key)) for key in twin | bits if twin.get(key) != bits.get(key)}
        self.require(answer["state"] != "failed", f"{name} at {path} failed: {answer.get('error')}")
        self.require(not differences, f"{name} at {path} differs from its twin: {differences}")
        self.ended.append({"name": name, "path": path, "answer": answer, "seconds": seconds, "calm": self.is_calm})
        facts = {key: report[key] for key in ("nodes", "nodes_lost", "attempts", "retries", "product") if key in report}
        print(f"  {name} {path} {seconds:.1f} s {facts}", flush=True)

    def analyst(self, name, csv):
        token = self.call("POST", "/v1/tokens", {"name": name})["token"]
        return token, self.call("POST", "/v1/datasets", csv, token)["id"]

    def evaluate(self, name, token, fit, request, delay):
        time.sleep(delay)
        start = time.monotonic()
        path = f"/v1/fits/{fit}/evaluations"
        path += f"/{self.call('POST', path, request, token)['seq']}"
        self.paths[name] = path
        answer = self.follow(path, token)
        seconds, digest = time.monotonic() - start, None
        if file := answer.get("prediction", {}).get("file"):
            digest = self.call("GET", f"/v1/datasets/{file}/content", token=token)
            self.call("DELETE", f"/v1/datasets/{file}", token=token)  # or the next map would share this file
        self.hold(name, path, answer, seconds, digest=digest)

    def fit(self, token, dataset):
        start = time.monotonic()
        request = {"dataset": dataset, "optimize": {"mean": {}, "standard_errors": True}}
        path = f"/v1/fits/{self.call('POST', '/v1/fits', request, token)['id']}"
        answer = self.follow(path, token, 3 * HANG_SECONDS)
        # A fit outlasts several faults, so it may have had to submit an evaluation again.
        kept = {key: value for key, value in answer.items() if key not in ("evaluations", "ended")}
        seconds, steps = time.monotonic() - start, self.call("GET", f"{path}/evaluations", token=token)["evaluations"]
        saved = [step for step in steps if step["state"] == "saved"]
        kept["report"] = {"nodes_lost": sum(step["report"]["nodes_lost"] for step in saved)}
        self.require([step["seq"] for step in steps] == list(range(len(steps))), f"{path} is out of order")
        self.hold("fit", path, kept, seconds, steps=[essence(step) for step in saved])

    def victim(self, role, name, progress):
        """Waits until the evaluation has come so far. What the check does after a miss counts as a progress of 1."""

        def reached():
            answer = self.call("GET", self.paths[name]) if name in self.paths else {"state": "queued"}
            so_far = 1 if re.search("second pass|being measured", answer.get("notice", "")) else answer.get("progress", -1)
            return (answer["state"] in ("saved", "failed") or so_far >= progress) and answer

        gang = wait_until(reached, f"{name} to make progress", HANG_SECONDS).get("gang", self.cluster.urls)
        time.sleep(self.rng.uniform(0, 1))
        leader = next(node["url"] for node in self.call("GET", "/v1/status")["nodes"] if node["role"] == "leader")
        return self.cluster.urls.index({"first": gang[0], "leader": leader, "member": self.rng.choice(gang)}[role])

    def harm(self, kind, role, name, progress):
        cluster, node, seconds = self.cluster, self.victim(role, name, progress), self.rng.uniform(4, 10)
        self.note(fault=kind, role=role, node=node, during=name, progress=progress)
        print(f"{kind} node {node} ({role}), at {progress:.0%} of {name}", flush=True)
        if kind in ("pause", "stutter"):
            for stop in [seconds] if kind == "pause" else [1] * 6:
                cluster.pause(node)
                time.sleep(stop)
                cluster.resume(node)
                time.sleep(0.2)
        else:
            cluster.kill(node)
            time.sleep(seconds if kind == "kill" else 0.5)
            if kind == "wipe":
                shutil.rmtree(cluster.nodes[node]["data"])
            for copy in copies(cluster)[node] if kind == "rot" else []:
                copy.write_bytes(copy.read_bytes().replace(b"7", b"1", 1))
            cluster.restart(node)
        wait_until(lambda: len(members(cluster, node)) == len(self.nodes), f"node {node} to return")
        self.note(healed=node)

    def round(self, jobs, pool, fault=None):
        """Each evaluation of a round meets at most one fault, so none may be refused."""
        self.paths.clear()
        work = [pool.submit(self.evaluate, *job, self.rng.uniform(0, 2)) for job in jobs]
        if fault:
            self.harm(*fault)
        for job in work:
            job.result()

    def metric(self, name, node=0):
        page = self.cluster.request("GET", "/metrics/cluster" if name.startswith("cluster") else "/metrics", node=node)
        return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"cholla_{name} "))

    def look_back(self):
        for ended, node in itertools.product(self.ended, self.nodes):
            now = self.cluster.request("GET", ended["path"], node=node)
            self.require(essence(ended["answer"]).items() <= essence(now).items(), f"{ended['path']} changed on node {node}")
        reserved = lambda: sum(self.metric("reserved_bytes", node) for node in self.nodes)
        wait_until(lambda: not reserved(), "idle nodes to give back their reservations")
        wait_until(lambda: not self.metric("cluster_unsound_copies"), "damaged copies to be replaced")
        print("peaks in MiB:", [int(self.metric("peak_resident_bytes", node)) >> 20 for node in self.nodes])
        for log in self.cluster.directory.glob("*.log"):
            self.require("panicked" not in log.read_text(), f"a panic in {log.name}")

    def play(self, minutes):
        rng, size = self.rng, len(self.nodes)
        draw = lambda clustered: table(rng.randrange(82_000, 100_000), rng.getrandbits(32), clustered)
        model = lambda: {"variance": 1, "range": rng.uniform(0.05, 0.2), "smoothness": rng.uniform(0.4, 0.9), "nugget": 0.09}
        jobs = []
        for name, fields in {"even": {"gradient": True}, "towns": {"gradient": True, "mean": {"reml": True}}, "map": {}}.items():
            token, dataset = self.analyst(name, draw(name == "towns"))
            if name == "map":
                fields = {"predict_at": self.call("POST", "/v1/datasets", table(5000, 0), token)["id"], "mean": {}}
            fit = self.call("POST", "/v1/fits", {"dataset": dataset}, token)["id"]
            jobs.append((name, token, fit, {"parameters": model(), "nodes": rng.randint(4, size), **fields}))
        roads = workload.make(SECOND_PASS, 80_000)
        token, dataset = self.analyst("roads", roads.csv())
        fit = self.call("POST", "/v1/fits", {"dataset": dataset}, token)["id"]
        jobs.append(("roads", token, fit, {"parameters": roads.parameters, "nodes": rng.randint(4, size)}))
        fitter, is_over = self.analyst("fit", draw(rng.random() < 0.5)), threading.Event()

        def keep_fitting():
            while not is_over.is_set():
                self.fit(*fitter)

        with ThreadPoolExecutor(len(jobs) + 1) as pool:
            fitting = pool.submit(keep_fitting)
            try:
                while "fit" not in self.twins and not fitting.done():
                    self.round(rng.sample(jobs, 2) if self.twins else jobs, pool)
                self.is_calm, end = False, time.monotonic() + 60 * minutes
                kinds = itertools.cycle(rng.sample(FAULTS, len(FAULTS)))
                roles = itertools.chain.from_iterable(rng.sample(ROLES, len(ROLES)) for _ in itertools.count())
                while time.monotonic() < end:
                    two = rng.sample(jobs, 2)
                    self.round(two, pool, (next(kinds), next(roles), two[0][0], min(rng.uniform(0, 1.2), 0.99)))
            finally:
                is_over.set()
            fitting.result()
        self.look_back()

    def summary(self):
        for name in self.twins:
            calm, harmed = ([e for e in self.ended if e["name"] == name and e["calm"] == is_calm] for is_calm in (True, False))
            lost = sum(e["answer"].get("report", {}).get("nodes_lost", 0) for e in harmed)
            slowest = [round(max((e["seconds"] for e in group), default=0), 1) for group in (calm, harmed)]
            print(f"{name}: {len(calm)} calm, {len(harmed)} among faults, {lost} lost a node; the slowest took {slowest} s")
        print(f"{len(self.broken)} broken")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--minutes", type=float, default=5, help="of faults")
    parser.add_argument("--out", type=Path, required=True, help="new folder for the record, the logs and the disks")
    options = parser.parse_args()
    with Cluster(options.nodes, options.out, flags=["--memory", options.memory]) as cluster:
        scene = Scene(cluster, options.seed, options.out)
        scene.play(options.minutes)
    scene.summary()
    return bool(scene.broken)


if __name__ == "__main__":
    sys.exit(main())
