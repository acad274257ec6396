"""Real node processes, and the things that can be done to them and their disks."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import founding
from builds import another_build
from slow_syncs import slow_syncs

from .disk import Disk


def default_binary():
    return os.environ.get("CHOLLA_BIN", str(Path(__file__).resolve().parents[2] / "target/release/cholla"))


class Lab:
    def __init__(self, binary, folder, network, flags=(), is_alone=False, zones=0, threads=1):
        """If `is_alone`, only the first node is started, as its own seed. Each of the `zones` is a run of neighbours."""
        self.flags, self.threads = flags, threads
        self.binary, self.folder, self.network = binary, Path(folder), network
        self.programs, self.other_build, self.earlier = {}, None, None
        self.urls = [f"http://{address}" for address in network.http]
        self.nodes = list(range(len(self.urls)))
        self.zones = [f"rack-{node * zones // len(self.nodes)}" if zones else None for node in self.nodes]
        self.founders = self.nodes[:1] if is_alone else self.nodes
        self.seeds, self.processes = self.founders[:3], {}
        self.disks = [Disk(self.folder / f"disk-{node}") for node in self.nodes]
        self.slow_syncs = slow_syncs(self.folder)[0] if shutil.which("gcc") else {}

    def __enter__(self):
        for node in self.nodes:
            if self.network.is_private:
                self.disks[node].mount()
        self.keys = founding.found(self.programs.get(0, self.binary), self.disks[0].data, self.addresses(self.seeds))
        self.token = self.keys["CHOLLA_TOKEN"]
        for node in self.founders:
            self.start(node)
        if not all(self.await_ready(node, members=len(self.founders)) for node in self.founders) or not self.await_voters():
            self.__exit__()
            raise RuntimeError(f"the cluster did not start; see the logs in {self.folder}")
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill(node)

    def addresses(self, nodes):
        return [self.network.peers[node] for node in nodes]

    def log(self, node):
        return self.folder / f"node-{node}.log"

    def sync_lag(self, node):
        """While this file exists, each sync of the node takes as many milliseconds as it says."""
        return self.folder / f"sync-lag-{node}"

    def start(self, node, stderr=None):
        command = [*self.network.enter(node), self.programs.get(node, self.binary), "node", "--data", self.disks[node].data]
        command += ["--listen", self.network.peers[node], "--http", self.network.http[node]]
        command += ["--zone", self.zones[node]] if self.zones[node] else []
        command += ["--seeds", ",".join(self.addresses(self.seeds)), "--threads", str(self.threads), "--memory", "2GiB"]
        command += self.flags
        environment = os.environ | self.keys | self.slow_syncs | {"SYNC_LAG_FILE": str(self.sync_lag(node))}
        with self.log(node).open("a") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=stderr or log, env=environment)

    def begin_with(self, earlier):
        """Every node runs this release until its first upgrade."""
        self.programs, self.other_build, self.earlier = dict.fromkeys(self.nodes, earlier), earlier, earlier

    def next_build(self):
        """The program that the first node does not run: its own, or a copy that takes itself for another build."""
        self.other_build = self.other_build or another_build(self.binary, self.log(0), self.folder)
        return self.binary if self.programs.get(0) == self.other_build else self.other_build

    def kill(self, node):
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def terminate(self, node):
        self.processes[node].terminate()
        self.processes[node].wait(timeout=60)

    def pause(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def await_pause(self, node):
        """A signal takes a moment to stop every thread."""
        process, deadline = self.processes[node], time.monotonic() + 60
        while process.poll() is None and not os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT):
            assert time.monotonic() < deadline, f"node {node} does not stop"
            time.sleep(0.01)

    def resume(self, node):
        self.processes[node].send_signal(signal.SIGCONT)

    def has_exited(self, node):
        return node in self.processes and self.processes[node].poll() is not None

    def call(self, node, method, path, timeout=3):
        """The status, which is None without an answer, and the text."""
        connection = http.client.HTTPConnection(self.network.http[node], timeout=timeout)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request(method, path, headers={"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        return None, ""

    def ask(self, node, path):
        status, text = self.call(node, "GET", path)
        return json.loads(text) if status == 200 else None

    def metrics(self, node, path="/metrics"):
        status, text = self.call(node, "GET", path)
        pairs = (line.removeprefix("cholla_").rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
        return {name: float(value) for name, value in pairs} if status == 200 else {}

    def await_ready(self, node, members=1, seconds=60):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and not self.has_exited(node):
            if (self.ask(node, "/v1/ready") or {}).get("nodes", 0) >= members:
                return True
            time.sleep(0.1)
        return False

    def await_voters(self, seconds=60):
        """The first voters are neighbours, and the leader moves them apart as the other nodes join."""
        deadline = time.monotonic() + seconds
        while self.status().get("can_lose", {}).get("voters_are_moving"):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    def status(self):
        return next(filter(None, (self.ask(node, "/v1/status") for node in self.processes)), {"nodes": []})

    def members(self):
        return self.status()["nodes"]

    def ids(self):
        return {self.urls.index(member["url"]): member["id"] for member in self.members()}

    def voters(self):
        """The ledger's voting nodes, the leader first, as far as any node can tell."""
        roles = [(node["role"], self.urls.index(node["url"])) for node in self.members()]
        return [node for wanted in ("leader", "voter") for role, node in roles if role == wanted]
