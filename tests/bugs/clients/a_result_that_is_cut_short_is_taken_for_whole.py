"""Through a proxy that ends its answers by closing, as in HTTP/1.0, a map's file that is cut short is taken for the
whole. A cut in its last number gives a wrong number with status 0, and a cut between rows makes the shell panic.

A right program fetches the piece again.
"""

import contextlib
import http.client
import http.server
import os
import threading

from _thirty_rows import FLAGS, ROWS, run, scene, text, write
from ports import free_ports
from verdict import verdict

PORT, cuts = free_ports(1)[0], []


class Proxy(http.server.BaseHTTPRequestHandler):
    def relay(self):
        with contextlib.closing(
            http.client.HTTPConnection(os.environ["CHOLLA_SERVER"].removeprefix("http://"))
        ) as upstream:
            upstream.request(
                self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)), dict(self.headers)
            )
            answer = upstream.getresponse()
            body = answer.read()
        self.send_response_only(answer.status)
        self.end_headers()
        self.wfile.write(cuts.pop()(body) if cuts and "/content" in self.path else body)

    do_GET = do_POST = do_DELETE = relay


def predict(*cut):
    cuts[:] = cut
    return run("predict", "data.csv", *FLAGS, "--grid=3", "--draws=2", "--seed=1", f"--server=127.0.0.1:{PORT}")


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT), Proxy).serve_forever, daemon=True).start()
with scene():
    write("data.csv", text(ROWS))
    right = predict()
    assert right.returncode == 0 and predict().stdout == right.stdout, right.stderr
    in_number = predict(lambda body: body[: body.rindex(b".")])
    between_rows = predict(lambda body: body[: body.rindex(b"\n", 0, -1) + 1])

is_bug = any(it.returncode or it.stdout != right.stdout for it in (in_number, between_rows))
last = [it.stdout.strip().rpartition(",")[2] for it in (in_number, right)]
verdict(
    is_bug, f"the last number is {last[0]}, right {last[1]}; a cut between rows gives status {between_rows.returncode}"
)
