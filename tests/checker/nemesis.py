"""Does harm to a cluster, in an order drawn from a seed, and logs what it did and when."""

import contextlib
import random
import time

from . import record
from .history import NOTICE_SECONDS, SETTLE_SECONDS

ONE_NODE = ["kill", "restart", "flap", "pause", "stutter", "wipe", "old_disk", "torn"]
ONE_NODE += ["isolate", "deafen", "mute", "full_disk"]
MANY_NODES = ["kill_two", "kill_all", "lone_survivor", "split", "split_one_way", "cut_link", "amnesia"]
NEED_NAMESPACES = {"isolate", "deafen", "mute", "full_disk", "split", "split_one_way", "cut_link", "amnesia"}
# Long enough that a fresh evaluation meets each fault alone, with no excuse from the last.
CALM_SECONDS = SETTLE_SECONDS + 3


def schedule(seed):
    """Every fault once. Last, two nodes go for good, one well after the other."""
    faults = ONE_NODE + MANY_NODES
    random.Random(seed).shuffle(faults)
    return [*faults, "destroy", "destroy"]


class Nemesis:
    def __init__(self, lab, seed, log):
        self.lab, self.log = lab, record.Log(log)
        self.rng = random.Random(seed)
        self.gone = set()

    def inflict(self, faults):
        time.sleep(2)
        for node in self.lab.nodes:
            self.lab.pause(node)
            self.lab.back_up(node)
            self.lab.resume(node)
        for name in faults:
            if name in NEED_NAMESPACES and not self.lab.network.is_private:
                continue
            time.sleep(self.rng.uniform(0, 1))
            self.look_for_crashes()
            getattr(self, name)()
            time.sleep(CALM_SECONDS)

    def look_for_crashes(self):
        for node in filter(self.lab.has_exited, self.lab.nodes):
            with self.fault("crash", [node], note=f"exit status {self.lab.processes[node].returncode}"):
                self.lab.start(node)

    def look_for_panics(self):
        for node in self.lab.nodes:
            for line in self.lab.log(node).read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.log.write(
                        kind="panic", nodes=[node], start=record.now(), end=record.now(), note=line
                    )

    @contextlib.contextmanager
    def fault(self, kind, nodes, **more):
        start = record.now()
        yield
        self.log.write(kind=kind, nodes=list(nodes), start=start, end=record.now(), blur=0.5, **more)

    @property
    def living(self):
        return [node for node in self.lab.nodes if node not in self.gone]

    def victims(self):
        """The living nodes in random order, but half of the time with the leader first."""
        nodes, is_regicide = self.rng.sample(self.living, len(self.living)), self.rng.random() < 0.5
        leader = self.lab.voters()[:1] if is_regicide else []
        return sorted(nodes, key=lambda node: node not in leader)

    def outage(self):
        time.sleep(self.rng.uniform(6, 10))

    def await_return(self, nodes):
        """A node counts as in trouble until it serves again."""
        with self.fault("restart", nodes, note="returning"):
            stuck = [node for node in nodes if not self.lab.await_ready(node)]
        for node in stuck:
            self.log.write(
                kind="stuck", nodes=[node], start=record.now(), end=record.now(), note="never ready"
            )

    def bounce(self, kind, nodes, meanwhile):
        with self.fault(kind, nodes):
            for node in nodes:
                self.lab.pause(node)  # So that they all stop at one instant.
            for node in nodes:
                self.lab.kill(node)
            meanwhile()
            for node in nodes:
                self.lab.start(node)
        self.await_return(nodes)

    def kill(self):
        self.bounce("kill", self.victims()[:1], self.outage)

    def restart(self):
        node = self.victims()[0]
        self.bounce("restart", [node], lambda: self.lab.back_up(node))

    def flap(self):
        node = self.victims()[0]
        for _ in range(3):
            self.bounce("restart", [node], lambda: None)
            time.sleep(self.rng.uniform(0, 1))

    def wipe(self):
        node = self.victims()[0]
        self.bounce("wipe", [node], lambda: self.lab.wipe(node))

    def old_disk(self):
        node = self.victims()[0]
        self.bounce("old_disk", [node], lambda: self.lab.restore(node))

    def torn(self):
        node = self.victims()[0]
        self.bounce("torn", [node], lambda: self.lab.tear(node, self.rng))

    def kill_two(self):
        self.bounce("kill", self.victims()[:2], self.outage)

    def kill_all(self):
        self.bounce("kill", self.living, lambda: time.sleep(1))

    def lone_survivor(self):
        self.bounce("kill", self.victims()[1:], self.outage)

    def destroy(self):
        node = self.victims()[0]
        self.log.write(kind="destroy", nodes=[node], start=record.now(), end=None)
        self.gone.add(node)
        self.lab.kill(node)
        time.sleep(NOTICE_SECONDS - SETTLE_SECONDS)

    def pause(self):
        node = self.victims()[0]
        with self.fault("pause", [node]):
            self.lab.pause(node)
            self.outage()
            self.lab.resume(node)

    def stutter(self):
        node = self.victims()[0]
        with self.fault("slow", [node]):
            for _ in range(8):
                self.lab.pause(node)
                time.sleep(self.rng.uniform(0.3, 2))
                self.lab.resume(node)
                time.sleep(0.05)

    def full_disk(self):
        node = self.rng.choice([node for node in self.lab.small_disks if node not in self.gone])
        with self.fault("full_disk", [node]):
            for _ in range(40):
                self.lab.fill_disk(node)
                time.sleep(0.2)
            self.lab.free_disk(node)
            # Stopping is a fair answer to a full disk, and an operator would start the node again.
            if self.lab.has_exited(node):
                self.lab.start(node)
        self.await_return([node])

    def partition(self, senders, receivers, both_ways, nodes=()):
        note = "both ways" if both_ways else "one way"
        with self.fault("partition", nodes, sides=[senders, receivers], note=note):
            self.lab.network.cut(senders, receivers)
            if both_ways:
                self.lab.network.cut(receivers, senders)
            self.outage()
            self.lab.network.heal()

    def isolate(self):
        nodes = self.victims()
        self.partition(nodes[:1], nodes[1:], both_ways=True)

    def mute(self):
        nodes = self.victims()
        self.partition(nodes[:1], nodes[1:], both_ways=False)

    def deafen(self):
        nodes = self.victims()
        self.partition(nodes[1:], nodes[:1], both_ways=False)

    def split(self):
        nodes = self.victims()
        self.partition(nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :], both_ways=True)

    def split_one_way(self):
        nodes = self.victims()
        self.partition(nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :], both_ways=False)

    def cut_link(self):
        nodes = self.victims()
        self.partition(nodes[:1], nodes[1:2], both_ways=True)

    def amnesia(self):
        """One disk forgets a bare majority's writes, then meets only voters who never saw them.

        If it votes before it catches up, that new majority erases what was acknowledged.
        """
        voters = self.lab.voters() or self.victims()[:3]
        majority = len(voters) // 2 + 1
        *witnesses, forgetful = voters[:majority]
        behind = voters[majority:]
        forget = self.rng.choice([self.lab.wipe, self.lab.restore])
        with self.fault("amnesia", self.living, note=f"{forget.__name__} {forgetful}, kill {witnesses}"):
            self.lab.pause(forgetful)
            self.lab.back_up(forgetful)
            self.lab.resume(forgetful)
            self.lab.network.cut(voters[:majority], behind)
            time.sleep(2)
            for node in voters[:majority]:
                self.lab.kill(node)
            self.lab.network.heal()
            forget(forgetful)
            self.lab.start(forgetful)
            time.sleep(12)
            for node in witnesses:
                self.lab.start(node)
        self.await_return(self.living)
