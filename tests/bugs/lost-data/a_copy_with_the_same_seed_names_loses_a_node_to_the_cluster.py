"""A restore drill uses the real cluster's command line, with the seeds' names pointed at its own machines. One of those was once a node of the real cluster.
It joins the real cluster, though that is at none of its seeds' addresses. What the drill deletes is deleted there.

A right empty node joins the cluster of its seeds. It needs root.
"""

import subprocess
import time

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import BINARY
from samples import POINT, sites
from verdict import needs, verdict

needs("nft", root=True)
network.isolate(0)


class Machines(Nodes):
    def start(self, *nodes):
        for node in nodes:
            hosts = self.directory / "hosts"
            if not hosts.exists():
                hosts.write_text("".join(f"{address[:-5]} {name}\n" for address, name in zip(self.addresses, self.names)))
            command = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh", BINARY, "node", "--data", self.data(node), *self.flags]
            command += ["--listen", self.addresses[node], "--http", self.urls[node][7:], "--seeds", ",".join(f"{name}:7400" for name in self.names)]
            self.processes[node] = subprocess.Popen(command, stderr=open(self.log(node), "ab"), env=self.environment(node))


with Machines(4, seeds=3) as real, Machines(3, seeds=3) as drill:
    real.names = drill.names = "abc"
    real.addresses = [f"127.0.0.{it}:7400" for it in (11, 12, 13, 14)]
    drill.addresses = [f"127.0.0.{it}:7400" for it in (21, 22, 14)]
    real.found()
    real.restart(3)
    fit = real.new_fit(real.upload(sites(50)))
    assert real.evaluate(fit, POINT)["state"] == "saved"
    assert real.command("backup", real.directory / "backup").returncode == 0
    real.kill(3)
    time.sleep(6)

    drill.give(drill.restore(real.directory / "backup", 0, 1))
    drill.start(2)
    time.sleep(1)
    drill.start(0, 1)
    deleted = patiently(lambda: drill.request("DELETE", f"/v1/fits/{fit}", node=2), 20)
    read = patiently(lambda: real.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 10)

verdict(read != "saved", f"a node of the drill deleted {deleted}; of that fit's result the real cluster says {read}")
