#!/usr/bin/env python3
"""Times evaluations that lose nodes against their calm twins, on a local cluster. Every answer must keep its bits.

    bench/losses.py --nodes 28 --sites 800000 kill leader zone pause term churn upgrade

| Fault | Half way through an evaluation on all the nodes |
|---|---|
| `kill` | a member that does not lead is killed |
| `leader` | the leader is killed |
| `zone` | one zone of four is killed, and one more node a second later |
| `pause` | a member is stopped until the evaluation has ended |
| `term` | a member gets SIGTERM |

`churn` is a load of several analysts, first calm, and then with a node replaced on an empty disk every few seconds.
`upgrade` is the same load while each node in turn gets SIGTERM, and comes back as another build.
With `--map`, that load is of maps, whose files must keep their bytes too.
"""

import argparse
import bisect
import contextlib
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import harness

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from builds import another_build

Json = dict[str, Any]
SIGNALS = {"pause": signal.SIGSTOP, "term": signal.SIGTERM}
FAULTS = ["kill", "leader", "zone", "pause", "term"]
LOADS = ["churn", "upgrade"]


class Nodes:
    """The processes of a local cluster, by their URLs."""

    def __init__(self, described: Json) -> None:
        self.nodes = {node["url"]: node for node in described["nodes"]}
        self.cluster = harness.Cluster(list(self.nodes), described["token"])
        self.replacements: list[subprocess.Popen[bytes]] = []

    def status(self) -> Json:
        status: Json = self.cluster.client().call("GET", "/v1/status?usage=false")
        return status

    def core_seconds(self) -> dict[str, float]:
        """Of each living node. On a shared machine these say more than the clock does."""
        used = {}
        for url, node in self.nodes.items():
            with contextlib.suppress(OSError):
                used[url] = harness.Cluster([url], None, {url: node["pid"]}).core_seconds()
        return used

    def signal(self, url: str, number: int = signal.SIGKILL) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.nodes[url]["pid"], number)

    def replace(self, url: str, wipe: bool = False) -> None:
        node = self.nodes[url]
        self.signal(url)
        time.sleep(0.5)
        if wipe:
            shutil.rmtree(node["data"])
        with open(node["data"] + ".log", "ab") as log:
            self.replacements.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
        node["pid"] = self.replacements[-1].pid

    def upgrade(self, url: str, program: str) -> None:
        self.signal(url, signal.SIGTERM)
        while any(node["url"] == url for node in self.status()["nodes"]):
            time.sleep(0.2)
        self.nodes[url]["command"][0] = program
        self.replace(url)
        self.cluster.await_nodes(len(self.nodes))


@contextlib.contextmanager
def started(options: argparse.Namespace) -> Iterator[Nodes]:
    with tempfile.TemporaryDirectory(prefix="cholla-bench-") as scratch:
        folder = Path(options.dir or scratch)
        folder.mkdir(exist_ok=True)
        flags = [f"--dir={folder}", f"--nodes={options.nodes}", "--threads=1", "--zones=4", *options.up_flag]
        with (folder / "up.log").open("w") as log:
            up = subprocess.Popen([options.binary, "up", *flags], stdout=log, stderr=log)
        nodes = None
        try:
            nodes = Nodes(harness._await_description(up, folder / "cluster.json", folder / "up.log"))
            yield nodes
        finally:
            for process in nodes.replacements if nodes else []:
                process.kill()
                process.wait()
            up.terminate()
            up.wait()


def victims(fault: str, nodes: Nodes, rng: random.Random) -> list[list[str]]:
    """Those that are harmed at once, and any a second later. A majority of the voters is spared."""
    status = nodes.status()
    leader = next(node["url"] for node in status["nodes"] if node["id"] == status["leader"])
    if fault != "zone":
        return [[leader if fault == "leader" else rng.choice([url for url in nodes.nodes if url != leader])]]
    zone = rng.choice([node["zone"] for node in nodes.nodes.values()])
    rack = [url for url, node in nodes.nodes.items() if node["zone"] == zone]
    voteless = [node["url"] for node in status["nodes"] if node["id"] not in status["voters"]]
    return [rack, [rng.choice([url for url in voteless if url not in rack])]]


def bits(answer: Json) -> list[Any]:
    if answer["state"] != "saved":
        sys.exit(f"REFUSED: {answer['error']}")
    return [answer["loglik"], answer["error_bound"], answer["report"]["checksum"], answer.get("prediction")]


def take_file(client: harness.Client, file: int) -> str:
    """Its hash. It is deleted, so that the next map must be written anew."""
    digest: str = client.call("GET", f"/v1/datasets/{file}/content", parse=hashlib.sha256).hexdigest()
    # A deletion that is sent again finds nothing.
    with contextlib.suppress(harness.Refused):
        client.call("DELETE", f"/v1/datasets/{file}")
    return digest


def time_fault(fault: str, nodes: Nodes, dataset: int, options: argparse.Namespace, rng: random.Random) -> None:
    def evaluate(waves: list[list[str]], after: float) -> tuple[Json, float, float]:
        """The answer, its seconds, and the core-seconds of the busiest node."""
        spared = [url for url in nodes.nodes if not any(url in wave for wave in waves)]
        client = harness.Client(spared, nodes.cluster.token)
        fit, before, began = client.open_fit(dataset), nodes.core_seconds(), time.monotonic()
        seq = client.submit(fit, harness.CASES[options.case], nodes=options.gang or options.nodes, **options.request)
        for wave, pause in zip(waves, [after, 1.0], strict=False):
            time.sleep(pause)
            for url in wave:
                nodes.signal(url, SIGNALS.get(fault, signal.SIGKILL))
        answer, seconds = client.outcome(fit, seq), time.monotonic() - began
        return answer, seconds, max(used - before[url] for url, used in nodes.core_seconds().items())

    # A node that has been replaced is cold, and the others' places in the gang have moved.
    evaluate([], 0)
    (calm, calm_seconds, calm_busiest), waves = evaluate([], 0), victims(fault, nodes, rng)
    harmed, seconds, busiest = evaluate(waves, options.at * calm_seconds)
    if bits(harmed) != bits(calm):
        sys.exit(f"WRONG: {harmed} differs from {calm}")
    report = harmed["report"]
    print(
        f"{fault}: {calm_seconds:.1f} s calm, {seconds:.1f} s harmed ({seconds - calm_seconds:+.1f});"
        f" the busiest node {calm_busiest:.1f} and {busiest:.1f} core-s; {report['nodes_lost']} lost,"
        f" {report['attempts']} attempts",
        flush=True,
    )
    for url in itertools.chain(*waves):
        nodes.replace(url)
    time.sleep(5)
    nodes.cluster.await_nodes(options.nodes)


def time_load(fault: str, nodes: Nodes, options: argparse.Namespace, rng: random.Random) -> None:
    analysts = [nodes.cluster.for_new_analyst().client() for _ in range(options.analysts)]
    datasets = [
        client.upload(harness.simulate(options.binary, options.case, options.sites, options.seed + 1 + nth))
        for nth, client in enumerate(analysts)
    ]
    requests = [options.request] * len(analysts)
    if options.map:
        cells = harness.simulate(options.binary, options.case, options.map, options.seed + 1 + len(analysts))
        requests = [{"predict_at": client.upload(cells), **options.request} for client in analysts]
    twins: list[list[list[Any]]] = [[] for _ in analysts]
    # Each release has its own last digits.
    releases = 2 if fault == "upgrade" and options.upgrade_to else 1

    is_over, lost = threading.Event(), list[int]()
    # When each analyst's evaluations ended, which is when the next began.
    ends: list[list[float]] = [[] for _ in analysts]

    def analyse(nth: int) -> None:
        client = analysts[nth]
        while not is_over.is_set():
            answer = client.evaluate(client.open_fit(datasets[nth]), harness.CASES[options.case], **requests[nth])
            if "file" in answer.get("prediction", {}):
                answer["prediction"]["file"] = take_file(client, answer["prediction"]["file"])
            own = twins[nth]
            if bits(answer) not in own:
                own.append(bits(answer))
            if len(own) > releases or abs(own[-1][0] / own[0][0] - 1) > own[-1][1] + own[0][1]:
                sys.exit(f"WRONG: {answer} differs from {own}")
            lost.append(answer["report"]["nodes_lost"])
            ends[nth].append(time.monotonic())

    def next_ends(moment: float) -> list[int]:
        """Waits for each analyst's first answer after that moment, and returns their places."""
        while not all(own and own[-1] > moment for own in ends):
            for ended in wait(analyses, 0.2).done:
                ended.result()
        return [bisect.bisect(own, moment) for own in ends]

    def rate_during(period: Callable[[], None]) -> float:
        """Evaluations an hour. Each analyst's are timed from an answer to an answer, while all the others work."""
        began = time.monotonic()
        period()
        first = next_ends(began)
        spans = zip(ends, first, next_ends(time.monotonic()), strict=True)
        return 3600 * sum((last - first) / (own[last] - own[first]) for own, first, last in spans)

    def replace_nodes() -> None:
        while not is_over.wait(options.every - 0.5):
            nodes.replace(rng.choice(list(nodes.nodes)), wipe=True)

    def upgrade_nodes() -> None:
        data = Path(next(iter(nodes.nodes.values()))["data"])
        program = options.upgrade_to or another_build(options.binary, data.with_suffix(".log"), data.parent)
        for url in rng.sample(list(nodes.nodes), len(nodes.nodes)):
            nodes.upgrade(url, program)

    before = len(nodes.replacements)
    with ThreadPoolExecutor(len(analysts) + 1) as pool:
        analyses = [pool.submit(analyse, nth) for nth in range(len(analysts))]
        try:
            calm = rate_during(lambda: time.sleep(options.seconds))
            if fault == "churn":
                analyses.append(pool.submit(replace_nodes))
            rate = rate_during(upgrade_nodes if fault == "upgrade" else lambda: time.sleep(options.seconds))
        finally:
            is_over.set()
    for analysis in analyses:
        analysis.result()
    print(
        f"{fault}: {calm:.0f} evaluations an hour calm, {rate:.0f} harmed ({rate / calm:.0%});"
        f" {len(nodes.replacements) - before} nodes replaced, {sum(lost)} lost from evaluations, none refused"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="+", choices=FAULTS + LOADS)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--sites", type=int, default=200_000)
    parser.add_argument("--case", choices=harness.CASES, default="medium")
    parser.add_argument("--request", type=json.loads, default={}, help='further fields, as in {"method": "cholesky"}')
    parser.add_argument("--gang", type=int, help="fewer nodes than all, so that idle ones can inherit")
    parser.add_argument("--at", type=float, default=0.5, help="when the fault comes, as a share of the calm time")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--analysts", type=int, default=12)
    parser.add_argument("--map", type=int, metavar="SITES", help="the analysts predict at so many new sites")
    parser.add_argument("--every", type=float, default=5, help="seconds between replacements")
    parser.add_argument("--seconds", type=float, default=120, help="of the calm load, and then of the harmed one")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 24))
    parser.add_argument("--binary", default=harness.BINARY)
    parser.add_argument("--upgrade-to", help="a later release; by default, a copy that takes itself for one")
    parser.add_argument("--up-flag", action="append", default=[], help="as in --up-flag=--memory=4GiB")
    parser.add_argument("--dir", help="keep the nodes' folders and logs here")
    options = parser.parse_args()
    print(f"seed {options.seed}, {options.nodes} nodes, {options.sites} sites of {options.case}", flush=True)
    rng = random.Random(options.seed)
    with started(options) as nodes:
        csv = harness.simulate(options.binary, options.case, options.sites, options.seed)
        dataset = nodes.cluster.client().upload(csv)
        for fault in [fault for fault in options.faults if fault in FAULTS] * options.repeats:
            time_fault(fault, nodes, dataset, options, rng)
        for fault in [fault for fault in options.faults if fault in LOADS]:
            time_load(fault, nodes, options, rng)


if __name__ == "__main__":
    main()
