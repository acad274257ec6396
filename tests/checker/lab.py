"""Real node processes, and the things that can be done to them and their disks."""

import contextlib
import http.client
import json
import os
import secrets
import shutil
import signal
import subprocess
import time
from pathlib import Path

SMALL_DISK = "256m"


def default_binary():
    return os.environ.get("CHOLLA_BIN", str(Path(__file__).resolve().parents[2] / "target/release/cholla"))


class Lab:
    def __init__(self, binary, folder, network):
        self.binary, self.folder, self.network = binary, Path(folder), network
        self.token, self.secret = secrets.token_hex(16), secrets.token_hex(16)
        self.urls = [f"http://{address}" for address in network.http]
        self.nodes = list(range(len(self.urls)))
        self.processes = {}
        # Only some disks can fill up, so that the others have a real disk's slow syncs.
        self.small_disks = self.nodes[:2] if network.is_private else []

    def __enter__(self):
        for node in self.nodes:
            self.data(node).mkdir(parents=True)
            if node in self.small_disks:
                mount = ["mount", "-t", "tmpfs", "-o", f"size={SMALL_DISK}", "none", self.data(node).parent]
                subprocess.run(mount, check=True)
            self.start(node)
        if not all(self.await_ready(node, members=len(self.nodes)) for node in self.nodes):
            self.__exit__()
            raise RuntimeError(f"the cluster did not start; see the logs in {self.folder}")
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill(node)

    def data(self, node):
        return self.folder / f"disk-{node}" / "data"

    def log(self, node):
        return self.folder / f"node-{node}.log"

    def start(self, node):
        command = [*self.network.enter(node), self.binary, "node", "--data", self.data(node)]
        command += ["--listen", self.network.peers[node], "--http", self.network.http[node]]
        command += ["--seeds", ",".join(self.network.peers[:3]), "--threads", "1", "--memory", "2GiB"]
        environment = {**os.environ, "CHOLLA_TOKEN": self.token, "CHOLLA_SECRET": self.secret}
        with self.log(node).open("a") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def kill(self, node):
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def pause(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def resume(self, node):
        self.processes[node].send_signal(signal.SIGCONT)

    def has_exited(self, node):
        return node in self.processes and self.processes[node].poll() is not None

    def wipe(self, node):
        shutil.rmtree(self.data(node), ignore_errors=True)

    def back_up(self, node):
        """Copies the disk of a node that is paused or dead."""
        shutil.rmtree(self.folder / f"backup-{node}", ignore_errors=True)
        shutil.copytree(self.data(node), self.folder / f"backup-{node}")

    def restore(self, node):
        self.wipe(node)
        shutil.copytree(self.folder / f"backup-{node}", self.data(node))

    def tear(self, node, rng):
        """Cuts the end off the file that was written last."""
        files = [path for path in self.data(node).rglob("*") if path.is_file()]
        newest = max(files, key=lambda path: path.stat().st_mtime_ns)
        os.truncate(newest, max(0, newest.stat().st_size - rng.randrange(1, 9000)))

    def fill_disk(self, node):
        with contextlib.suppress(OSError), (self.data(node).parent / "ballast").open("ab", 0) as ballast:
            while True:
                ballast.write(bytes(1 << 20))

    def free_disk(self, node):
        (self.data(node).parent / "ballast").unlink()

    def ask(self, node, path):
        connection = http.client.HTTPConnection(self.network.http[node], timeout=3)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return json.loads(response.read()) if response.status == 200 else None

    def await_ready(self, node, members=1, seconds=60):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and not self.has_exited(node):
            if (self.ask(node, "/v1/ready") or {}).get("nodes", 0) >= members:
                return True
            time.sleep(0.1)
        return False

    def voters(self):
        """The ledger's voting nodes, the leader first, as far as any node can tell."""
        status = next(filter(None, (self.ask(node, "/v1/status") for node in self.processes)), {"nodes": []})
        roles = [(node["role"], self.urls.index(node["url"])) for node in status["nodes"]]
        return [node for wanted in ("leader", "voter") for role, node in roles if role == wanted]
