"""Faults that take many nodes: a zone, a run of neighbours, or one after another. `Nemesis` has them as methods."""

import collections
import time

from .history import STALL_SECONDS
from .load import HANG_SECONDS

# Drawn only for a cluster in three named zones or more.
OF_ZONES = ["destroy_zone", "destroy_zone_as_voters_move", "destroy_zones_in_turn", "zone_power_loss", "isolate_zone"]
OF_SEVERAL = ["destroy_neighbours", "kill_several", "kill_in_repair", "churn"]
# So long that a cluster which waited for the nodes would break `keeps_serving`.
ABSENCE_SECONDS = HANG_SECONDS + 10
EVICTION_SECONDS = 4
REPAIR_SECONDS = 120


class Racks:
    def some_zone(self):
        """The living nodes of one zone, which half of the time is the leader's."""
        return self.zone_of(self.victims()[0])

    def zone_of(self, node):
        return [other for other in self.living if self.lab.zones[other] == self.lab.zones[node]]

    def seats(self):
        """How many of the living nodes could vote. Among three zones or more, none has over two voters."""
        sizes = collections.Counter(self.lab.zones[node] for node in self.living).values()
        return sum(min(size, 2) for size in sizes) if len(sizes) >= 3 else len(self.living)

    def await_safety(self, what, count=1):
        """A whole cluster must come to say that it can lose so many nodes, neighbours or zones, and is held to that."""
        deadline = time.monotonic() + REPAIR_SECONDS
        while (said := self.lab.status().get("can_lose", {})).get(what, 0) < count:
            if time.monotonic() > deadline:
                self.complain(self.living[0], f"the cluster can never lose {count} {what}: {said}")
                return False
            time.sleep(0.05)
        return True

    def replace_machines(self, nodes, seconds):
        """The nodes are destroyed at one instant, and empty ones take their addresses so much later."""
        with self.fault("rack", nodes, note="destroyed"):
            self.stop([node for node in nodes if node in self.lab.processes])
            for node in nodes:
                self.lab.disks[node].wipe()
            time.sleep(seconds)
            for node in nodes:
                self.lab.start(node)
        self.await_return(nodes)

    def destroy_zone(self):
        if self.await_safety("zones"):
            self.replace_machines(self.some_zone(), ABSENCE_SECONDS)
            self.await_safety("zones")

    def destroy_zone_as_voters_move(self):
        """A voter dies, and the rest of its zone just when one of them is to get its vote."""
        if self.await_safety("zones"):
            voter = self.rng.choice(self.lab.voters() or self.living)
            with self.fault("kill", [voter]):
                self.stop([voter])
                time.sleep(EVICTION_SECONDS + self.rng.uniform(-0.8, 0.8))
            self.replace_machines(self.zone_of(voter), ABSENCE_SECONDS)
            self.await_safety("zones")

    def destroy_zones_in_turn(self):
        """No disk is left in the end. Each zone goes at the moment when the status first says that one can."""
        for node in {self.lab.zones[node]: node for node in self.victims()}.values():
            if self.await_safety("zones"):
                self.replace_machines(self.zone_of(node), self.rng.choice([1, 8, 20]))
        self.await_safety("zones")

    def zone_power_loss(self):
        if self.await_safety("zones"):
            nodes = self.some_zone()
            with self.fault("rack", nodes, note="power loss"):
                self.stop(nodes, loses_power=all(disk.is_mounted for disk in self.lab.disks))
                time.sleep(ABSENCE_SECONDS)
                self.revive(set(nodes))
            self.await_return(nodes)

    def isolate_zone(self):
        if not self.lab.network.is_private:
            print("SKIPPED: isolate_zone", flush=True)
        elif self.await_safety("zones"):
            nodes = self.some_zone()
            rest = [node for node in self.living if node not in nodes]
            with self.fault("rack", nodes, sides=[nodes, rest], note="cut off"):
                self.lab.network.cut(nodes, rest)
                self.lab.network.cut(rest, nodes)
                time.sleep(ABSENCE_SECONDS)
                self.lab.network.heal()
            self.await_return(nodes)

    def destroy_neighbours(self):
        """A rack that the cluster was not told of: a quarter of the nodes, with addresses in a row."""
        count = len(self.living) // 4
        if any(self.lab.zones) or count == 0:
            print("SKIPPED: destroy_neighbours, with named zones or so few nodes", flush=True)
        elif self.await_safety("neighbours", count):
            first = min(self.living.index(self.victims()[0]), len(self.living) - count)
            self.replace_machines(self.living[first : first + count], ABSENCE_SECONDS)
            self.await_safety("neighbours", count)

    def sparing_the_quorum(self):
        """From two nodes up to half of them, as far as a majority of the voters is left."""
        nodes, voters = self.victims(), self.lab.voters() or self.living
        needed = [node for node in nodes if node in voters][(len(voters) - 1) // 2 :]
        return [node for node in nodes if node not in needed][: self.rng.randint(2, max(2, len(nodes) // 2))]

    def kill_several(self):
        self.bounce("kill", self.sparing_the_quorum(), self.outage)

    def kill_in_repair(self):
        """Each node dies at about the time when the others take over the work of the one before."""
        nodes = self.sparing_the_quorum()[:4]
        with self.fault("in_turn", nodes):
            for node in nodes:
                self.stop([node])
                time.sleep(self.rng.choice([0, 1, EVICTION_SECONDS]) + self.rng.uniform(0, 0.5))
            self.outage()
            self.revive(set(nodes))
        self.await_return(nodes)

    def churn(self):
        """An empty machine takes the place of another about every five seconds, for longer than work may stall."""
        end = time.monotonic() + STALL_SECONDS + 40
        with self.fault("churn", []):
            while time.monotonic() < end and self.await_safety("nodes"):
                due, node = time.monotonic() + self.rng.uniform(3, 7), self.victims()[0]
                self.bounce("wipe", [node], self.lab.disks[node].wipe)
                time.sleep(max(0, due - time.monotonic()))
        self.await_safety("nodes")
