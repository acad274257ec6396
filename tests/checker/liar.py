"""A proxy that plants one bug in front of a sound node, to show that the judge finds it."""

import contextlib
import http.client
import http.server
import json
import re
import threading
import urllib.parse


class Honest:
    """Passes everything on. A lie overrides one step. One instance fronts the whole cluster."""

    def answer(self, request, forward):
        status, body = forward(request)
        if status == 200 and not isinstance(body, bytes):
            for evaluation in body.get("evaluations") if is_listing(request) else [body]:
                if "seq" in evaluation:
                    self.alter(evaluation)
        return status, body

    def alter(self, evaluation):
        pass


class WrongNumber(Honest):
    """Three times the tolerance, on some answers, with parts that still add up."""

    def alter(self, evaluation):
        if evaluation["state"] == "saved" and evaluation["seq"] % 7 == 3:
            shift = 3e-8 * evaluation["loglik"]
            evaluation["loglik"] += shift
            evaluation["logdet"] -= 2 * shift


class NeedlessRefusal(Honest):
    def alter(self, evaluation):
        if evaluation["state"] == "saved" and evaluation["seq"] == 2:
            error = {"code": "nodes_lost", "message": "two nodes were lost", "retryable": True}
            evaluation.update(state="failed", loglik=None, error=error)


class SwappedOrder(Honest):
    """Shows the second and third evaluations of a fit in each other's place, consistently."""

    def answer(self, request, forward):
        path = re.sub(r"(?<=evaluations/)[12]\b", lambda seq: str(3 - int(seq[0])), request["path"])
        status, body = super().answer({**request, "path": path}, forward)
        if status == 200 and is_listing(request):
            body["evaluations"].sort(key=lambda evaluation: evaluation["seq"])
        return status, body

    def alter(self, evaluation):
        evaluation["seq"] = {1: 2, 2: 1}.get(evaluation["seq"], evaluation["seq"])


class EarlyAcknowledgement(Honest):
    """Acknowledges some submissions from memory, and loses them as a crash would."""

    def __init__(self):
        self.last = {}

    def answer(self, request, forward):
        if request["method"] != "POST" or not request["path"].endswith("/evaluations"):
            return forward(request)
        if (last := self.last.pop(request["path"], None)) and last["seq"] % 5 == 1:
            parameters = json.loads(request["body"])["parameters"]
            return 200, {"seq": last["seq"] + 1, "state": "queued", "parameters": parameters}
        status, body = forward(request)
        if status == 200:
            self.last[request["path"]] = body
        return status, body


class EarlyResult(Honest):
    """Shows a result before it is recorded; the recorded one then differs in its last bits."""

    def __init__(self):
        self.shown = set()

    def alter(self, evaluation):
        if evaluation["state"] == "saved" and evaluation["loglik"] not in self.shown:
            self.shown.add(evaluation["loglik"])
            evaluation["loglik"] *= 1 + 2**-52


class IgnoredKey(Honest):
    def answer(self, request, forward):
        headers = {k: v for k, v in request["headers"].items() if k != "Idempotency-Key"}
        return forward({**request, "headers": headers})


class IgnoredDeletion(Honest):
    def answer(self, request, forward):
        return (200, {"id": request["path"].split("/")[-1]}) if request["method"] == "DELETE" else forward(request)


class WrongMethod(Honest):
    def alter(self, evaluation):
        if evaluation["state"] == "saved":
            evaluation["report"]["method"] = "multiscale"


def is_listing(request):
    return request["method"] == "GET" and request["path"].endswith("/evaluations")


@contextlib.contextmanager
def proxy(url, lie):
    """Yields the URL of a server that stands in front of `url`."""

    def forward(request):
        with contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)) as node:
            node.request(request["method"], request["path"], request["body"], request["headers"])
            response = node.getresponse()
            content = response.read()
            is_file = response.status == 200 and request["path"].endswith("/content")
            return response.status, content if is_file else json.loads(content)

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = {"method": self.command, "path": self.path, "body": body, "headers": dict(self.headers)}
            status, answer = lie.answer(request, forward)
            with contextlib.suppress(OSError):
                self.send_response(status)
                self.end_headers()
                self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())

        do_GET = do_POST = do_DELETE = relay

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
