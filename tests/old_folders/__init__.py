"""Data folders and backups that earlier releases wrote, and a way to start nodes on them."""

import fcntl
import json
import tarfile
import tempfile
import urllib.request
from pathlib import Path

import founding
from cluster import BINARY, DIRECT, Cluster

BACKUPS = sorted(Path(__file__).parent.glob("*-backup.tar.xz"))
ARCHIVES = sorted(set(Path(__file__).parent.glob("*.tar.xz")) - set(BACKUPS))


def unpack(archive, directory):
    """Returns what the release that wrote the folders answered, just before it was killed."""
    with tarfile.open(archive) as packed:
        packed.extractall(directory, filter="data")
    return json.loads((directory / "answers.json").read_text())


def download(cluster, dataset, node=0):
    url, headers = f"{cluster.urls[node]}/v1/datasets/{dataset}/content", {"Authorization": f"Bearer {cluster.token}"}
    with DIRECT.open(urllib.request.Request(url, headers=headers), timeout=90) as response:
        return response.read()


class FixedCluster(Cluster):
    """Nodes at fixed addresses, because a folder knows its voters by address. Entering starts no node."""

    def __init__(self, nodes, directory, memory="2GiB"):
        self.directory, self.restarted = Path(directory), []
        hosts = [f"127.74.{nodes}.{node + 1}" for node in range(nodes)]
        self.urls = [f"http://{host}:7401" for host in hosts]
        self.addresses = [f"{host}:7400" for host in hosts]
        self.nodes = [{"data": self.directory / f"node-{node}"} for node in range(nodes)]
        for node, host in zip(self.nodes, hosts):
            node["command"] = [BINARY, "node", "--data", node["data"], "--threads=1", f"--memory={memory}"]
            node["command"] += [f"--listen={host}:7400", f"--http={host}:7401"]
            node["command"] += ["--seeds", ",".join(self.addresses)]
            node["command"] += ["--secret-file", self.directory / "secret", "--token-file", self.directory / "token"]

    def __enter__(self):
        # Two test runs on one machine take turns with the addresses.
        self.lock = open(Path(tempfile.gettempdir(), f"cholla-fixed-cluster-{len(self.nodes)}.lock"), "w")
        fcntl.flock(self.lock, fcntl.LOCK_EX)
        # From format 14 on, an archive brings the key and the token that its cluster was founded with.
        for name in "secret", "token":
            if not (self.directory / name).exists():
                (self.directory / name).write_text(f"the-{name}-of-the-old-folders")
        self.token = (self.directory / "token").read_text()
        return self

    def __exit__(self, *_):
        self.kill_all()
        self.lock.close()

    def found(self):
        keys = founding.found(BINARY, self.nodes[0]["data"], self.addresses)
        for name in "secret", "token":
            if text := keys.get(f"CHOLLA_{name.upper()}"):
                (self.directory / name).write_text(text)
        self.token = (self.directory / "token").read_text()

    def start_all(self):
        for step in self.start, self.await_ready:
            for node in range(len(self.nodes)):
                step(node)

    def kill_all(self):
        for process in self.restarted:
            process.kill()
        while self.restarted:
            self.restarted.pop().wait()
