"""A connection that fails over between nodes, to a cluster that is up or to one started here."""

import contextlib
import functools
import importlib.metadata
import itertools
import json
import os
import re
import shutil
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Self
from urllib.parse import urlencode

import numpy as np
import urllib3

from . import errors
from .bodies import WRITE_BYTES, Body, Parts

CONNECT_SECONDS = 3
# Longer than a node takes to say that it has no quorum.
ANSWER_SECONDS = 15
# A first try gets less if there is another node to ask, since this one may have gone silent.
FIRST_ANSWER_SECONDS = 5
PIECE_BYTES = 4 << 20
# An upload is given up once its missing parts have been sent so many times without growing fewer.
IDLE_ROUNDS = 10
# A node that is ready, but has not answered, is at work on the request. Later tries then get this many times as long.
STRETCH = 4
LONGEST_ANSWER_SECONDS = 960
# A node is silent while it copies an upload to others, so the tries go on growing until they allow for this pace.
COPIED_BYTES_A_SECOND = 50_000
# A node checks an upload before it answers, so a body earns a second of silence for each this many bytes.
CHECKED_BYTES_A_SECOND = 1_000_000
# A dataset is uploaded in parts of about this many bytes.
UPLOAD_BYTES = 16 << 20
PARTS_AT_ONCE = 4
# If the first part takes longer, the link is the limit, and the others go one by one.
QUICK_SECONDS = 4
MOST_PARTS = 1024
BEFORE_A_ROW = re.compile(rb"\n(?=[^\r\n])")
# Servers that have never answered are more likely a mistyped address than an outage.
FIRST_PATIENCE_SECONDS = 3
PAUSE_SECONDS = 0.2
FAREWELL_SECONDS = 1
KNOWN_SERVERS = 5


@dataclass
class _Belongings:
    """What is one process's alone. Forked workers that shared a socket would read each other's answers."""

    pool: urllib3.PoolManager
    local: "subprocess.Popen[bytes] | None" = None


class Cluster:
    """A running cluster. Threads and worker processes may share one; a pickle of it holds the token.

    Args:
        server: Any of its nodes, as a list or separated by commas; by default $CHOLLA_SERVER.
        token: By default $CHOLLA_TOKEN.
        ca_file: The certificate that vouches for https servers; by default $SSL_CERT_FILE, or the system's.
        patience: For how many seconds to retry a request before raising `Unavailable`.
    """

    def __init__(
        self,
        server: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | None = None,
        patience: float = 60,
    ) -> None:
        server = server or os.environ.get("CHOLLA_SERVER", "")
        names = server.split(",") if isinstance(server, str) else server
        self.urls = [_url(name) for name in names if name.strip()]
        if not self.urls:
            raise errors.InvalidInput("name a server, set CHOLLA_SERVER, or use Cluster.local()")
        self._token = (token or os.environ.get("CHOLLA_TOKEN", "")).strip()
        if not self._token:
            raise errors.Unauthorized("pass your token or set CHOLLA_TOKEN; `cholla up` keeps one in DIR/token")
        self._ca_file = ca_file or os.environ.get("SSL_CERT_FILE")
        # Copies of this object share it, in any process.
        self.identity = uuid.uuid4().hex
        self.is_local = False
        self._belongings: dict[int, _Belongings] = {}
        self._current = 0
        self._patience = min(patience, FIRST_PATIENCE_SECONDS)
        self._learn_nodes()
        self._patience = patience

    def _learn_nodes(self) -> None:
        """Knowing a few more nodes lets a session outlive the only one that it named."""
        nodes = self.request("GET", "/v1/status?usage=false")["nodes"]
        others = [node["url"] for node in nodes if node["url"] not in self.urls]
        # A token that was meant to travel under TLS must not go to a node without it.
        if all(map(_is_encrypted, self.urls)):
            others = list(filter(_is_encrypted, others))
        self.urls = list(dict.fromkeys(self.urls + others[: max(0, KNOWN_SERVERS - len(self.urls))]))

    @classmethod
    def local(cls, nodes: int = 1, *, threads: int | None = None, memory: str | None = None) -> Self:
        """Starts a cluster on this machine. It ends with `close` or with Python, and leaves no files.

        By default its nodes share all the cores and memory. `memory` is for each node, such as "8GiB".
        """
        flags = {"nodes": nodes, "threads": threads, "memory": memory}
        command = [_program(), "embed", "--json", *(f"--{k}={v}" for k, v in flags.items() if v is not None)]
        # In a session of its own, the cluster outlasts a Ctrl-C that was meant for one call.
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, start_new_session=True)
        try:
            assert process.stdout
            access = json.loads(process.stdout.readline() or "{}")
            if "error" in access:
                raise errors.from_json(access["error"])
            if not access:
                raise errors.ChollaError(f"{command[0]} ended without a word; try `cholla embed` in a shell")
            cluster = cls(access["urls"], access["token"])
        except BaseException:
            _stop(process)
            raise
        cluster._own.local, cluster.is_local = process, True
        return cluster

    def close(self) -> None:
        """Drops the connections, and stops the cluster if `local` started it."""
        self._own.pool.clear()
        if self._own.local:
            _stop(self._own.local)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"Cluster({self.urls})"

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_belongings": {}}

    @property
    def _own(self) -> _Belongings:
        pid = os.getpid()
        if pid not in self._belongings:
            self._belongings[pid] = _Belongings(urllib3.PoolManager(maxsize=8, retries=False, ca_certs=self._ca_file))
        return self._belongings[pid]

    @property
    def stopped(self) -> bool:
        """Whether this was a local cluster that has ended."""
        return self._own.local is not None and self._own.local.poll() is not None

    def answers(self) -> bool:
        """Whether any node takes the token. Each is asked once."""
        for url in self.urls:
            with contextlib.suppress(errors.ChollaError):
                headers = {"Authorization": f"Bearer {self._token}"}
                return bool(self._exchange(url, "GET", "/v1/covariances", headers, None, FIRST_ANSWER_SECONDS))
        return False

    def status(self) -> Any:
        """The nodes, the queue and the active fits."""
        return self.request("GET", "/v1/status")

    def delete_fit(self, fit: str) -> None:
        """Removes a fit and all its results for good. One that is at work is refused."""
        self.request("DELETE", f"/v1/fits/{fit}")

    def upload(self, csv: bytes | Parts, loan: str | None = None, *, missing: str | None = None) -> str:
        """Stores a dataset, and returns its id. With `missing="none"`, numbers such as -999 are taken as meant."""
        query = f"?{urlencode({'missing': missing})}" if missing else ""
        # A long file goes in parts, so that a fault costs only one.
        parts = _cut(csv) if isinstance(csv, bytes) else csv
        if len(parts) == 1:
            return str(self.request("POST", on_loan("/v1/datasets" + query, loan), parts[0]())["id"])
        path = "/v1/uploads/" + self.request("POST", on_loan("/v1/uploads", loan), {"parts": len(parts)})["id"]
        senders = ThreadPoolExecutor(PARTS_AT_ONCE)

        def send(k: int) -> None:
            # A bad part ends the upload for the others too, and only its own refusal says why.
            with contextlib.suppress(errors.NotFound):
                self.request("POST", f"{path}/parts/{k}", parts[k - 1]())

        try:
            fewest, idle = len(parts) + 1, 0
            while missing_parts := self.request("GET", path)["missing"]:
                fewest, idle = (len(missing_parts), 0) if len(missing_parts) < fewest else (fewest, idle + 1)
                if idle == IDLE_ROUNDS:
                    raise errors.Unavailable("the cluster keeps losing parts of the upload; check its nodes, and try again")
                start = time.monotonic()
                send(missing_parts.pop(0))
                is_quick = time.monotonic() - start < QUICK_SECONDS
                list(senders.map(send, missing_parts) if is_quick else map(send, missing_parts))
            return str(self.request("POST", f"{path}/finish{query}")["id"])
        finally:
            senders.shutdown(wait=False, cancel_futures=True)
            self._ask_once("DELETE", path, FAREWELL_SECONDS)

    @contextlib.contextmanager
    def loan(self) -> Iterator[str]:
        """What is uploaded or opened under this name is deleted afterwards, unless something else wants it too."""
        name, seconds = uuid.uuid4().hex, FAREWELL_SECONDS
        try:
            yield name
            seconds = FIRST_ANSWER_SECONDS
        finally:
            self.end_loan(name, seconds)

    def end_loan(self, name: str, seconds: float = FIRST_ANSWER_SECONDS) -> None:
        """Asks once, as nothing is lost if a loan goes on."""
        self._ask_once("DELETE", f"/v1/loans/{name}", seconds)

    def download(self, dataset: str) -> bytes:
        """A dataset's file. It comes in pieces, so a node that fails costs only one of them."""
        # In HTTP/1.0, which a proxy may speak, an answer that is cut short looks whole. So its length is compared.
        sizes = {it["id"]: it["bytes"] for it in self.request("GET", f"/v1/datasets?from={dataset}&limit=1")["datasets"]}
        if (size := sizes.get(str(dataset))) is None:
            raise errors.NotFound(f"there is no dataset {dataset}; it may have been deleted")

        def piece(start: int) -> bytes:
            def whole(found: bytes) -> bytes:
                if len(found) != min(PIECE_BYTES, size - start):
                    raise errors.cut_short()
                return found

            return bytes(self.request("GET", f"/v1/datasets/{dataset}/content?from={start}&bytes={PIECE_BYTES}", decode=whole))

        return b"".join(map(piece, range(0, size, PIECE_BYTES)))

    def request(
        self, method: str, path: str, body: Any = None, *, decode: Callable[[Any], Any] = lambda it: it, key: str | None = None
    ) -> Any:
        """Any request of the HTTP API. Bytes are sent as CSV, and other bodies as JSON.

        It is repeated from node to node under one idempotency `key`, by default a new one, so it takes effect once.
        It is also repeated if `decode`, which is applied to the answer, raises an error that is `retryable`.
        """
        headers = {
            "Authorization": f"Bearer {self._token}",
            "Content-Type": "text/csv" if isinstance(body, bytes | Body) else "application/json",
            "Idempotency-Key": key or uuid.uuid4().hex,
        }
        if body is not None and not isinstance(body, bytes | Body):
            # A request's length is limited, and an escaped letter would take six bytes.
            text = json.dumps(body, allow_nan=False, ensure_ascii=False, separators=(",", ":"), default=_plain)
            body = text.encode(errors="backslashreplace")
        first, limit, spent = self._current, ANSWER_SECONDS, 0.0
        longest = max(LONGEST_ANSWER_SECONDS, len(body or b"") / COPIED_BYTES_A_SECOND)
        for tries in itertools.count():
            if self.stopped:
                raise errors.Unavailable("the local cluster has stopped; make the model again")
            server = (first + tries) % len(self.urls)
            seconds = FIRST_ANSWER_SECONDS if tries == 0 and len(self.urls) > 1 else limit
            start = time.monotonic()
            try:
                answer = decode(self._exchange(self.urls[server], method, path, headers, body, seconds))
                self._current = server
                return answer
            except errors.ChollaError as error:
                if not error.retryable:
                    raise
                # No try counts for more than its limit: this process may have been suspended meanwhile.
                took = min(time.monotonic() - start, limit)
                spent += took
                if took == limit < longest and self._is_ready(self.urls[server]):
                    limit, spent = limit * STRETCH, 0.0
                elif (tries + 1) % len(self.urls) == 0:
                    if spent > self._patience:
                        raise
                    time.sleep(PAUSE_SECONDS)
                    spent += PAUSE_SECONDS

    def _is_ready(self, server: str) -> bool:
        with contextlib.suppress(errors.ChollaError):
            return bool(self._exchange(server, "GET", "/v1/ready", {}, None, FIRST_ANSWER_SECONDS))
        return False

    def cancel(self, path: str) -> None:
        """Asks once, because the user who has just pressed Ctrl-C should not wait out an outage."""
        self._ask_once("POST", f"{path}/cancel", FAREWELL_SECONDS)

    def _ask_once(self, method: str, path: str, seconds: float, body: Any = None, key: str | None = None) -> None:
        """For a request whose failure loses nothing."""
        headers = {"Authorization": f"Bearer {self._token}"} | ({"Idempotency-Key": key} if key else {})
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            text = None if body is None else json.dumps(body)
            self._own.pool.request(method, self.urls[self._current] + path, headers=headers, body=text, timeout=seconds)

    def _exchange(
        self, server: str, method: str, path: str, headers: dict[str, str], body: bytes | Body | None, seconds: float
    ) -> Any:
        """One try. It ends after so many `seconds` of silence, however long the whole of it takes."""
        checking = min(len(body or b"") / CHECKED_BYTES_A_SECOND, LONGEST_ANSWER_SECONDS)
        is_long = len(body or b"") > WRITE_BYTES
        # urllib3 sends the body under the timeout for connecting.
        timeout = urllib3.Timeout(connect=seconds + checking if is_long else CONNECT_SECONDS, read=seconds + checking)
        parts = None
        if body:
            headers = headers | {"Content-Length": str(len(body))}
            parts = iter(Body([body]) if isinstance(body, bytes) else body)
        try:
            response = self._own.pool.request(method, server + path, headers=headers, body=parts, timeout=timeout)
        except urllib3.exceptions.HTTPError as cause:
            raise errors.Unavailable(f"no answer from {server} ({cause}); check that the cluster is up") from None
        # A proxy may drop the type.
        is_binary = path == "/v1/tables" or "/content" in path or response.headers.get("Content-Type") == "application/octet-stream"
        if response.status == 200 and is_binary:
            return response.data
        try:
            answer = json.loads(response.data)
            if response.status < 300:
                return answer
            error = errors.from_json(answer["error"])
        except (ValueError, KeyError, TypeError):
            if response.status < 300 and response.data[:1] in (b"", b"{"):
                raise errors.cut_short() from None
            kind = errors.Unavailable if response.status >= 500 or response.status in (408, 429) else errors.InvalidInput
            error = kind(f"the answer of {server} (status {response.status}) is not Cholla's; check the URL")
        raise error


_default: Cluster | None = None
_default_lock = threading.Lock()


def default_cluster() -> Cluster:
    """The cluster in $CHOLLA_SERVER, or else a local one that the whole session shares."""
    global _default
    if os.environ.get("CHOLLA_SERVER"):
        cluster = _connected(*map(os.environ.get, ("CHOLLA_SERVER", "CHOLLA_TOKEN", "SSL_CERT_FILE")))
        # The cluster may have grown since.
        if len(cluster.urls) < KNOWN_SERVERS:
            cluster._learn_nodes()
        return cluster
    with _default_lock:
        if _default is None or _default.stopped:
            _default = Cluster.local()
        return _default


@functools.lru_cache(maxsize=1)
def _connected(*_settings: str | None) -> Cluster:
    """It is kept while those stay the same, as it knows nodes to turn to if the ones that were named are lost."""
    return Cluster()


def on_loan(path: str, loan: str | None) -> str:
    return f"{path}{'&' if '?' in path else '?'}loan={loan}" if loan else path


def part_count(size: int) -> int:
    """For a dataset of about so many bytes."""
    return min(size // UPLOAD_BYTES + 1, MOST_PARTS)


def _cut(csv: bytes) -> Parts:
    """Each part begins with a row."""
    if not (header := re.match(rb"(?!\x1f\x8b)[^\r\n]+\r?\n", csv)):
        return [lambda: csv]

    def part(start: int, end: int) -> bytes:
        return header[0] * (start > 0) + csv[start:end]

    step = len(csv) // part_count(len(csv)) + 1
    rows = (BEFORE_A_ROW.search(csv, start) for start in range(step, len(csv), step))
    edges = [0, *dict.fromkeys(row.end() for row in rows if row), len(csv)]
    return [functools.partial(part, *pair) for pair in itertools.pairwise(edges)]


def _plain(number: Any) -> Any:
    if not isinstance(number, np.generic):
        raise TypeError(f"{number!r} cannot be sent as JSON")
    return number.item()


def _url(server: str) -> str:
    server = server.strip().rstrip("/")
    return server if "://" in server else f"http://{server}"


def _is_encrypted(url: str) -> bool:
    return url.lower().startswith("https://")


def _stop(process: "subprocess.Popen[bytes]") -> None:
    """The nodes and their folder follow the process, however it ends."""
    process.kill()
    process.__exit__(None, None, None)


def _program() -> str:
    """$CHOLLA_BIN, or the program that came in the wheel, whose folder need not be on the PATH."""
    if named := os.environ.get("CHOLLA_BIN"):
        return named
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("cholla") or ():
            if file.match("bin/cholla"):
                return str(file.locate())
    if found := shutil.which("cholla"):
        return found
    raise errors.InvalidInput("the `cholla` program is missing; install this package with pip, or set CHOLLA_BIN")
