"""Both clients, when answers are lost and nodes die."""

import contextlib
import http.server
import sys
import threading
import time

import cholla
import pytest
import urllib3
from cluster import Cluster

# Each evaluates twice, kills the only node that it was told of if asked to, and evaluates twice more.
SESSIONS = {
    "python": """if True:
        import cholla, os
        model = cholla.Model("survey.csv", intercept=False)
        first = model.logliks([[1, 0.1, 0.5, 0.1], [1, 0.2, 0.5, 0.1]])
        if os.environ["VICTIM"]:
            os.kill(int(os.environ["VICTIM"]), 9)
        print(*first, *model.logliks([[1, 0.3, 0.5, 0.1], [1, 0.4, 0.5, 0.1]]))
    """,
    "r": """
        loglik <- cholla::cholla_likelihood(value ~ 0, read.csv("survey.csv"))
        set.seed(1)
        first <- loglik(cbind(1, c(0.1, 0.2), 0.5, 0.1))
        if (nzchar(Sys.getenv("VICTIM"))) invisible(tools::pskill(as.integer(Sys.getenv("VICTIM")), 9))
        set.seed(1)
        cat(sprintf("%.17g", c(first, loglik(cbind(1, c(0.3, 0.4), 0.5, 0.1)))))
    """,
}


@pytest.fixture(params=SESSIONS)
def session(request, run, survey, connection, tmp_path):
    """Runs a session on a cluster of its own, and checks that each request had its effect once."""
    survey.to_csv(tmp_path / "survey.csv", index=False)
    if request.param == "r":
        command, path = ["Rscript", "-e"], {"R_LIBS": request.getfixturevalue("r_library")}
    else:
        command, path = [sys.executable, "-c"], {"PYTHONPATH": cholla.__path__[0] + "/.."}
    model = cholla.Model(survey, intercept=False, cluster=connection)
    expected = model.logliks([[1, scale, 0.5, 0.1] for scale in (0.1, 0.2, 0.3, 0.4)])

    def session(cluster, server, victim=""):
        variables = {"CHOLLA_SERVER": server, "CHOLLA_TOKEN": cluster.token, "VICTIM": victim, **path}
        printed = run(*command, SESSIONS[request.param], cwd=tmp_path, **variables)
        assert list(map(float, printed.split())) == pytest.approx(expected, rel=1e-8)
        assert [fit["evaluations"] for fit in cluster.request("GET", "/v1/fits", node=1)["fits"]] == [4]

    return session


@contextlib.contextmanager
def serving(handler, count):
    """So many servers, as a client is told of them."""
    servers = [http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) for _ in range(count)]
    with contextlib.ExitStack() as stack:
        for server in servers:
            threading.Thread(target=stack.enter_context(server).serve_forever, args=[0.02]).start()
            stack.callback(server.shutdown)
        yield ",".join(f"127.0.0.1:{server.server_port}" for server in servers)


@contextlib.contextmanager
def lossy_proxies(target, count):
    """They pass every request on, but hang up instead of answering a POST whose key is new."""
    keys = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            answer = urllib3.request(
                self.command, target + self.path, body=body, headers=dict(self.headers), timeout=60
            )
            if self.command == "POST" and self.headers["Idempotency-Key"] not in keys:
                return keys.update({self.headers["Idempotency-Key"]: self.path})
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.data)

        do_GET = do_POST = relay

    with serving(Handler, count) as servers:
        yield servers, keys


def slow_to_open_a_fit(target):
    """A proxy that takes longer over each `POST /v1/fits` than the 15 s of a usual try, as a node does on millions of rows."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            time.sleep(23 if (self.command, self.path) == ("POST", "/v1/fits") else 0)
            answer = urllib3.request(self.command, target + self.path, body=body, headers=dict(self.headers), timeout=60)
            with contextlib.suppress(OSError):
                self.send_response(answer.status)
                self.end_headers()
                self.wfile.write(answer.data)

        do_GET = do_POST = do_DELETE = relay

    return Handler


def test_a_lost_answer_has_its_effect_once(session, tmp_path):
    # Told of five servers, a client looks for no others, so it cannot get round the proxies.
    with Cluster(2, tmp_path / "cluster") as cluster, lossy_proxies(cluster.urls[0], 5) as (servers, keys):
        session(cluster, servers)
    # Reading a table has no effect, but its answers are lost too.
    assert sum(path != "/v1/tables" for path in keys.values()) == 6 < len(keys)


def test_a_node_that_is_at_work_on_a_request_is_waited_for(session, tmp_path):
    with Cluster(2, tmp_path / "cluster") as cluster, serving(slow_to_open_a_fit(cluster.urls[0]), 5) as servers:
        session(cluster, servers)


def test_a_session_outlives_the_only_node_that_it_named(session, tmp_path):
    with Cluster(3, tmp_path / "cluster") as cluster:
        session(cluster, cluster.urls[0], victim=cluster.nodes[0]["pid"])
