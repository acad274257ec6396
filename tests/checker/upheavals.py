"""Faults that change who is in the cluster, and troubles that last. `Nemesis` has them as methods."""

import contextlib
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import founding

from . import record
from .disk import Disk
from .history import STALL_SECONDS

OF_MEMBERS = ["retire", "retire_in_outage", "terminate_some", "rolling_restart", "any_old_disk", "former_voters", "recover"]
OF_MEMBERS += ["rolling_upgrade"]
OF_LINKS = ["slow_link"]
OF_DISKS = ["hung_disk", "stays_full"]
OF_PROCESSES = ["crash_loop"]
LASTING_SECONDS = STALL_SECONDS + 40
HAND_OVER_SECONDS = 120
HEAD_START_SECONDS = 8


class Upheavals:
    def grow(self):
        """The first node has worked alone, and now it is stopped, given a key, and joined by the others."""
        newcomers = self.living[1:]
        with self.fault("grow", self.living):
            time.sleep(5)
            self.first_copy = self.copy_disk(0, Disk.archive)
            self.stop([0])
            self.lab.seeds = self.living[:3]
            self.lab.keys |= founding.grow(self.lab.binary, self.lab.disks[0].data, self.lab.addresses(self.lab.seeds))
            for node in self.living:
                self.lab.start(node)
                time.sleep(self.rng.uniform(0, 1))
            self.await_newcomers(self.living)
            for node in newcomers:
                self.copy_disk(node, Disk.back_up)
            self.copy_disk(0, Disk.back_up)

    def first_disk(self):
        """After `grow`: all stop, and the first node is back first, on its disk from when it was alone.

        It must refuse that disk, which is then emptied as it advises.
        """
        with self.fault("amnesia", self.living, note=self.first_copy.name):
            self.stop(self.living)
            self.lab.disks[0].go_back(self.first_copy)
            self.lab.start(0)
            refusing = self.lab.processes.pop(0)
            with contextlib.suppress(subprocess.TimeoutExpired):
                refusing.wait(HAND_OVER_SECONDS)
            if refusing.poll() != 1:
                self.complain(0, "did not refuse the disk of a cluster of one")
            refusing.kill()
            self.lab.disks[0].wipe()
            self.start_in_turn([0])
        self.await_return(self.living)

    def any_old_disk(self):
        """All stop. One returns on a disk of any earlier membership, and some are up well before the rest."""
        if not self.archives:
            self.archive(self.victims()[:1])
            time.sleep(3)
        node, copy = self.rng.choice(self.archives)
        if node in self.living:
            self.return_early(node, copy, self.some_nodes()[1:])

    def return_early(self, node, copy, companions):
        early = {node, *companions}
        with self.fault("amnesia", self.living, note=f"{copy.name}, early {sorted(early)}"):
            self.stop(self.living)
            self.lab.disks[node].go_back(copy)
            self.start_in_turn(early)
        self.await_return(self.living)

    def start_in_turn(self, early):
        for node in early:
            self.lab.start(node)
        time.sleep(HEAD_START_SECONDS)
        for node in set(self.living) - set(early):
            self.lab.start(node)

    def archive(self, nodes):
        for node in nodes:
            with self.fault("slow", [node], note="copied"):
                self.archives.append((node, self.copy_disk(node, Disk.archive)))

    def some_nodes(self):
        return self.victims()[: self.rng.randint(1, len(self.living))]

    def retire(self):
        """Any set of nodes is told to leave. That is no loss, so this fault names none."""
        nodes = self.some_nodes()
        self.archive(nodes[:1])
        self.calm_down()
        with self.fault("retire", [], note=f"asked {nodes}"):
            self.replace(self.await_exits(self.ask_to_leave(nodes)))

    def retire_in_outage(self):
        """Those who are to take over are down for a while, in the middle of the hand-over."""
        with self.fault("amnesia", self.living, note="retire in an outage"):
            leaving = self.ask_to_leave(self.some_nodes())
            staying = [node for node in self.living if node not in leaving]
            time.sleep(self.rng.uniform(0, 1))
            self.stop(staying)
            time.sleep(15)
            for node in staying:
                self.lab.start(node)
            self.replace(self.await_exits(leaving))
        self.await_return(self.living)

    def terminate_some(self):
        """SIGTERM to any set of nodes at once."""
        nodes = self.some_nodes()
        with self.fault("leave", nodes, note="SIGTERM"):
            for node in nodes:
                self.lab.processes[node].terminate()
            self.replace(self.await_exits(nodes, may_fail=True))

    def rolling_upgrade(self):
        self.rolling_restart(self.lab.next_build())

    def rolling_restart(self, program=None):
        """Each node in turn, as soon as the last is ready. Only one that fails to hand over is a loss."""
        for node in self.victims():
            start = record.now()
            self.lab.terminate(node)
            status = self.lab.processes[node].returncode
            self.archives.append((node, self.lab.disks[node].archive()))
            if program:
                self.lab.programs[node] = program
            self.lab.start(node)
            self.await_newcomers([node])
            note = f"node {node} in turn, status {status}"
            self.log.write(kind="leave", nodes=[node] if status else [], start=start, end=record.now(), note=note)
            if program and self.lab.earlier:
                # So that each mixture of the two releases does some work.
                time.sleep(8)

    def former_voters(self):
        """A voter dies and the others retire. All stop, and those former voters are up first."""
        *retiring, dead = self.lab.voters() or self.victims()[:1]
        if len(self.living) < len(retiring) + 3:
            print("SKIPPED: former_voters, on so few nodes", flush=True)
            return
        with self.fault("amnesia", self.living, note=f"former voters {retiring}, and {dead} with its disk"):
            self.stop([dead])
            self.outage()
            retired = self.await_exits(self.ask_to_leave(retiring))
            time.sleep(3)
            self.stop([node for node in self.living if node not in (dead, *retired)])
            self.start_in_turn([dead, *retired])
        self.await_return(self.living)

    def ask_to_leave(self, nodes):
        """Asks for all at once. Returns those that the cluster lets go."""
        ids, asked = self.lab.ids(), self.rng.choice(self.living)
        nodes = [node for node in nodes if node in ids]
        with ThreadPoolExecutor(len(self.living)) as pool:
            answers = list(pool.map(lambda node: self.lab.call(asked, "POST", f"/v1/nodes/{ids[node]}/leave", 30), nodes))
        return [node for node, (status, _) in zip(nodes, answers) if status == 200]

    def await_exits(self, nodes, may_fail=False):
        """Destroys the folder of each that ends with status 0, as the documents allow. Returns them all, stopped."""
        deadline = time.monotonic() + HAND_OVER_SECONDS
        while time.monotonic() < deadline and not all(map(self.lab.has_exited, nodes)):
            time.sleep(0.1)
        statuses = {node: self.lab.processes[node].poll() for node in nodes}
        self.log.write(kind="exits", nodes=[], start=record.now(), end=record.now(), note=str(statuses))
        for node, status in statuses.items():
            self.lab.kill(node)
            if status == 0:
                self.lab.disks[node].wipe()
            elif status != 1 or not may_fail:
                self.complain(node, f"did not hand over: its status is {status}")
        return nodes

    def replace(self, nodes):
        time.sleep(self.rng.uniform(0, 4))
        for node in nodes:
            self.lab.start(node)
        self.await_newcomers(nodes)

    def await_newcomers(self, nodes):
        for node in nodes:
            if not self.lab.await_ready(node):
                self.complain(node, "never ready")

    def recover(self):
        """All stop, and the operator gives up as many voters as leave every result on a surviving one.

        The first recovery is from a voter that stopped early. Later the others return, and only one has lost its disk.
        """
        voters = self.lab.voters()
        if len(voters) < 3:
            print("SKIPPED: recover, with so few voters", flush=True)
            return
        lost, kept = voters[: len(voters) // 2], voters[len(voters) // 2 :]
        chosen, head_start = self.rng.choice(kept), self.rng.choice([0, 3])
        self.archive(self.victims()[:1])
        with self.fault("amnesia", self.living, note=f"recover on {chosen}, {head_start} s after the others, without {lost}"):
            self.stop([chosen])
            time.sleep(1.5)
            self.stop([node for node in self.living if node != chosen])
            self.lab.seeds = sorted((kept + lost)[:3])
            self.force_recovery(chosen, kept)
            for node in set(self.living) - {chosen, *lost}:
                self.lab.start(node)
            time.sleep(head_start)
            self.lab.start(chosen)
            self.follow_advice(chosen, kept)
            self.confirm_tokens(chosen)
            time.sleep(3)
            self.lab.disks[lost[0]].wipe()
            for node in lost:
                self.lab.start(node)
        self.await_return(self.living)

    def force_recovery(self, node, voters):
        command = [self.lab.binary, "recover", "--data", self.lab.disks[node].data, "--accept-loss"]
        done = subprocess.run([*command, "--voters", ",".join(self.lab.addresses({node, *voters}))], capture_output=True, text=True)
        self.log.write(kind="recovery", nodes=[node], start=record.now(), end=record.now(), note=done.stdout + done.stderr)

    def follow_advice(self, node, voters):
        """Recovers again from any survivor that a refusal names, until work goes on."""
        deadline = time.monotonic() + HAND_OVER_SECONDS
        while (self.lab.ask(node, "/v1/ready") or {}).get("nodes", 0) < 2 or not self.lab.ask(node, "/v1/quotas"):
            if time.monotonic() > deadline:
                return self.complain(node, "the recovered cluster takes no work")
            _, answer = self.lab.call(node, "GET", "/v1/quotas", 15)
            if named := re.search(r"the node at (\S+) has saved results", str(answer)):
                node = self.lab.network.peers.index(named[1])
                self.stop([node])
                self.force_recovery(node, voters)
                self.lab.start(node)
            time.sleep(0.5)

    def confirm_tokens(self, node):
        """The recovery must have suspended them all."""
        deadline = time.monotonic() + HAND_OVER_SECONDS
        while not (listed := self.lab.ask(node, "/v1/tokens")) and time.monotonic() < deadline:
            time.sleep(0.5)
        if not listed or listed["tokens"]:
            return self.complain(node, f"after a recovery the tokens are {listed}")
        for token in listed.get("suspended", []):
            while self.lab.call(node, "POST", f"/v1/tokens/{token['id']}/confirm")[0] != 200:
                if time.monotonic() > deadline:
                    return self.complain(node, "a token cannot be confirmed")
                time.sleep(0.5)

    def hung_disk(self):
        node = self.victims()[0]
        with self.fault("hung_disk", [node]), self.lab.disks[node].frozen():
            time.sleep(LASTING_SECONDS)
        self.await_return([node])

    def stays_full(self):
        self.full_disk(LASTING_SECONDS)

    def crash_loop(self):
        """One node dies whenever it computes, and is started again at once."""
        node, end = self.victims()[0], time.monotonic() + LASTING_SECONDS
        with self.fault("crash_loop", [node]):
            while time.monotonic() < end:
                if self.lab.metrics(node).get("runs"):
                    self.lab.kill(node)
                    self.lab.start(node)
                time.sleep(0.05)
        self.await_return([node])

    def slow_link(self):
        node, megabits = self.victims()[0], self.rng.choice([2, 10, 100])
        with self.fault("slow", [node], note=f"{megabits} Mbit/s"), self.lab.network.throttled(node, megabits):
            time.sleep(30)
