"""Nodes that an operator starts one by one, each with a program of its own, and a client that retries as the manual
says.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

from builds import earlier_release
from cluster import BINARY, Refused, wait_until
from ports import free_ports


def earlier(commit="2bd36ceb"):
    """An earlier release's program. Without it the case is skipped."""
    if not (program := earlier_release(commit)):
        print(f"needs the program of {commit}: run scripts/build-release {commit}", flush=True)
        sys.exit(77)
    return program


def ask(url, token, method, path, body=None, key=None, timeout=30):
    """One try. Returns the JSON or the bytes, or raises Refused or OSError."""
    host, port = url.removeprefix("http://").split(":")
    headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
    body = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    connection = http.client.HTTPConnection(host, int(port), timeout=timeout)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        content = response.read()
    except http.client.HTTPException as error:
        raise OSError(repr(error)) from None
    finally:
        connection.close()
    if response.status >= 400:
        raise Refused(response.status, json.loads(content)["error"])
    return json.loads(content) if "application/json" == response.getheader("Content-Type") else content


class Site:
    """`with Site(3) as site:` makes room for three nodes, and starts none."""

    def __init__(self, count, program=BINARY, memory="768MiB", flags=()):
        ports = free_ports(2 * count)
        self.addresses = [f"127.0.0.1:{port}" for port in ports[:count]]
        self.urls = [f"http://127.0.0.1:{port}" for port in ports[count:]]
        self.programs, self.processes, self.more = [program] * count, {}, [[] for _ in range(count)]
        self.flags, self.seeds = ["--threads=1", f"--memory={memory}", *flags], self.addresses[:3]

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="cholla-operator-"))
        self.key_file, self.token_file = self.directory / "secret", self.directory / "token"
        return self

    def __exit__(self, *_):
        self.stop(*self.processes)
        if os.environ.get("KEEP"):
            print("kept", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    token = property(lambda self: self.token_file.read_text().strip())

    def data(self, node):
        return self.directory / f"node-{node}"

    def log(self, node):
        return self.directory / f"node-{node}.log"

    def founding_flags(self, voters):
        flags = ["--data", self.data(voters[0]), "--token-file", self.token_file]
        named = ",".join(self.addresses[node] for node in voters)
        return flags + (["--voters", named, "--secret-file", self.key_file] if len(voters) > 1 else [])

    def found(self, *nodes, backup=None):
        """`cholla init` or `cholla restore`, and a start of these nodes. The first three vote."""
        verb = ["restore", backup] if backup else ["init"]
        done = self.run(*verb, *self.founding_flags(nodes[:3]), program=self.programs[nodes[0]])
        assert done.returncode == 0, done.stderr
        self.restart(*nodes)

    def run(self, *words, program=BINARY, token=None, nodes=None, timeout=200, cwd=None):
        """A command of the shell against these nodes, or all that run."""
        urls = [self.urls[node] for node in (self.living() if nodes is None else nodes)]
        environment = {"CHOLLA_SERVER": ",".join(urls), "CHOLLA_TOKEN": token or self.token} if urls else {}
        command = [program, *map(str, words)]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=timeout, env=os.environ | environment, cwd=cwd
        )

    def living(self):
        return [node for node, process in sorted(self.processes.items()) if process.poll() is None]

    def start(self, *nodes):
        for node in nodes:
            command = [
                self.programs[node],
                "node",
                "--data",
                self.data(node),
                "--token-file",
                self.token_file,
                *self.flags,
            ]
            command += [
                "--listen",
                self.addresses[node],
                "--http",
                self.urls[node].removeprefix("http://"),
                *self.more[node],
            ]
            if self.key_file.exists():
                command += ["--secret-file", self.key_file, "--seeds", ",".join(self.seeds)]
            with open(self.log(node), "ab") as log:
                self.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def readiness(self, node):
        """True, or else why not."""
        try:
            return bool(ask(self.urls[node], "", "GET", "/v1/ready", timeout=8))
        except (OSError, Refused) as error:
            return str(error)

    def restart(self, *nodes, seconds=120):
        self.start(*nodes)
        for node in nodes:
            wait_until(lambda node=node: self.readiness(node) is True, f"node {node} to be ready", seconds)

    def stop(self, *nodes, sent=signal.SIGKILL):
        """Returns their exit statuses."""
        for node in nodes:
            self.processes[node].send_signal(sent)
        return [self.processes[node].wait() for node in nodes]

    def signal(self, node, sent):
        self.processes[node].send_signal(sent)

    def upgrade(self, node, program=BINARY):
        """As under "Upgrading" in docs/operations.md. Returns the old process's exit status."""
        (status,) = self.stop(node, sent=signal.SIGTERM)
        self.programs[node] = program
        self.restart(node)
        return status

    def once(self, method, path, body=None, node=0, token=None, key=None, timeout=30):
        return ask(self.urls[node], token or self.token, method, path, body, key, timeout)

    def call(self, method, path, body=None, node=0, token=None, key=None, seconds=120, timeout=30):
        """Sends a request under one key to one node after another, until it is answered or refused for good."""
        key, deadline = key or (uuid.uuid4().hex if method != "GET" else None), time.monotonic() + seconds
        while True:
            try:
                return self.once(method, path, body, node, token, key, timeout)
            except (OSError, Refused) as error:
                if not getattr(error, "retryable", True) or time.monotonic() > deadline:
                    raise
            node = (node + 1) % len(self.urls)
            time.sleep(0.05)

    def status(self, node=0):
        return self.call("GET", "/v1/status?usage=false", node=node)

    def roles(self, node=0):
        return {self.urls.index(it["url"]): it["role"] for it in self.status(node)["nodes"]}

    def leader(self, node=0):
        return next(node for node, role in self.roles(node).items() if role == "leader")

    def issue(self, name, **options):
        """The token and its id."""
        issued = self.call("POST", "/v1/tokens", {"name": name, **options})
        return issued["token"], issued["id"]

    def ended(self, fit, seq=None, seconds=200, **options):
        """A fit or one of its evaluations, once it has ended."""
        path = f"/v1/fits/{fit}" + ("" if seq is None else f"/evaluations/{seq}") + "?wait=5"

        def look():
            shown = self.call("GET", path, **options)
            return shown["state"] not in ("running", "queued") and shown

        return wait_until(look, path, seconds)
