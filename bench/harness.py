"""What the benchmarks share: a client, a local cluster and simulated data.

Standard library only, so that it runs on a bare cluster node.
"""

import collections
import contextlib
import dataclasses
import http.client
import itertools
import json
import math
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.parse
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = os.environ.get("CHOLLA_BIN", str(Path(__file__).resolve().parent.parent / "target/release/cholla"))
TOLERANCE = 1e-8
# Rotating the sites rounds their coordinates, which moves the exact log-likelihood by up to this share.
TURNING_ERROR = 1e-10
CASES = {
    "medium": {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05},
    "strong": {"variance": 1.0, "range": 0.3, "smoothness": 0.5, "nugget": 0.05},
    "cities": {"variance": 1.0, "range": 0.05, "smoothness": 0.8, "nugget": 0.1},
}
# The variance, range, smoothness and nugget of the real data, once it is centred.
# Near the maximum of each likelihood. That of `co2_airs` is for its first four days.
# The likelihood of `no2_europe` grows without limit as the nugget falls, so that is held at 1e-4 of the variance.
REAL = {
    "co2_airs": (4.6, 1745, 0.49, 9.0),
    "argo_temp": (74, 60_000, 0.30, 0.46),
    "no2_europe": (241, 56.5, 0.62, 0.024),
    "pm10_germany": (14.6, 245, 0.1, 112.6),
    "jason3_wind": (8.6, 163, 1.34, 1.64),
}
# The limits of Cholla's own clients, so that a silent node costs here what it would cost a user.
CONNECT_SECONDS = 3
FIRST_ANSWER_SECONDS = 5
ANSWER_SECONDS = 15
SLOWEST_UPLOAD_BYTES_A_SECOND = 250_000
POLL_SECONDS = 3
PATIENCE_SECONDS = 300


class Refused(Exception):
    """The cluster turned a request down for good, or never answered."""


class Client:
    """Talks to one node until it fails, then to the next. One for each thread."""

    def __init__(self, urls, token, first=0):
        self.urls, self.token = urls, token
        self.index = first % len(urls)
        self.connection = None
        self.resends = []

    def call(self, method, path, body=None, parse=json.loads):
        headers = {"Authorization": f"Bearer {self.token}"}
        if method == "POST":
            headers["Idempotency-Key"] = uuid.uuid4().hex
            headers["Content-Type"] = "text/csv" if isinstance(body, bytes) else "application/json"
            body = body if isinstance(body, bytes) else json.dumps(body or {}).encode()
        deadline = time.monotonic() + PATIENCE_SECONDS
        seconds = FIRST_ANSWER_SECONDS if path.startswith("/v1/fits") else ANSWER_SECONDS
        sending = len(body or b"") / SLOWEST_UPLOAD_BYTES_A_SECOND
        while True:
            began = time.monotonic()
            try:
                status, answer = self._exchange(method, path, body, headers, seconds + sending)
                if status < 300:
                    return parse(answer)
                problem = json.loads(answer)["error"]
                if not problem["retryable"]:
                    raise Refused(f"{method} {path}: {problem['message']}")
            except (OSError, http.client.HTTPException, ValueError) as error:
                problem = error
            if time.monotonic() > deadline:
                raise Refused(f"{method} {path}: no node answered: {problem}")
            request = f"{method} {self.urls[self.index]}{path}"
            self.resends.append({"request": request, "seconds": time.monotonic() - began, "problem": str(problem)})
            seconds = ANSWER_SECONDS
            self.connection.close()
            self.connection = None
            self.index = (self.index + 1) % len(self.urls)
            time.sleep(0.1)

    def _exchange(self, method, path, body, headers, seconds):
        if self.connection is None:
            host = urllib.parse.urlsplit(self.urls[self.index]).netloc
            self.connection = http.client.HTTPConnection(host, timeout=CONNECT_SECONDS)
        if self.connection.sock is None:
            try:
                self.connection.connect()
            except OSError as error:
                raise OSError(f"cannot connect: {error}") from error
        self.connection.sock.settimeout(seconds)
        self.connection.request(method, path, body, headers)
        response = self.connection.getresponse()
        return response.status, response.read()

    def rotated_urls(self):
        """All, from the one that it would ask next."""
        return self.urls[self.index :] + self.urls[: self.index]

    def upload(self, csv):
        return self.call("POST", "/v1/datasets", csv)["id"]

    def open_fit(self, dataset):
        return self.call("POST", "/v1/fits", {"dataset": dataset})["id"]

    def submit(self, fit, parameters, **options):
        request = {"parameters": parameters, **options}
        return self.call("POST", f"/v1/fits/{fit}/evaluations", request)["seq"]

    def read(self, fit, seq, wait=0):
        return self.call("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait={wait}")

    def outcome(self, fit, seq, is_late=lambda: False, poll=POLL_SECONDS):
        """The evaluation once it has ended, or as it stands when `is_late` says so."""
        while True:
            evaluation = self.read(fit, seq, wait=poll)
            if evaluation["state"] in ("saved", "failed") or is_late():
                return evaluation

    def outcome_or_cancel(self, fit, seq, is_late):
        evaluation = self.outcome(fit, seq, is_late)
        if evaluation["state"] not in ("saved", "failed"):
            self.call("POST", f"/v1/fits/{fit}/evaluations/{seq}/cancel")
        return evaluation

    def evaluate(self, fit, parameters, timeout=math.inf, **options):
        deadline = time.monotonic() + timeout
        return self.outcome_or_cancel(fit, self.submit(fit, parameters, **options), lambda: time.monotonic() > deadline)


class Cluster:
    """Where the nodes are, and how to kill one."""

    def __init__(self, urls, token, pids=None, kill_command=None):
        self.urls, self.token = urls, token
        self.pids, self.kill_command = pids, kill_command
        self._clients = itertools.count()

    def client(self):
        return Client(self.urls, self.token, next(self._clients))

    def for_new_analyst(self):
        """The same nodes under a token with a name of its own, and so with its own datasets and share."""
        client = self.client()
        return Cluster(client.rotated_urls(), client.call("POST", "/v1/tokens", {"name": f"bench-{uuid.uuid4().hex[:8]}"})["token"])

    def await_nodes(self, count):
        client, deadline = self.client(), time.monotonic() + PATIENCE_SECONDS
        while (alive := len(client.call("GET", "/v1/status?usage=false")["nodes"])) < count:
            if time.monotonic() > deadline:
                raise Refused(f"only {alive} of {count} nodes have joined")
            time.sleep(0.5)

    def kill(self, url):
        if self.pids:
            os.kill(self.pids[url], signal.SIGKILL)
        else:
            subprocess.run(self.kill_command.replace("{url}", url), shell=True, check=True)

    def core_seconds(self):
        """The processor time that the started nodes have used, the kernel's share included."""
        stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids.values())
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def parcels(self):
        """How many each node has posted, by its URL. A node that is down, or that does not count them, is left out."""

        def of(url):
            request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {self.token}"})
            with contextlib.suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=CONNECT_SECONDS) as reply:
                return re.search(rb"^cholla_posted_parcels_total (\d+)", reply.read(), re.MULTILINE)

        with ThreadPoolExecutor(32) as pool:
            return {url: int(found[1]) for url, found in zip(self.urls, pool.map(of, self.urls)) if found}

    def workers(self):
        """Each live node's threads, busy seconds and peak memory, by its id."""
        nodes = self.client().call("GET", "/v1/status")["nodes"]
        return {node["id"]: node for node in nodes if node.get("busy_seconds") is not None and not node.get("silent")}


@dataclasses.dataclass
class Usage:
    """What the nodes did between two calls of `Cluster.workers` that were `seconds` apart, of those that answered both."""

    before: dict
    after: dict
    seconds: float

    def growth(self, counter):
        return sum(self.after[node][counter] - self.before[node][counter] for node in self.before.keys() & self.after.keys())

    def idle_fraction(self):
        return 1 - self.growth("busy_seconds") / (self.seconds * sum(self.after[node]["threads"] for node in self.before.keys() & self.after.keys()))

    def __str__(self):
        peak = max(node["peak_rss_bytes"] for node in self.after.values())
        return f"idle {self.idle_fraction():.0%}; moved {self.growth('bytes_sent') / 1e9:.1f} GB; peak {peak / 1e6:.0f} MB on a node since it started"


def cores():
    return len(os.sched_getaffinity(0))


def add_cluster_arguments(parser):
    parser.add_argument("--server", help="URL[,URL...] of a running cluster; token in CHOLLA_TOKEN")
    parser.add_argument("--wait-for", type=int, default=0, metavar="NODES", help="with --server: first wait until so many have joined")
    parser.add_argument("--nodes", type=int, default=16, help="nodes to start without --server")
    parser.add_argument("--threads", type=int, default=1, help="workers on each started node")
    parser.add_argument("--binary", default=BINARY)
    parser.add_argument("--kill-command", help="with --server: shell command that kills {url}")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"))
    parser.add_argument("--json", metavar="FILE", help="also write the figures here")


def cluster_from(options):
    if options.server:
        cluster = Cluster(options.server.split(","), os.environ["CHOLLA_TOKEN"], kill_command=options.kill_command)
        cluster.await_nodes(options.wait_for)
        return contextlib.nullcontext(cluster)
    return local_cluster(options.binary, options.nodes, options.threads)


@contextlib.contextmanager
def local_cluster(binary, nodes, threads, flags=()):
    with tempfile.TemporaryDirectory(prefix="cholla-bench-") as folder:
        command = [binary, "up", "--dir", folder, "--nodes", str(nodes), "--threads", str(threads), *flags]
        log = Path(folder, "up.log")
        with log.open("w") as output:
            up = subprocess.Popen(command, stdout=output, stderr=output)
        try:
            described = _await_description(up, Path(folder, "cluster.json"), log)
            pids = {node["url"]: node["pid"] for node in described["nodes"]}
            yield Cluster(list(pids), described["token"], pids)
        finally:
            up.terminate()
            up.wait()


def _await_description(up, path, log):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while up.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(FileNotFoundError, ValueError):
            return json.loads(path.read_text())
        time.sleep(0.05)
    raise Refused(f"the cluster did not start:\n{log.read_text()[-2000:]}")


@contextlib.contextmanager
def resident_bytes(cluster):
    """Yields a list that gains the total memory of the started nodes five times a second."""
    samples, stop = [], threading.Event()

    def sample():
        while cluster.pids and not stop.wait(0.2):
            lines = (Path(f"/proc/{pid}/statm").read_text() for pid in cluster.pids.values())
            samples.append(sum(int(line.split()[1]) for line in lines) * os.sysconf("SC_PAGE_SIZE"))

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield samples
    finally:
        stop.set()
        sampler.join()


def simulate(binary, case, sites, seed, changes=()):
    with tempfile.TemporaryDirectory(prefix="cholla-data-") as folder:
        path = Path(folder, "data.csv")
        command = [binary, "simulate", "--case", case, "--sites", str(sites)]
        command += ["--seed", str(seed), "--output", str(path)]
        command += [f"--{name}={value}" for name, value in changes]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return path.read_bytes()


def flaws(evaluation, parameters, sites):
    """What is wrong with a saved answer, as far as it shows without a reference."""
    loglik = evaluation["loglik"]
    parts = [sites * math.log(2 * math.pi), evaluation["logdet"], evaluation["quadratic"]]
    found = []
    if not 0 <= evaluation["error_bound"] <= TOLERANCE:
        found.append(f"its bound is {evaluation['error_bound']}")
    if not abs(loglik + sum(parts) / 2) <= 1e-14 * sum(map(abs, parts)):
        found.append("loglik is not the sum of its parts")
    if evaluation["parameters"] != parameters:
        found.append(f"it answers {evaluation['parameters']}, not {parameters}")
    return found


def gap(a, b, one_is_turned):
    """The distance between two answers, divided by the sum of their bounds. Above 1, one of them is wrong."""
    return abs(a["loglik"] / b["loglik"] - 1) / (a["error_bound"] + b["error_bound"] + one_is_turned * TURNING_ERROR)


def retries(evaluations):
    """How many attempts gave no answer, by the reason."""
    reports = (evaluation.get("report") or {} for evaluation in evaluations)
    return dict(collections.Counter(retry["reason"] for report in reports for retry in report.get("retries", [])))


def ending(evaluation):
    """The method that answered, or why none did."""
    if evaluation["state"] == "saved":
        return evaluation["report"]["method"]
    return evaluation["error"]["code"] if evaluation["state"] == "failed" else "skipped" if evaluation["state"] == "skipped" else "timed out"


def setbacks(evaluation):
    """Why it took further attempts or has no answer, in the cluster's words."""
    retries = [retry["message"] for retry in (evaluation.get("report") or {}).get("retries", [])]
    return "; ".join(filter(None, [*retries, evaluation.get("notice"), (evaluation.get("error") or {}).get("message")]))


def write_json(path, figures):
    if path:
        Path(path).write_text(json.dumps(figures, indent=2) + "\n")
