"""Behind a proxy that spoils the first try of each request, the shell, Python and R make the map that they would."""

import contextlib
import http.client
import http.server
import json
import threading

import cholla
import numpy as np
import pytest
from cluster import as_flags
from cluster import cholla as shell

POINT = {"variance": 1.5, "range": 0.2, "smoothness": 0.5, "nugget": 0.2}
# What becomes of an answer. The proxy speaks HTTP/1.0 and states no length, so a body ends where the connection does.
FAULTS = {
    "no body": lambda status, body: (status, b""),
    "a start": lambda status, body: (status, body[:5]),
    "half": lambda status, body: (status, body[: len(body) // 2]),
    "less a number": lambda status, body: (status, body[:-8]),
    "less a line": lambda status, body: (status, body[: body.rfind(b"\n", 0, -1) + 1]),
    **{str(own): lambda *_, own=own: (own, b"<html>Try later</html>") for own in (408, 429, 502, 504)},
}


@contextlib.contextmanager
def proxy(cluster, spoil):
    """Yields its URL. `spoil` is given each request's line, and the status and the body of its answer."""

    class Relay(http.server.BaseHTTPRequestHandler):
        def relay(self):
            with contextlib.closing(http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))) as node:
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                node.request(self.command, self.path, body, dict(self.headers))
                answer = node.getresponse()
                status, body = spoil(f"{self.command} {self.path}", answer.status, answer.read())
            self.send_response_only(status)
            self.end_headers()
            # A client that learnt of the nodes would go round the proxy.
            for url in cluster.urls if body[:1] == b"{" and self.path != "/v1/tables" else ():
                body = body.replace(url.removeprefix("http://").encode(), address.encode())
            self.wfile.write(body)

        do_GET = do_POST = do_DELETE = relay

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        address = f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://{address}"
        server.shutdown()


@pytest.fixture(params=["shell", "python", "r"])
def draws(request, cluster, survey, run, tmp_path):
    """Given a URL. Draws come as a file."""
    survey[:60].to_csv(data := tmp_path / "data.csv", index=False)
    survey[60:70].to_csv(new := tmp_path / "new.csv", index=False)

    def at_the_shell(url):
        words = "predict", data, *as_flags(POINT), "--at", new, "--draws=2", "--seed=1", "--server", url
        done = shell(*words, env={"CHOLLA_TOKEN": cluster.token})
        assert done.returncode == 0, done.stderr
        return np.loadtxt(done.stdout.splitlines(), delimiter=",", skiprows=1)

    def in_python(url):
        with cholla.Cluster([url], cluster.token) as connection:
            return cholla.Model(data, cluster=connection).predict(POINT, new, draws=2, seed=1).draws

    def in_r(url):
        fixed = ", ".join(f"{name} = {value}" for name, value in POINT.items())
        script = f"""library(cholla); assignInNamespace("UPLOAD_CELLS", 100, "cholla")
        fit <- cholla(value ~ 1, "{data}", fixed = c({fixed})); set.seed(1)
        cat(sprintf("%.17g", unlist(predict(fit, "{new}", nsim = 2))))"""
        access = {"CHOLLA_SERVER": url, "CHOLLA_TOKEN": cluster.token, "R_LIBS": request.getfixturevalue("r_library")}
        return np.array(run("Rscript", "-e", script, **access).split(), float)

    return {"shell": at_the_shell, "python": in_python, "r": in_r}[request.param]


@pytest.mark.parametrize("fault", FAULTS)
def test_a_spoilt_answer_is_asked_for_again(cluster, draws, fault):
    lines = []

    def spoil(line, *answer):
        lines.append(line)
        return FAULTS[fault](*answer) if lines.count(line) % 2 else answer

    with proxy(cluster, spoil) as url:
        assert draws(url) == pytest.approx(draws(cluster.urls[0]), rel=1e-13, abs=0)
    assert sum("/content" in line for line in lines) == 2


@pytest.mark.parametrize("draws", ["python", "r"], indirect=True)
def test_parts_that_never_arrive_are_not_sent_for_ever(cluster, draws, monkeypatch):
    lines = []

    def spoil(line, status, body):
        lines.append(line)
        is_spoilt = line.startswith("GET /v1/uploads/") and lines.count(line) < 50
        return status, json.dumps(json.loads(body) | {"missing": [1]}).encode() if is_spoilt else body

    monkeypatch.setattr(cholla.cluster, "UPLOAD_BYTES", 1000)
    with proxy(cluster, spoil) as url, pytest.raises((cholla.Unavailable, AssertionError), match="keeps losing parts"):
        draws(url)
