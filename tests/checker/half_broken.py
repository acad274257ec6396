"""Faults that leave a node's heartbeats alone, and spoil only part of its work. `Nemesis` has them as methods."""

import contextlib
import itertools
import os
import signal
import subprocess
import time

from .load import HANG_SECONDS
from .upheavals import LASTING_SECONDS

OF_LINKS = ["closed_port", "no_full_packets", "slow_voter", "cut_gangs", "refused_link"]
OF_PROCESSES = ["stalled_log"]


class HalfBroken:
    def filtered(self, kind: str, node: int, hook: str, rule: str) -> None:
        with self.fault(kind, [node], note=hook):
            self.lab.network.drop(node, hook, rule)
            time.sleep(LASTING_SECONDS)
            self.lab.network.heal()
        self.await_return([node])

    def closed_port(self) -> None:
        """No other node can call one node, though its own calls go out."""
        self.filtered("closed_port", self.victims()[0], "input", "iifname eth0 tcp dport 7400")

    def no_full_packets(self) -> None:
        """A wrong MTU lets only short packets get from the other nodes to one, or from that one to them."""
        hook, address = self.rng.choice([("input", "iifname eth0 ip saddr"), ("output", "oifname eth0 ip daddr")])
        rule = f"{address} {{ {', '.join(self.lab.network.hosts)} }} meta length > 1450"
        self.filtered("no_full_packets", self.victims()[0], hook, rule)

    def slow_voter(self) -> None:
        node = self.rng.choice(self.lab.voters()[1:] or self.living)
        with self.fault("slow", [node], note="a voter at 3 Mbit/s"), self.lab.network.throttled(node, 3):
            time.sleep(45)
        self.await_safety("nodes")

    def cut_gangs(self) -> None:
        """Half of the nodes cannot reach each other, so a narrow gang among them has no member that could relay."""
        leader = self.lab.voters()[:1]
        nodes = [node for node in self.victims() if node not in leader][: max(2, len(self.living) // 2)]
        with self.fault("cut_gangs", []), self.links_cut(list(itertools.combinations(nodes, 2))):
            time.sleep(LASTING_SECONDS)

    def refused_link(self) -> None:
        """A firewall rejects all that one node and the leader send each other. Both still reach the other voters."""
        leader = (self.lab.voters() or self.living)[0]
        node = next(it for it in self.victims() if it != leader)
        with self.fault("refused_link", []), self.fault("links", [], note=f"refused {[leader, node]}"):
            self.lab.network.reject(leader, node)
            self.lab.network.reject(node, leader)
            time.sleep(LASTING_SECONDS - 2 * HANG_SECONDS)
            # A request that is refused breaks no other rule.
            for _ in range(10):
                if self.lab.call(node, "GET", "/v1/fits", HANG_SECONDS)[0] != 200:
                    self.complain(node, "does not serve while its link to the leader is refused")
                time.sleep(HANG_SECONDS / 5)
            self.lab.network.heal()

    def stalled_log(self) -> None:
        """One node's standard error goes to a collector, which then stops reading while the pipe is full."""
        node = self.victims()[0]
        with self.lab.log(node).open("a") as log:
            collector = subprocess.Popen(["cat", "--squeeze-blank"], stdin=subprocess.PIPE, stdout=log)
        with self.fault("restart", [node]):
            self.stop([node])
            self.lab.start(node, stderr=collector.stdin)
        self.await_return([node])
        # Opened anew, so that the node's own end still blocks.
        filler = os.open(f"/proc/self/fd/{collector.stdin.fileno()}", os.O_WRONLY | os.O_NONBLOCK)
        collector.stdin.close()
        # This names no node, so it excuses no loss.
        with self.fault("stalled_log", [], note=f"of node {node}"):
            collector.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, collector.pid, os.WSTOPPED)
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(filler, b"\n")
            time.sleep(LASTING_SECONDS)
            collector.send_signal(signal.SIGCONT)
        os.close(filler)
