"""With the manual's certificate, which has names and no addresses, clients fail over and backups work (P52, P85)."""

import os
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import cholla
import cluster
from _storage_nodes import Nodes
from verdict import verdict

CERTIFICATE = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=cholla -days 365
    -keyout key.pem -out cert.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost"""


class NamedNodes(Nodes):
    """Every machine here has the name `localhost`."""

    spells_it_out = False

    def command_of(self, node):
        named, http = self.addresses[node].replace("127.0.0.1", "localhost"), self.urls[node].removeprefix("https://")
        more = ["--advertise-http", http] if self.spells_it_out else []
        return [*super().command_of(node), "--advertise", named, "--http", http, *more]


def failures(spells_it_out):
    with NamedNodes(4, seeds=3, flags=[f"--tls-cert={folder}/cert.pem", f"--tls-key={folder}/key.pem"]) as nodes:
        nodes.spells_it_out = spells_it_out
        nodes.urls = [url.replace("http://127.0.0.1", "https://localhost") for url in nodes.urls]
        nodes.found()
        nodes.restart(3)
        cluster.wait_until(lambda: not nodes.status()["can_lose"]["voters_are_moving"], "the voters to rest")
        status, seen = nodes.status(), []
        (port,) = [it["url"].split(":")[-1] for it in status["nodes"] if it["id"] not in status["voters"]]
        door = nodes.urls.index(f"https://localhost:{port}")
        backup = nodes.command("backup", nodes.directory / "backup", node=door)
        if backup.returncode:
            seen.append(f"the backup failed ({backup.stderr.splitlines()[-1][:150]})")
        session = cholla.Cluster(nodes.urls[door], nodes.token, ca_file=f"{folder}/cert.pem", patience=10)
        nodes.kill(door)
        try:
            session.status()
        except cholla.ChollaError as error:
            seen.append(f"Python did not fail over ({str(error)[:150]})")
        return seen


with tempfile.TemporaryDirectory() as folder:
    subprocess.run(CERTIFICATE.split(), cwd=folder, check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(Path(folder, "cert.pem"))
    trusting = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=os.environ["SSL_CERT_FILE"]))
    cluster.DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}), trusting)
    control = failures(spells_it_out=True)
    assert not control, control
    seen = failures(spells_it_out=False)

verdict(bool(seen), "; ".join(seen) or "the backup was made, and Python failed over")
