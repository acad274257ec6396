"""Does harm to a cluster, in an order drawn from a seed, and logs what it did and when."""

import contextlib
import itertools
import random
import time

from . import bad_disks, half_broken, racks, record, upheavals
from .disk import Disk
from .history import NOTICE_SECONDS, SETTLE_SECONDS
from .load import HANG_SECONDS

ONE_NODE = ["kill", "restart", "leave", "flap", "pause", "blink", "stutter", "wipe", "old_disk", "torn"]
MANY_NODES = ["kill_two", "kill_all", "lone_survivor"]
NEED_NAMESPACES = ["isolate", "deafen", "mute", "split", "split_one_way", "cut_link", "amnesia", "time_warp"]
NEED_MOUNTS = ["full_disk", "power_loss", "blackout", "blackout_and_wipe", "blackout_and_replace", "storm"]
NEED_NAMESPACES += ["cut_links", "cut_leader", "kill_relay", "no_relay"]
NEED_MOUNTS += ["roll_back", "time_warp_unseen", "no_witness", "late_count"]
ONE_NODE += upheavals.OF_PROCESSES + half_broken.OF_PROCESSES
MANY_NODES += upheavals.OF_MEMBERS + racks.OF_SEVERAL
NEED_NAMESPACES += upheavals.OF_LINKS + half_broken.OF_LINKS
NEED_MOUNTS += upheavals.OF_DISKS + bad_disks.OF_DISKS
MANY_NODES += bad_disks.OF_PROCESSES
# Long enough that a fresh evaluation meets each fault alone, with no excuse from the last.
CALM_SECONDS = SETTLE_SECONDS + 3


def rounds(faults, seed, minutes):
    faults, rng = list(faults), random.Random(seed)
    shuffles = (rng.shuffle(faults) or list(faults) for _ in itertools.count())
    if minutes is None:
        yield from next(shuffles)
    else:
        end = time.monotonic() + 60 * minutes
        yield from itertools.takewhile(lambda _: time.monotonic() < end, itertools.chain.from_iterable(shuffles))


def schedule(seed, nodes=7, minutes=None, zones=0):
    """Every fault once, or round after round for so long. Last, three nodes go for good, each well after the other."""
    of_zones = racks.OF_ZONES if zones >= 3 else []
    yield from rounds(ONE_NODE + MANY_NODES + NEED_NAMESPACES + NEED_MOUNTS + of_zones, seed, minutes)
    ending = ["destroy", "destroy"]
    # As late as it can come with five voters left.
    ending.insert(min(nodes - 5, 2) if nodes >= 5 else 2, "blackout_and_destroy")
    # Nothing is promised of a last node.
    yield from ending[: nodes - 2]


class Nemesis(bad_disks.BadDisks, upheavals.Upheavals, racks.Racks, half_broken.HalfBroken):
    def __init__(self, lab, seed, log):
        self.lab, self.log = lab, record.Log(log)
        self.rng = random.Random(seed)
        self.gone = set()
        self.archives = []  # Nodes, each with a copy of its folder at some moment.

    def inflict(self, faults):
        time.sleep(2)
        for node in self.lab.processes:
            self.copy_disk(node, Disk.back_up)
        for name in faults:
            lacks_mounts = name in NEED_MOUNTS and not all(disk.is_mounted for disk in self.lab.disks)
            if lacks_mounts or (name in NEED_NAMESPACES and not self.lab.network.is_private):
                print(f"SKIPPED: {name}", flush=True)
                continue
            time.sleep(self.rng.uniform(0, 1))
            self.look_for_crashes()
            getattr(self, name)()
            self.calm_down()

    def calm_down(self):
        time.sleep(CALM_SECONDS)

    def copy_disk(self, node, how):
        self.lab.pause(node)
        self.lab.await_pause(node)
        copy = how(self.lab.disks[node])
        self.lab.resume(node)
        return copy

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
            self.await_newcomers(nodes)

    def complain(self, node, note):
        self.log.write(kind="stuck", nodes=[node], start=record.now(), end=record.now(), note=note)

    def stop(self, nodes, loses_power=False):
        for node in nodes:
            self.lab.pause(node)  # So that they all stop at one instant.
        for node in nodes:
            if loses_power:
                self.lab.disks[node].cut_power()
            self.lab.kill(node)
            if loses_power:
                self.lab.disks[node].restore_power()

    def bounce(self, kind, nodes, meanwhile):
        with self.fault(kind, nodes):
            self.stop(nodes, loses_power=kind == "power_loss")
            meanwhile()
            for node in nodes:
                self.lab.start(node)
        self.await_return(nodes)

    def kill(self):
        self.bounce("kill", self.victims()[:1], self.outage)

    def restart(self):
        node = self.victims()[0]
        self.bounce("restart", [node], self.lab.disks[node].back_up)

    def leave(self):
        node = self.victims()[0]
        with self.fault("leave", [node]):
            self.lab.terminate(node)
            self.lab.start(node)
        self.await_return([node])

    def flap(self):
        node = self.victims()[0]
        for _ in range(3):
            self.bounce("restart", [node], lambda: None)
            time.sleep(self.rng.uniform(0, 1))

    def wipe(self):
        node = self.victims()[0]
        self.bounce("wipe", [node], self.lab.disks[node].wipe)

    def old_disk(self):
        node = self.victims()[0]
        self.bounce("old_disk", [node], self.lab.disks[node].go_back)

    def roll_back(self):
        node = self.victims()[0]
        with self.fault("slow", [node]):
            self.copy_disk(node, Disk.snapshot)
        time.sleep(3)
        self.bounce("old_disk", [node], self.lab.disks[node].roll_back)

    def torn(self):
        node = self.victims()[0]
        self.bounce("torn", [node], lambda: self.lab.disks[node].tear(self.rng))

    def kill_two(self):
        self.bounce("kill", self.victims()[:2], self.outage)

    def kill_all(self):
        self.bounce("kill", self.living, lambda: time.sleep(1))

    def power_loss(self):
        self.bounce("power_loss", self.victims()[:1], lambda: time.sleep(1))

    def blackout(self):
        self.bounce("power_loss", self.living, lambda: None)

    def blackout_and_wipe(self):
        """The second disk must really have had whatever the first one had."""
        self.bounce("power_loss", self.living, self.lab.disks[self.victims()[0]].wipe)

    def lone_survivor(self):
        self.bounce("kill", self.victims()[1:], self.outage)

    def destroy(self):
        node = self.victims()[0]
        self.log.write(kind="destroy", nodes=[node], start=record.now(), end=None)
        self.gone.add(node)
        self.lab.kill(node)
        time.sleep(NOTICE_SECONDS - SETTLE_SECONDS)

    def blackout_and_destroy(self):
        """The power fails everywhere, and the leader never comes back."""
        # Fewer than five voters may wait for the missing one, which `blackout_and_replace` covers.
        if self.seats() < 5 or not all(disk.is_mounted for disk in self.lab.disks):
            print("SKIPPED: the blackout of blackout_and_destroy", flush=True)
            self.destroy()
            return
        node = (self.lab.voters() or self.living)[0]
        self.log.write(kind="destroy", nodes=[node], start=record.now(), end=None)
        self.gone.add(node)
        self.lab.pause(node)
        self.bounce("power_loss", self.living, lambda: self.lab.kill(node))

    def blackout_and_replace(self):
        """The power fails everywhere. The leader is destroyed, and much later replaced by a blank one."""
        lost = (self.lab.voters() or self.living)[0]
        with self.fault("blackout", self.living, note=f"replace {lost}"):
            self.stop(self.living, loses_power=True)
            self.lab.disks[lost].wipe()
            for node in set(self.living) - {lost}:
                self.lab.start(node)
            time.sleep(HANG_SECONDS)
            self.lab.start(lost)
        self.await_return(self.living)

    def pause(self):
        node = self.victims()[0]
        with self.fault("pause", [node]):
            self.lab.pause(node)
            self.outage()
            self.lab.resume(node)

    def blink(self):
        """Wakes just as the others give up on it."""
        node = self.victims()[0]
        with self.fault("slow", [node]):
            for _ in range(3):
                self.lab.pause(node)
                time.sleep(self.rng.uniform(3.5, 5))
                self.lab.resume(node)
                time.sleep(self.rng.uniform(0.1, 1))

    def stutter(self):
        node = self.victims()[0]
        with self.fault("slow", [node]):
            for _ in range(8):
                self.lab.pause(node)
                time.sleep(self.rng.uniform(0.3, 2))
                self.lab.resume(node)
                time.sleep(0.05)

    def full_disk(self, seconds=8):
        node = self.victims()[0]
        with self.fault("full_disk", [node]):
            for _ in range(5 * seconds):
                self.lab.disks[node].fill()
                time.sleep(0.2)
            self.lab.disks[node].free()
        self.look_for_crashes()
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

    @contextlib.contextmanager
    def links_cut(self, pairs, one_way=()):
        """Every node still reaches a voter, so this fault names none, and excuses no loss."""
        with self.fault("links", [], note=f"both ways {pairs}, one way {list(one_way)}"):
            for sender, receiver in [*pairs, *(pair[::-1] for pair in pairs), *one_way]:
                self.lab.network.cut([sender], [receiver])
            yield
            self.lab.network.heal()

    def cut_link(self):
        with self.links_cut([self.victims()[:2]]):
            self.outage()

    def cut_links(self):
        """Each node loses one link, but for the odd one out."""
        nodes = self.victims()
        pairs = list(zip(nodes[::2], nodes[1::2]))
        with self.links_cut(pairs[::2], one_way=pairs[1::2]):
            self.outage()

    def cut_leader(self):
        """From as many voters as it can spare, and from all who do not vote."""
        leader, *followers = self.lab.voters() or self.victims()[:1]
        others = followers[: len(followers) // 2] + [node for node in self.living if node not in (leader, *followers)]
        with self.links_cut([(leader, other) for other in others]):
            self.outage()

    def kill_relay(self):
        """A node dies while a link is cut. It may be the one that carries that link's traffic."""
        nodes = self.victims()
        if len(nodes) < 5:
            print("SKIPPED: kill_relay, on so few nodes", flush=True)
            return
        with self.links_cut([nodes[1:3]]):
            time.sleep(5)
            self.bounce("kill", nodes[:1], self.outage)

    def no_relay(self):
        """Two members each reach one voter and nobody else, for longer than a gang waits."""
        voters = self.lab.voters()
        members = [node for node in self.living if node not in voters][:2]
        if len(members) < 2 or not voters:
            print("SKIPPED: no_relay, on so few nodes", flush=True)
            return
        kept = zip(members, self.rng.sample(voters, 2))
        with self.links_cut([(one, other) for one, voter in kept for other in self.living if other not in (one, voter)]):
            time.sleep(24)

    def storm(self):
        """Overlapping faults, with no time to recover between them. No disk is lost."""
        with self.fault("storm", self.living):
            down = set()
            for _ in range(40):
                nodes, dice = self.rng.sample(self.living, len(self.living)), self.rng.random()
                if dice < 0.15:
                    self.lab.network.cut(nodes[:2], nodes[2:])
                elif dice < 0.3:
                    self.lab.network.heal()
                elif dice < 0.55 and nodes[0] not in down:
                    self.stop(nodes[:1], loses_power=True)
                    down.add(nodes[0])
                elif dice < 0.7 and nodes[0] not in down:
                    self.lab.pause(nodes[0])
                elif nodes[0] not in down:
                    self.revive(down)
                time.sleep(self.rng.uniform(0, 1.6))
            self.lab.network.heal()
            self.revive(down)
        self.await_return(self.living)

    def revive(self, down):
        while down:
            self.lab.start(down.pop())
        for node in self.living:
            self.lab.resume(node)

    def amnesia(self):
        self.forget(lambda disk: None, Disk.wipe)

    def time_warp(self):
        self.forget(Disk.back_up, Disk.go_back)

    def time_warp_unseen(self):
        self.forget(Disk.snapshot, Disk.roll_back)

    def no_witness(self):
        """A disk rolls back to the very moment of a cut, and all who know better are down."""
        voters = self.lab.voters() or self.living[:3]
        forgetful, behind = voters[1], voters[len(voters) // 2 + 1 :]
        rest = [node for node in self.living if node not in behind]
        with self.fault("amnesia", self.living, note=f"roll_back {forgetful}, spare {behind}"):
            self.lab.network.cut(rest, behind)
            self.copy_disk(forgetful, Disk.snapshot)
            time.sleep(2)
            self.stop(rest)
            self.lab.network.heal()
            self.lab.disks[forgetful].roll_back()
            self.lab.start(forgetful)
            time.sleep(HANG_SECONDS)
            self.revive(set(rest) - {forgetful})
        self.await_return(self.living)

    def late_count(self):
        """A voter forgets what it acknowledged while the leader, who is yet to count that, stands still."""
        leader, forgetful, *others = self.lab.voters() or self.victims()[:3]
        behind = others[len(others) // 2 :]
        with self.fault("amnesia", self.living, note=f"roll_back {forgetful}, pause {leader}, spare {behind}"):
            self.copy_disk(forgetful, Disk.snapshot)
            self.lab.network.cut([node for node in self.living if node not in behind], behind)
            time.sleep(0.5)
            self.lab.pause(leader)
            self.stop([forgetful])
            self.lab.network.heal()
            self.lab.disks[forgetful].roll_back()
            self.lab.start(forgetful)
            self.outage()
            self.lab.resume(leader)
        self.await_return(self.living)

    def forget(self, remember, how):
        """One disk forgets a bare majority's writes, then meets only voters who never saw them.

        If it votes before it catches up, that new majority erases what was acknowledged.
        """
        voters = self.lab.voters() or self.victims()[:3]
        majority = len(voters) // 2 + 1
        *witnesses, forgetful = voters[:majority]
        behind = voters[majority:]
        with self.fault("amnesia", self.living, note=f"{how.__name__} {forgetful}, kill {witnesses}"):
            self.copy_disk(forgetful, remember)
            # From the other nodes too, or they would relay.
            self.lab.network.cut([node for node in self.living if node not in behind], behind)
            time.sleep(2)
            self.stop(voters[:majority])
            self.lab.network.heal()
            how(self.lab.disks[forgetful])
            self.lab.start(forgetful)
            time.sleep(HANG_SECONDS)
            for node in witnesses:
                self.lab.start(node)
        self.await_return(self.living)
