"""HTTP/1.0 ends an answer by closing the connection. So `cholla fits export` takes a history that a proxy got only part of for the whole."""

import tempfile
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _maps_common import PARAMETERS, survey
from cluster import Cluster, cholla
from verdict import verdict

cuts = [lambda body: body[:-9], lambda body: body[: body.rindex(b"\n", 0, -1) + 1]]


class Proxy(BaseHTTPRequestHandler):
    def do_GET(self):
        request = urllib.request.Request(cluster.urls[0] + self.path, headers={"Authorization": self.headers["Authorization"]})
        with urllib.request.urlopen(request) as answer:
            body = answer.read()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(cuts.pop()(body) if self.path.endswith("/history") and cuts else body)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster, ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
    fit = cluster.new_fit(cluster.upload(survey(50).to_csv(index=False).encode()))
    for variance in 1, 2, 3:
        cluster.evaluate(fit, PARAMETERS | {"variance": variance})
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    whole, found = (
        cholla("fits", "export", fit, "--server", server, env={"CHOLLA_TOKEN": cluster.token})
        for server in (cluster.urls[0], f"http://127.0.0.1:{proxy.server_port}")
    )
    proxy.shutdown()
assert len(whole.stdout.splitlines()) == 4, whole
verdict(found.stdout != whole.stdout, f"{len(found.stdout)} of {len(whole.stdout)} characters, with status {found.returncode}")
