"""A real local cluster under `cholla up`, and a plain HTTP client for it."""

import contextlib
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from ports import free_ports

BINARY = os.environ.get("CHOLLA_BIN") or str(Path(__file__).parents[1] / "target/release/cholla")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Refused(Exception):
    """The API turned a request down."""

    def __init__(self, status, error):
        super().__init__(f"{status} {error['code']}: {error['message']}")
        self.status = status
        self.code, self.message, self.retryable = error["code"], error["message"], error["retryable"]


def cholla(*arguments, env=None, timeout=600):
    """Runs the program to its end, and returns the finished process."""
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=os.environ | (env or {}))


def printed(*arguments, **options):
    """What a command that must succeed prints under --json."""
    done = cholla(*arguments, "--json", **options)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def as_flags(parameters):
    return [f"--{name}={value}" for name, value in parameters.items()]


def free_address():
    return f"127.0.0.1:{free_ports(1)[0]}"


def wait_until(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return found


class Cluster:
    """`with Cluster(3, directory) as cluster:` starts the nodes, and leaves none behind."""

    def __init__(self, nodes, directory, threads=1, flags=()):
        self.directory = Path(directory)
        self.command = [BINARY, "up", "--nodes", str(nodes), "--dir", str(directory), "--threads", str(threads)]
        self.command += map(str, flags)
        self.restarted = []

    def __enter__(self):
        self.directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "cluster.json").unlink(missing_ok=True)
        self.up = self._spawn(self.command, "up.log")
        try:
            description = wait_until(self._description, "cluster.json")
        except BaseException:
            self.__exit__()
            raise
        self.token, self.nodes = description["token"], description["nodes"]
        self.urls = [node["url"] for node in self.nodes]
        return self

    def __exit__(self, *_):
        for process in self.restarted:
            process.kill()
            process.wait()
        self.up.terminate()
        try:
            self.up.wait(30)
        finally:
            self.up.kill()

    def _spawn(self, command, log):
        with open(self.directory / log, "ab") as output:
            return subprocess.Popen(command, stdout=output, stderr=output)

    def _description(self):
        if self.up.poll() is not None:
            raise RuntimeError("cholla up ended:\n" + (self.directory / "up.log").read_text())
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            return json.loads((self.directory / "cluster.json").read_text())

    def request(self, method, path, body=None, node=0, key=None, token=None, timeout=90):
        """Sends bytes as they are and anything else as JSON. Raises Refused on a 4xx or 5xx status."""
        headers = {"Authorization": f"Bearer {self.token if token is None else token}"}
        if key is not None:
            headers["Idempotency-Key"] = key
        if isinstance(body, bytes):
            headers["Content-Type"] = "text/csv"
        elif body is not None:
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        request = urllib.request.Request(self.urls[node] + path, body, headers, method=method)
        try:
            with DIRECT.open(request, timeout=timeout) as response:
                is_json = response.headers.get_content_type() == "application/json"
                return json.load(response) if is_json else response.read().decode(errors="replace")
        except urllib.error.HTTPError as error:
            raise Refused(error.code, json.load(error)["error"]) from None

    def upload(self, csv, node=0):
        return self.request("POST", "/v1/datasets", csv.encode() if isinstance(csv, str) else csv, node)["id"]

    def new_fit(self, dataset, node=0, **fields):
        return self.request("POST", "/v1/fits", {"dataset": dataset, **fields}, node)["id"]

    def submit(self, fit, parameters, node=0, key=None, **fields):
        """Returns the evaluation's seq. Fields are `precision`, `tile`, `nodes` and the like."""
        body = {"parameters": parameters, **fields}
        return self.request("POST", f"/v1/fits/{fit}/evaluations", body, node, key)["seq"]

    def result(self, fit, seq, node=0, seconds=600):
        """Waits until the evaluation is saved or has failed."""

        def ended():
            evaluation = self.request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=20", node=node)
            return evaluation["state"] in ("saved", "failed") and evaluation

        return wait_until(ended, f"evaluation {seq} of fit {fit}", seconds)

    def evaluate(self, fit, parameters, node=0, **fields):
        return self.result(fit, self.submit(fit, parameters, node, **fields), node)

    def kill(self, node):
        os.kill(self.nodes[node]["pid"], signal.SIGKILL)

    def pause(self, node):
        os.kill(self.nodes[node]["pid"], signal.SIGSTOP)

    def resume(self, node):
        os.kill(self.nodes[node]["pid"], signal.SIGCONT)

    def start(self, node):
        """Brings a killed node back."""
        process = self._spawn(self.nodes[node]["command"], f"restarted-{node}.log")
        self.restarted.append(process)
        self.nodes[node]["pid"] = process.pid

    def restart(self, node):
        """Brings a killed node back, and waits until it takes work."""
        self.start(node)
        self.await_ready(node)

    def grow(self):
        """Adds a node on an empty folder, and waits until it takes work."""
        node, command = len(self.nodes), list(self.nodes[0]["command"])
        data, http = str(self.directory / f"added-{node}"), free_address()
        for flag, value in [("--data", data), ("--listen", free_address()), ("--http", http)]:
            command[command.index(flag) + 1] = value
        self.nodes.append({"command": command, "data": data, "url": f"http://{http}"})
        self.urls.append(f"http://{http}")
        self.restart(node)

    def await_ready(self, node):
        def ready():
            with contextlib.suppress(OSError, Refused):
                return self.request("GET", "/v1/ready", node=node, timeout=5)

        wait_until(ready, f"node {node} to rejoin")


def refusal(call, *arguments, **keywords):
    try:
        answer = call(*arguments, **keywords)
    except Refused as refused:
        return refused
    raise AssertionError(f"not refused, but answered with {answer}")


def history(cluster, fit, node=0):
    return cluster.request("GET", f"/v1/fits/{fit}/evaluations", node=node)["evaluations"]


def members(cluster, node=0):
    with contextlib.suppress(Refused):
        return {member["url"]: member for member in cluster.request("GET", "/v1/status", node=node)["nodes"]}
    return {}


def is_listening(cluster, node):
    try:
        cluster.request("GET", "/", node=node)
    except OSError:
        return False
    return True


def metric(cluster, name, node=0):
    page = cluster.request("GET", "/metrics/cluster" if name.startswith("cluster") else "/metrics", node=node)
    return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"cholla_{name} "))


def copies(cluster):
    return [list(Path(node["data"], "datasets").glob("?" * 64)) for node in cluster.nodes]
