"""Harms the nodes that a fit relies on between evaluations: orderers, holders of predictors, the driver, and all at once.

Four analysts walk along paths of points, and a fifth has the cluster fit. Each uploads its numbers in a new file every
time, so that they are ordered again. The sites lie on rings, so every answer is held against its exact value. It must also
have the bits of its fault-free twin, unless its fit lost three nodes.

    python tests/fit_losses.py --seed 1 --minutes 5 --out FOLDER
"""

import argparse
import functools
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cases
import full_size
import large_losses
import numpy as np
from checker import network
from checker.lab import Lab
from cluster import BINARY, Cluster, wait_until
from exact.fourier import Factor, RingSolution
from large_losses import HANG_SECONDS, essence

# The layout, its rows, and further fields of each request.
PATHS = {
    "rings": ("rings", 84_000, {"gradient": ["range"], "nodes": 5}),
    "stations": ("stations", 66_000, {"nodes": 4}),
    "few": ("rings", 24_000, {}),
    "whole": ("rings", 21_000, {"method": "cholesky", "nodes": 4}),
}
START = full_size.MEDIUM | {"nugget": 0.2}
POINTS = [START | {"range": 0.1 * 1.05**step, "variance": 1.04**step} for step in range(4)]
KINDS = ["kill", "restart", "wipe", "pause", "isolate", "mute", "link"]
ROLES = ["first in line", "next in line", "orderer", "driver", "member"]
# A fault excuses a loss for this long after it is healed.
SLACK = 5


def are_twins(one, other):
    return one["report"]["checksum"] == other["report"]["checksum"] and essence(one) == essence(other)


class Sample:
    def __init__(self, layout, rows, seed):
        rng = np.random.default_rng(seed)
        self.rings, _ = full_size.LAYOUTS[layout](rows, rng)
        self.values = Factor(self.rings, START).draw(rng)

    def csv(self, zeros):
        """Each count of leading zeros gives another file of the same numbers."""
        text = cases.Case("", ("x", "y"), self.rings.coordinates, self.values, START).csv()
        return text.replace("0.", "0" * zeros + "0.", 1).encode()

    @functools.cache
    def exact(self, **point):
        return RingSolution(Factor(self.rings, point), self.values)


class Nodes(Lab):
    request = Cluster.request

    @property
    def directory(self):
        return self.folder

    def count(self, text):
        return [self.log(node).read_text().count(text) for node in self.nodes]


class Scene(large_losses.Scene):
    def __init__(self, cluster, seed, out):
        super().__init__(cluster, seed, out)
        self.seed, self.faults, self.answers, self.is_over = seed, [], [], threading.Event()

    def harmed_since(self, start):
        return {node for fault in self.faults if fault["end"] + SLACK > start for node in fault["nodes"]}

    def settle(self, name, case, path, steps, start, result=None):
        """Holds a whole fit against its twin."""
        saved = [step for step in steps if step["state"] == "saved"]
        self.answers += [(case, f"{path}/evaluations/{step['seq']}", step) for step in saved]
        self.require([step["seq"] for step in steps] == list(range(len(steps))), f"{path} is out of order")
        harmed, errors = self.harmed_since(start), [step["error"] for step in steps if step["state"] == "failed"]
        self.require(not errors, f"{name} at {path}: {errors}")
        reports = [step["report"] for step in saved]
        lineage = [(report["learned_from"], report["predictors_from"]) for report in reports]
        twin_lineage, twin_saved, twin_result = self.twins.setdefault(name, (lineage, saved, result))
        is_same = result == twin_result and len(saved) == len(twin_saved) and all(map(are_twins, saved, twin_saved))
        is_excused = lineage != twin_lineage and len(harmed) > 2
        self.require(is_same or is_excused, f"{name} at {path} differs from its twin; harmed: {harmed}")
        self.ended += [{"name": name, "path": f"{path}/evaluations/{step['seq']}", "answer": step} for step in steps]
        facts = [(r["nodes"], r["nodes_lost"], r["attempts"], r["predictors_from"]) for r in reports]
        verdict = "same bits" if is_same else "other bits"
        print(f"  {name} {path} {time.time() - start:.0f} s, {verdict}, {len(errors)} refused: {facts}", flush=True)

    def analyse(self, name, layout, rows, fields):
        case = Sample(layout, rows, self.seed)
        token = self.call("POST", "/v1/tokens", {"name": name})["token"]
        for zeros in itertools.takewhile(lambda _: not self.is_over.is_set(), itertools.count()):
            start, dataset = time.time(), self.call("POST", "/v1/datasets", case.csv(zeros), token)["id"]
            request = {"dataset": dataset} | ({"optimize": {"standard_errors": True}} if name == "fit" else {})
            path, result = f"/v1/fits/{self.call('POST', '/v1/fits', request, token)['id']}", None
            if name == "fit":
                answer = self.follow(path, token, 3 * HANG_SECONDS)
                self.require(answer["state"] == "done", f"{path} failed: {answer.get('error')}")
                result = {key: part for key, part in essence(answer).items() if key not in ("dataset", "evaluations", "ended")}
            for point in POINTS if name != "fit" else []:
                answer = {"error": {"retryable": True}}
                while answer.get("error", {}).get("retryable"):
                    seq = self.call("POST", f"{path}/evaluations", {"parameters": point, **fields}, token)["seq"]
                    self.paths[name] = f"{path}/evaluations/{seq}"
                    answer = self.follow(self.paths[name], token)
            self.settle(name, case, path, self.call("GET", f"{path}/evaluations", token=token)["evaluations"], start, result)
            self.call("DELETE", f"/v1/datasets/{dataset}", token=token)

    def victim(self, role):
        lab = self.cluster
        if role in ("orderer", "driver"):
            text = {"orderer": "ordered a dataset", "driver": "driving a fit"}[role]
            before = lab.count(text)
            risen = lambda: [node for node, count in enumerate(lab.count(text)) if count > before[node]]
            node = wait_until(risen, f"a new {role}", HANG_SECONDS)[0]
            time.sleep(self.rng.uniform(0, 15) if role == "driver" else 0)
            return node
        urls = wait_until(lambda: self.call("GET", self.paths["rings"]).get("gang"), "a gang", HANG_SECONDS)
        # The first in line to order is the highest member that does not vote, and the second is opposite it in the ring of addresses.
        gang, voters = sorted(map(lab.urls.index, urls)), lab.voters()
        first = max(gang, key=lambda node: (node not in voters, node))
        second = gang[gang.index(first) - len(gang) // 2]
        time.sleep(self.rng.uniform(0, 2))
        return {"first in line": first, "next in line": second, "member": self.rng.choice(gang)}[role]

    def harm(self, kind, role):
        lab, node, seconds = self.cluster, self.victim(role), self.rng.uniform(5, 10)
        others = [other for other in self.nodes if other != node]
        nodes = {"all": list(self.nodes), "two": [node, others[-1]], "link": []}.get(kind, [node])
        self.faults.append(fault := {"nodes": nodes, "end": float("inf")})
        self.note(fault=kind, role=role, node=node, nodes=nodes)
        print(f"{time.strftime('%X')} {kind} node {node} ({role})", flush=True)
        if kind == "pause":
            lab.pause(node)
            time.sleep(seconds)
            lab.resume(node)
        elif kind in ("isolate", "mute", "link"):
            others = self.rng.sample(others, 2) if kind == "link" else others
            lab.network.cut([node], others)
            if kind != "mute":
                lab.network.cut(others, [node])
            time.sleep(2 * seconds)
            lab.network.heal()
        else:
            list(map(lab.kill, nodes))
            time.sleep(seconds if kind == "kill" else 0.5)
            if kind == "wipe":
                lab.disks[node].wipe()
            list(map(lab.start, nodes))
        for other in self.nodes:
            self.require(lab.await_ready(other, len(self.nodes)), f"node {other} is not ready after {kind}")
        fault["end"] = time.time()
        self.note(healed=node)

    def judge(self):
        worst = 0
        for case, path, answer in self.answers:
            error = case.exact(**answer["parameters"]).error(answer)
            self.require(error <= min(answer["error_bound"], 1e-8), f"{path} is off by {error:.1e}")
            worst = max(worst, error)
        lost = sum(answer["report"]["nodes_lost"] for _, _, answer in self.answers)
        print(f"{len(self.faults)} faults; {len(self.answers)} saved, {lost} lost a node; the worst error is {worst:.1e}")

    def play(self, minutes):
        analysts = [(name, *path) for name, path in PATHS.items()] + [("fit", "rings", 84_000, {})]
        shuffled = lambda names: itertools.chain.from_iterable(self.rng.sample(names, len(names)) for _ in itertools.count())
        with ThreadPoolExecutor(len(analysts)) as pool:
            work = [pool.submit(self.analyse, *analyst) for analyst in analysts]
            try:
                has_ended = lambda: any(job.done() for job in work)
                wait_until(lambda: len(self.twins) == len(work) or has_ended(), "the twins", 3 * HANG_SECONDS)
                end, kinds, roles = time.time() + 60 * minutes, shuffled(KINDS + ["two", "all"]), shuffled(ROLES)
                while time.time() < end and not has_ended():
                    self.harm(next(kinds), next(roles))
                    time.sleep(self.rng.uniform(SLACK, 3 * SLACK))
            finally:
                self.is_over.set()
            for job in work:
                job.result()
        self.judge()
        self.look_back()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--minutes", type=float, default=5, help="of faults")
    parser.add_argument("--out", type=Path, required=True, help="new folder for the record, the logs and the disks")
    options = parser.parse_args()
    wiring = network.isolate(options.nodes)
    if not wiring.is_private:
        return "This test cuts links, so it needs root, namespaces, ip and nft."
    options.out.mkdir(parents=True)
    with Nodes(BINARY, options.out, wiring) as nodes:
        scene = Scene(nodes, options.seed, options.out)
        scene.play(options.minutes)
    print(f"{len(scene.broken)} broken")
    return bool(scene.broken)


if __name__ == "__main__":
    sys.exit(main())
