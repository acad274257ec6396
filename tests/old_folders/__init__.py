"""Data folders and backups that earlier releases wrote, and a way to start nodes on them."""

import fcntl
import json
import tarfile
import tempfile
from pathlib import Path

import founding
from cluster import BINARY, Cluster

BACKUPS = sorted(Path(__file__).parent.glob("*-backup.tar.xz"))
ARCHIVES = sorted(set(Path(__file__).parent.glob("*.tar.xz")) - set(BACKUPS))


def unpack(archive, directory):
    """Returns what the release that wrote the folders answered, just before it was killed."""
    with tarfile.open(archive) as packed:
        packed.extractall(directory, filter="data")
    return json.loads((directory / "answers.json").read_text())


class FixedCluster(Cluster):
    """Nodes at fixed addresses, because a folder knows its voters by address. Entering starts no node."""

    def __init__(self, nodes, directory):
        self.directory, self.restarted, self.token = Path(directory), [], "the-token-of-the-old-folders"
        hosts = [f"127.74.{nodes}.{node + 1}" for node in range(nodes)]
        self.urls = [f"http://{host}:7401" for host in hosts]
        self.addresses = [f"{host}:7400" for host in hosts]
        self.nodes = [{"data": self.directory / f"node-{node}"} for node in range(nodes)]
        for node, host in zip(self.nodes, hosts):
            node["command"] = [BINARY, "node", "--data", node["data"], "--threads=1", "--memory=1GiB"]
            node["command"] += [f"--listen={host}:7400", f"--http={host}:7401"]
            node["command"] += ["--seeds", ",".join(self.addresses)]
            node["command"] += ["--secret-file", self.directory / "secret", "--token-file", self.directory / "token"]

    def __enter__(self):
        # Two test runs on one machine take turns with the addresses.
        self.lock = open(Path(tempfile.gettempdir(), f"cholla-fixed-cluster-{len(self.nodes)}.lock"), "w")
        fcntl.flock(self.lock, fcntl.LOCK_EX)
        (self.directory / "secret").write_text("the-secret-of-the-old-folders")
        (self.directory / "token").write_text(self.token)
        return self

    def __exit__(self, *_):
        self.kill_all()
        self.lock.close()

    def found(self):
        keys = founding.found(BINARY, self.nodes[0]["data"], self.addresses)
        for name in "secret", "token":
            if text := keys.get(f"CHOLLA_{name.upper()}"):
                (self.directory / name).write_text(text)

    def start_all(self):
        for step in self.start, self.await_ready:
            for node in range(len(self.nodes)):
                step(node)

    def kill_all(self):
        for process in self.restarted:
            process.kill()
        while self.restarted:
            self.restarted.pop().wait()
