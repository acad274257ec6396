"""Harms members and the leader within and between the points of paths, for the plain model and the richer ones.

Every answer must have the bits of its twin from a calm first pass. But for a `local` term, it is held against its
exact value too. A harm to one node lasts until a point has ended in spite of it. At the end all nodes lose power,
and each must then show every result.

    python tests/path_losses.py wide --nodes 20 --width 18 --out FOLDER
    python tests/path_losses.py scale noise local kinds slopes stations days --out FOLDER
    python tests/path_losses.py wide --faults outage,split,mtu --out FOLDER
    python tests/path_losses.py wide --upgrade-from FORMAT_22 --out FOLDER
    python tests/path_losses.py wide --upgrade-from FORMAT_23 --gated --out FOLDER
"""

import argparse
import functools
import itertools
import json
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import large_losses
import numpy as np
from checker import network
from cluster import BINARY, Refused, wait_until
from fit_losses import SLACK, Nodes, are_twins
from large_losses import HANG_SECONDS
from ring_models import RingModel

PLAIN = {"variance": 1.0, "range": 0.1, "smoothness": 0.6, "nugget": 0.1}
REML = {"covariates": ["height"], "reml": True}
# The rows, the rows of a site, further parameters, and the options of each request.
MODELS = {
    "wide": (100_000, 1, {}, {}),
    "scale": (82_000, 1, {"scale_x": 0.8, "scale_height": -0.2}, {"scale": ["x", "height"], "mean": REML}),
    "noise": (82_000, 1, {"scale_radius": 2.0}, {"scale": ["radius"], "noise": "noise", "gradient": ["scale_radius"]}),
    "local": (30_000, 1, {"scale_local(0.02)": 0.5}, {"scale": ["local(0.02)"], "mean": {}}),
    "kinds": (82_000, 1, {"nugget": 0.02, "nugget2": 0.5}, {"nugget_by": "kind", "mean": {}}),
    "slopes": (
        82_000,
        1,
        {"nugget2": 0.5, "slope_variance": 0.3},
        {"nugget_by": "kind", "slopes": ["cheap"], "knots": 0.4},
    ),
    "stations": (164_000, 2, {"effect_variance": 0.2}, {"mean": REML}),
    "days": (82_000, 6, {"time_range": 2.0, "range": 0.03}, {"covariance": "spacetime"}),
}
# The models that a release of format 22 would misread, or refuse on so many sites.
GATED = {"scale", "kinds", "slopes", "stations"}
OF_ONE = ["kill", "restart", "wipe", "power", "pause", "isolate", "mute", "deafen"]
OUTAGE_SECONDS = 30


def path_from(truth, points, rng):
    """Near steps, with an excursion, a return and a repeat if it is long."""
    sizes = [0.5 if nth == 5 else 0.03 for nth in range(points)]
    path = [{name: value * float(np.exp(size * rng.normal())) for name, value in truth.items()} for size in sizes]
    return path + path[-1:] * (points > 6)


class Analyst:
    def __init__(self, name, points, seed):
        rows, visits, further, self.options = MODELS[name]
        self.name, self.case = name, RingModel(rows, PLAIN | further, self.options, visits, seed)
        self.points = path_from(PLAIN | further, points, np.random.default_rng(seed))
        self.evaluation, self.gang, self.ended = None, [], 0
        # It waits between two points for as long as the turnstile is taken.
        self.turnstile, self.is_between = threading.Lock(), False


class Scene(large_losses.Scene):
    def __init__(self, cluster, options):
        super().__init__(cluster, options.seed, options.out)
        self.options, self.faults, self.answers, self.is_over = options, [], [], threading.Event()
        self.tally = dict.fromkeys(["same bits", "lost predictors", "no twin"], 0)

    def analyse(self, analyst):
        token = self.call("POST", "/v1/tokens", {"name": analyst.name})["token"]
        for zeros in itertools.takewhile(lambda _: not self.is_over.is_set(), itertools.count()):
            dataset = self.call("POST", "/v1/datasets", analyst.case.csv(zeros), token)["id"]
            path = f"/v1/fits/{self.call('POST', '/v1/fits', {'dataset': dataset}, token)['id']}/evaluations"
            twins, steps, starts = self.twins.get(analyst.name), [], []
            for point in itertools.takewhile(lambda _: not self.is_over.is_set(), analyst.points):
                analyst.is_between = True
                with analyst.turnstile:
                    analyst.is_between = False
                starts.append(time.time())
                steps.append(self.step(analyst, path, point, token))
                self.require(steps[-1]["seq"] == len(steps) - 1, f"{path} is out of order")
                twins = self.compare(analyst.name, steps, twins, starts)
            self.twins.setdefault(analyst.name, steps)
            self.call("DELETE", f"/v1/datasets/{dataset}", token=token)

    def step(self, analyst, path, point, token):
        request = {"parameters": point, "nodes": self.options.width, **analyst.options}
        analyst.evaluation = path = f"{path}/{self.call('POST', path, request, token)['seq']}"
        answer = self.follow(path, token)
        analyst.ended += 1
        self.require(answer["state"] == "saved", f"{analyst.name} at {path}: {answer.get('error')}")
        self.answers.append((analyst, path, answer))
        return answer

    def compare(self, name, steps, twins, starts):
        """Holds the last step against its twin, and returns the twins unless the path has left them."""
        if not twins or self.options.upgrade_from or steps[-1]["state"] != "saved":
            self.tally["no twin"] += 1
            return None
        step, twin = steps[-1], twins[len(steps) - 1]
        if are_twins(step, twin):
            self.tally["same bits"] += 1
            return twins
        anchor = twin["report"]["predictors_from"]
        is_lost = anchor is not None and step["report"]["predictors_from"] != anchor
        harmed = {node for it in self.faults if it["end"] + SLACK > starts[anchor or 0] for node in it["nodes"]}
        self.tally["lost predictors"] += is_lost
        print(f"  {name} differs at {step['seq']}; lost predictors: {is_lost}; harmed since: {harmed}", flush=True)
        self.require(is_lost and len(harmed) > 2, f"{name} differs from its twin: {step} {twin}")
        return None

    def await_moment(self, analyst, progress):
        def has_come():
            answer = self.call("GET", analyst.evaluation)
            analyst.gang = list(map(self.cluster.urls.index, answer.get("gang", []))) or analyst.gang
            return answer.get("gang") and (answer.get("progress", 0) >= progress or time.monotonic() > latest)

        latest = time.monotonic() + 20
        wait_until(has_come, "a gang", HANG_SECONDS)

    def await_point(self, analyst):
        before = analyst.ended
        wait_until(lambda: analyst.ended > before, f"a point of {analyst.name}", HANG_SECONDS)

    def inflict(self, kind, node):
        """Returns the nodes that are harmed, and those of them that have been stopped."""
        lab, others = self.cluster, [other for other in self.nodes if other != node]
        if kind == "pause":
            lab.pause(node)
        elif kind in ("isolate", "mute", "deafen"):
            for ends in {"mute": [([node], others)], "deafen": [(others, [node])]}.get(
                kind, [([node], others), (others, [node])]
            ):
                lab.network.cut(*ends)
        elif kind == "mtu":
            lab.network.drop(node, "input", "ip saddr != 10.0.0.1 ip length > 1000")
        elif kind == "split":
            for voter in lab.voters():
                lab.network.cut(self.nodes, [voter])
            return list(self.nodes), []
        elif kind == "outage":
            voters = lab.voters()[:3]
            list(map(lab.kill, voters))
            return voters, voters
        else:
            self.stop([node], kind == "power")
            if kind == "wipe":
                lab.disks[node].wipe()
            if kind != "restart":
                return [node], [node]
            lab.start(node)
        return [node], []

    def stop(self, nodes, loses_power):
        for node in nodes:
            self.cluster.pause(node)
        for node in nodes:
            disk = self.cluster.disks[node]
            loses_power and disk.cut_power()
            self.cluster.kill(node)
            loses_power and disk.restore_power()

    def await_all(self, after):
        lab = self.cluster
        for node in self.nodes:
            if not lab.await_ready(node, len(self.nodes)):
                exits = {it: lab.processes[it].returncode for it in filter(lab.has_exited, self.nodes)}
                raise TimeoutError(f"node {node} is not ready after {after}; exit statuses: {exits}")

    def harm(self, kind, analyst):
        lab, is_between, role = (
            self.cluster,
            self.rng.random() < 0.35,
            self.rng.choice(["leader", "first", "member", "member"]),
        )
        leader = wait_until(lab.voters, "a leader")[0]
        self.await_moment(analyst, 0 if is_between else min(self.rng.uniform(0, 1.2), 0.95))
        node = {"leader": leader, "first": analyst.gang[0], "member": self.rng.choice(analyst.gang)}[role]
        if kind == "mtu":
            node = max(set(self.nodes) - set(lab.voters()))
        with analyst.turnstile:
            wait_until(lambda: analyst.is_between or not is_between, "the end of a point", HANG_SECONDS)
            self.faults.append(fault := {"nodes": [node], "end": float("inf")})
            fault["nodes"], stopped = self.inflict(kind, node)
        start = time.time()
        self.note(fault=kind, role=role, nodes=fault["nodes"], between=is_between, analyst=analyst.name)
        self.await_point(analyst) if kind in OF_ONE else time.sleep(OUTAGE_SECONDS)
        healed = time.time()
        lab.network.heal()
        list(map(lab.start, stopped))
        kind == "pause" and lab.resume(node)
        self.await_all(kind)
        fault["end"] = time.time()
        where = f"{'between' if is_between else 'within'} points of {analyst.name}"
        seconds = f"for {healed - start:.0f} s; all back in {fault['end'] - healed:.1f} s"
        print(f"{kind} {fault['nodes']} ({role}) {where} {seconds}", flush=True)

    def ask_new_model(self, analyst, fit, node, is_last):
        """Through an upgraded node. While another is not, an answer may be refused but must not be wrong."""
        request, is_gated = {"parameters": analyst.points[0], **analyst.options}, analyst.name in self.options.gated
        key, path = uuid.uuid4().hex, f"/v1/fits/{fit}/evaluations"

        def submit():
            try:
                return self.cluster.request("POST", path, request, node, key)
            except Refused as refused:
                is_final = not refused.retryable or is_gated and not is_last
                return is_final and {"error": {"code": refused.code, "message": refused.message}}

        answer = wait_until(submit, "the new rules")
        waits = "seq" not in answer and answer["error"]["code"] == "unavailable"
        if "seq" in answer:
            answer = self.follow(f"{path}/{answer['seq']}", None)
            self.answers.append((analyst, f"{path}/{answer['seq']}", answer))
        print(f"  {analyst.name} through {node}: {answer.get('loglik') or answer['error']}", flush=True)
        self.note(node=node, method="POST", path=path, sent=request, answer=answer)
        self.require("loglik" in answer or not is_last, f"{analyst.name} is refused after the upgrade")
        self.require(waits or is_last or not is_gated, f"{analyst.name} did not wait for the upgrade")

    def upgrade(self, analysts):
        lab, order = self.cluster, self.rng.sample(self.nodes, len(self.nodes))
        newcomers = [Analyst(name, 1, self.options.seed) for name in ("scale", "kinds", "slopes", "stations", "days")]
        datasets = [self.call("POST", "/v1/datasets", it.case.csv(0))["id"] for it in newcomers]
        fits = [self.call("POST", "/v1/fits", {"dataset": it})["id"] for it in datasets]
        for nth, node in enumerate(order, 1):
            lab.terminate(node)
            lab.programs[node] = BINARY
            lab.start(node)
            self.await_all("an upgrade")
            print(f"upgraded node {node}", flush=True)
            self.await_point(analysts[0])
            if nth in (1, len(order) - 1, len(order)):
                with ThreadPoolExecutor(len(fits)) as pool:
                    ask = functools.partial(self.ask_new_model, node=node, is_last=nth == len(order))
                    list(pool.map(ask, newcomers, fits))

    def judge(self):
        self.stop(self.nodes, loses_power=True)
        list(map(self.cluster.start, self.nodes))
        self.await_all("a blackout")
        for node, (_, path, answer) in itertools.product(self.nodes, self.answers):
            shown = wait_until(functools.partial(self.cluster.ask, node, path), f"{path} from node {node}")
            self.require(shown == answer, f"node {node} shows {path} otherwise")
        self.require(not any(self.cluster.count("panicked")), "a node panicked")
        for node in self.nodes:
            self.cluster.kill(node)
        for name, some in itertools.groupby(sorted(self.answers, key=lambda it: it[0].name), lambda it: it[0].name):
            saved, errors = [it for it in some if it[2]["state"] == "saved"], []
            for analyst, path, answer in saved if name != "local" else []:
                errors.append(abs(answer["loglik"] / analyst.case.loglik(**answer["parameters"]) - 1))
                self.require(
                    errors[-1] <= min(answer["error_bound"] + 1e-12, 1e-8), f"{path} is off by {errors[-1]:.1e}"
                )
            reports = [answer["report"] for _, _, answer in saved]
            lost, widths = sum(it["nodes_lost"] > 0 for it in reports), sorted({it["nodes"] for it in reports})
            worst = f"off by {max(errors):.1e}" if errors else "no exact value"
            print(f"{name}: {len(saved)} saved on gangs of {widths}, {lost} met a loss; {worst}")
        print(f"{len(self.faults)} faults; {json.dumps(self.tally)}")

    def shuffled(self, some):
        while True:
            yield from self.rng.sample(some, len(some))

    def play(self):
        options = self.options
        analysts = [Analyst(name, options.points, options.seed) for name in options.models]
        with ThreadPoolExecutor(len(analysts)) as pool:
            work = [pool.submit(self.analyse, analyst) for analyst in analysts]

            def has_ended():
                return any(job.done() for job in work)

            try:
                if options.upgrade_from:
                    self.upgrade(analysts)
                else:
                    wait_until(lambda: len(self.twins) == len(work) or has_ended(), "the twins", 3 * HANG_SECONDS)
                end = time.time() + 60 * options.minutes
                for kind, analyst in zip(self.shuffled(options.faults), self.shuffled(analysts), strict=True):
                    if time.time() > end or has_ended():
                        break
                    self.harm(kind, analyst)
            finally:
                self.is_over.set()
            for job in work:
                job.result()
        self.judge()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("models", nargs="+", choices=MODELS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--width", type=int, default=4, help="of each gang")
    parser.add_argument("--points", type=int, default=10, help="of each path")
    parser.add_argument("--minutes", type=float, default=3, help="of faults")
    parser.add_argument("--faults", type=lambda names: names.split(","), default=OF_ONE)
    parser.add_argument("--upgrade-from", help="an earlier release's program, whose nodes are first upgraded in turn")
    parser.add_argument("--gated", nargs="*", default=GATED, help="the models that must wait for the upgrade's end")
    parser.add_argument("--out", type=Path, required=True, help="new folder for the record, the logs and the disks")
    options = parser.parse_args()
    wiring = network.isolate(options.nodes)
    if not wiring.is_private:
        return "This test cuts links, so it needs root, namespaces, ip and nft."
    options.out.mkdir(parents=True)
    nodes = Nodes(BINARY, options.out, wiring)
    if options.upgrade_from:
        nodes.begin_with(options.upgrade_from)
    with nodes:
        scene = Scene(nodes, options)
        scene.play()
    print(f"{len(scene.broken)} broken")
    return bool(scene.broken)


if __name__ == "__main__":
    sys.exit(main())
