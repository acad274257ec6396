"""Cuts links between living nodes while gangs of all of them work: `python silent_links.py --nodes 32`.

It needs network namespaces, so it is a program of its own. `test_links.py` runs it.
"""

import argparse
import math
import random
import re
import tempfile
import time

from checker import network, workload
from checker.lab import Lab, default_binary
from cluster import Cluster, wait_until

POINT = {"variance": 20.0, "range": 0.1, "smoothness": 0.5, "nugget": 1.0}
TILE = 128
# A member that goes round the leader tries the direct way again from time to time, and must outlive that too.
LEADER_CUT_SECONDS = 27
SLOW_START_SECONDS = 8


class Scene:
    """A cluster, one fit, and what an evaluation of it gives when nothing is wrong."""

    def __init__(self, lab, options):
        self.lab, self.options, self.rng = lab, options, random.Random(options.seed)
        self.api = Cluster(len(lab.nodes), lab.folder)
        self.api.token, self.api.urls = lab.token, lab.urls
        wait_until(lambda: len(lab.voters()) == 5, "five voters")
        self.leader, *self.followers = lab.voters()
        self.workers = [node for node in lab.nodes if node not in (self.leader, *self.followers)]
        self.fit = self.api.new_fit(self.api.upload(workload.csv(options.sites, options.seed)))
        # On one node, so that it opens no link.
        self.truth = self.api.evaluate(self.fit, POINT, self.leader, nodes=1, tile=TILE, method=options.method)

    def cut(self, one, others):
        self.lab.network.cut([one], others)
        self.lab.network.cut(others, [one])

    def cut_at_random(self):
        """Every other cut is one way. The voters keep their own links."""
        for number in range(self.options.cuts):
            worker = self.rng.choice(self.workers)
            pair = [worker, self.rng.choice([node for node in self.lab.nodes if node not in (worker, self.leader)])]
            self.rng.shuffle(pair)
            self.lab.network.cut(pair[:1], pair[1:])
            if number % 2:
                self.lab.network.cut(pair[1:], pair[:1])

    def total(self, counter):
        pages = (self.api.request("GET", "/metrics", node=node) for node in self.lab.nodes)
        return sum(float(re.search(rf"^cholla_{counter}_total (\S+)", page, re.M)[1]) for page in pages)

    def evaluate(self, label, meanwhile=lambda: None, whole=True):
        began = time.monotonic()
        seq = self.api.submit(self.fit, POINT, self.leader, nodes=len(self.lab.nodes), tile=TILE, method=self.options.method)
        meanwhile()
        ended = self.api.result(self.fit, seq, self.leader, seconds=200)
        assert ended["state"] == "saved", ended
        report = ended["report"]
        print(f"{label}: {time.monotonic() - began:.1f} s on {report['nodes']} nodes", flush=True)
        assert math.isclose(ended["loglik"], self.truth["loglik"], rel_tol=1e-8) and not report["nodes_lost"], ended
        assert report["method"] == self.options.method, ended
        assert report["checksum"] == self.truth["report"]["checksum"], ended
        assert not whole or (report["nodes"] == len(self.lab.nodes) and not self.exclusions()), ended

    def exclusions(self):
        return sum(self.lab.log(node).read_text().count("out of a gang") for node in self.lab.nodes)


def relays(scene):
    scene.cut_at_random()
    scene.evaluate("cut before the first connection")
    scene.evaluate("the same cuts again")
    scene.lab.network.heal()
    before = scene.total("detours")
    assert before and scene.total("relayed_bytes")
    wait_until(lambda: scene.evaluate("healed") or scene.total("ended_detours"), "a link to revive")
    scene.evaluate("cut under way", meanwhile=scene.cut_at_random)
    assert scene.total("detours") > before


def slow_start(scene):
    """As on a network that holds up the first packets of every pair: only the voters can be reached at first."""

    def heal_later():
        time.sleep(SLOW_START_SECONDS)
        scene.lab.network.heal()

    scene.lab.network.cut(scene.workers, scene.workers)
    scene.evaluate("all workers silent at first", meanwhile=heal_later)
    scene.evaluate("afterwards")


def leader(scene):
    scene.cut(scene.leader, scene.workers[:2])
    until = time.monotonic() + LEADER_CUT_SECONDS
    while time.monotonic() < until:
        scene.evaluate("two members cut from the leader")
        time.sleep(3)


def no_relay(scene):
    """Three members each reach one voter and nobody else, so no third node joins any two of them."""
    for worker, voter in zip(scene.workers[:3], [scene.leader, *scene.followers]):
        scene.cut(worker, [node for node in scene.lab.nodes if node not in (worker, voter)])
    # A heartbeat is late while it seeks its way round, and its node is then left out of a new gang.
    assert all(map(scene.lab.await_ready, scene.workers[:3]))
    scene.evaluate("no relay", whole=False)
    assert scene.exclusions() >= 2


SCENES = {scene.__name__: scene for scene in (relays, slow_start, leader, no_relay)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--cuts", type=int, default=6)
    parser.add_argument("--sites", type=int, default=6000)
    parser.add_argument("--method", default="cholesky", choices=["cholesky", "multiscale"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", default=None, help="folder for the logs and the disks")
    parser.add_argument("scenes", nargs="*", default=list(SCENES), help=", ".join(SCENES))
    options = parser.parse_args()
    wiring = network.isolate(options.nodes)
    if not wiring.is_private:
        return
    with Lab(default_binary(), options.out or tempfile.mkdtemp(prefix="cholla-links-"), wiring, []) as lab:
        scene = Scene(lab, options)
        for name in options.scenes:
            SCENES[name](scene)
            wiring.heal()
        page = scene.api.request("GET", "/metrics/cluster")
        assert "cholla_cluster_lost_nodes_total 0" in page, page
        print(f"{scene.total('detours'):.0f} detours, {scene.exclusions()} exclusions")


if __name__ == "__main__":
    main()
