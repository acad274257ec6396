"""What an analyst had under an earlier release: a cluster of one, the files that Python saved, and the answers."""

import contextlib
import json
import struct
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cluster import Cluster
from old_folders import unpack

ARCHIVES = {path.name.split(".")[0]: path for path in sorted(Path(__file__).parent.glob("*.tar.xz"))}


def doubles(first):
    """Numbers of every size at which a printer may change its spelling."""
    values = [sign * it * float(f"1e{power}") for power in range(-25, 25) for it in (5, 1 / 3) for sign in (1, -1)]
    rows = enumerate([*values, 0.0, -0.0, 5e-324], first)
    return b"x,y,value\n" + b"".join(struct.pack("<3d", row, row % 7, value) for row, value in rows)


def upload_doubles(cluster, key):
    """The ids of a plain upload and of one in parts."""

    def post(path, body=None):
        return cluster.request("POST", path, body, key=f"{key} {path}")["id"]

    upload = cluster.request("POST", "/v1/uploads", {"parts": 2})["id"]
    for part in 1, 2:
        post(f"/v1/uploads/{upload}/parts/{part}?doubles=3", doubles(1000 * part))
    return [post("/v1/datasets?doubles=3&missing=none", doubles(0)), post(f"/v1/uploads/{upload}/finish?missing=none")]


@contextlib.contextmanager
def upgraded(release):
    """Yields the session's cluster under today's program, its folder, and what that release answered."""
    with tempfile.TemporaryDirectory() as name:
        answers = unpack(ARCHIVES[release], folder := Path(name))
        with Cluster(1, folder / "cluster") as cluster:
            yield cluster, folder, answers


@contextlib.contextmanager
def replaying(answer):
    """Yields the URL of a server whose status and JSON are `answer(method, path, body)`."""

    class Handler(BaseHTTPRequestHandler):
        def reply(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, document = answer(self.command, self.path, sent)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

        do_GET = do_POST = do_DELETE = reply

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()
