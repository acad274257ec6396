"""What the attacker sends to each route. A route of the OpenAPI document that is not here fails the test."""

import contextlib
import json
import socket
import time
from urllib.parse import urlsplit

from cluster import Refused
from samples import POINT

from . import inputs
from .inputs import COVARIATES, MIB

ATTACKS = {}
# How many connections a crowd has, and how many an attacker leaves open and unread.
CROWD = 24
MOST_UNREAD = 150


def route(*names):
    def register(attack):
        for name in names:
            ATTACKS.setdefault(name, []).append(attack)
        return attack

    return register


class Attacker:
    """One thread of the attack. `stock` has the ids of the datasets and fits that all threads share."""

    def __init__(self, cluster, token, stock, draw):
        self.cluster, self.token, self.stock, self.draw = cluster, token, stock, draw
        self.unread = []

    def call(self, method, path, body=None, token=None, seconds=20):
        """An ordinary request. Returns nothing if it is refused or slow, and raises if the node says that it is at fault."""
        try:
            return self.cluster.request(method, path, body, self.draw.randrange(3), token=token or self.token, timeout=seconds)
        except Refused as refused:
            assert refused.code != "internal", f"{method} {path}: {refused}"
        except OSError:
            pass

    def open(self, method, path, body=b"", length=None, token=None, node=None, headers=""):
        """Sends a request, or as much of it as the node takes within a second, and returns the connection."""
        url = urlsplit(self.cluster.urls[self.draw.randrange(3) if node is None else node])
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(1)
        if "chunked" not in headers:
            headers += f"Content-Length: {len(body) if length is None else length}\r\n"
        head = f"{method} {path} HTTP/1.1\r\nHost: cholla\r\nAuthorization: Bearer {token or self.token}\r\n{headers}\r\n"
        with contextlib.suppress(OSError):
            connection.connect((url.hostname, url.port))
            connection.sendall(head.encode() + body)
        return connection

    def crowd(self, method, path, body=b"", count=CROWD, token=None):
        """Sends a request many times to one node. Then it hangs up at some moment, or never reads the answers."""
        node, pause, stays = self.draw.randrange(3), self.draw.choice([0, 0.02, 0.3]), self.draw.random() < 0.5
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        connections = [self.open(method, path, body, token=token, node=node) for _ in range(count)]
        time.sleep(pause)
        self.unread += connections if stays else []
        for connection in self.unread[:-MOST_UNREAD] + ([] if stays else connections):
            connection.close()
        self.unread = self.unread[-MOST_UNREAD:]

    def dataset(self, *names):
        return self.stock["datasets"][self.draw.choice(names or sorted(self.stock["datasets"]))]

    @contextlib.contextmanager
    def fit(self, dataset, patience=0, **fields):
        """A new fit, which is cancelled a moment after its first evaluation has ended or its `patience` is over."""
        pause = self.draw.choice([0, 0.2, 1, 2])
        fit = (self.call("POST", "/v1/fits", {"dataset": dataset, **fields}, seconds=3) or {"id": "0"})["id"]
        yield f"/v1/fits/{fit}"
        self.call("GET", f"/v1/fits/{fit}?ended=0&wait={patience}")
        time.sleep(pause)
        self.call("POST", f"/v1/fits/{fit}/cancel")
        self.call("DELETE", f"/v1/fits/{fit}")

    def evaluate(self, dataset, times=3, **fields):
        with self.fit(dataset) as fit:
            for _ in range(times):
                self.call("POST", fit + "/evaluations", {"parameters": POINT, "nodes": self.draw.choice([1, 3]), **fields})

    def tidy(self):
        """Deletes the datasets that are not in stock, so that the quota has room for more."""
        for dataset in (self.call("GET", "/v1/datasets") or {"datasets": []})["datasets"]:
            if dataset["id"] not in self.stock["datasets"].values():
                self.call("DELETE", f"/v1/datasets/{dataset['id']}")


@route("POST /v1/datasets")
def upload_and_hang_up(attacker):
    for _ in range(4):
        body = inputs.plain(attacker.draw.choice([5, 20]), attacker.draw.getrandbits(30))
        sent = attacker.draw.choice([len(body), len(body), len(body) // 2])
        with attacker.open("POST", "/v1/datasets", body[:sent], len(body)):
            time.sleep(attacker.draw.random() / 4)


@route("POST /v1/datasets")
def upload_without_end(attacker):
    attacker.open("POST", "/v1/datasets", inputs.plain(30, 0), 4 << 30).close()
    with attacker.open("POST", "/v1/datasets", headers="Transfer-Encoding: chunked\r\n") as upload, contextlib.suppress(OSError):
        for _ in range(300):
            upload.sendall(b"%x\r\n%s\r\n" % (MIB, b"0" * MIB))


@route("POST /v1/datasets")
def upload_bombs(attacker):
    attacker.crowd("POST", "/v1/datasets", attacker.draw.choice([inputs.most_text(4), inputs.many_rows(25_000_000)]), 3)


@route("POST /v1/datasets", "POST /v1/fits/{id}/evaluations")
def keep_the_parsers_busy_with_padding(attacker):
    attacker.crowd("POST", "/v1/datasets", inputs.padded(inputs.table(10), 4), 8)
    attacker.evaluate(attacker.dataset("padded"), precision="double", mean={"covariates": ["c0"]}, noise="c1")


@route("POST /v1/uploads", "GET /v1/uploads", "GET /v1/uploads/{id}", "DELETE /v1/uploads/{id}")
@route("POST /v1/uploads/{id}/parts/{part}", "POST /v1/uploads/{id}/finish")
def upload_in_parts(attacker):
    parts = attacker.draw.choice([2, 1024])
    path = "/v1/uploads/" + (attacker.call("POST", "/v1/uploads", {"parts": parts}, seconds=3) or {"id": "0"})["id"]
    attacker.crowd("POST", f"{path}/parts/1", inputs.plain(5, 0), 8)
    for part in 1, 2:
        attacker.call("POST", f"{path}/parts/{part}", inputs.plain(5, part - 1), seconds=3)
    for method, target in ("GET", path), ("GET", "/v1/uploads"), ("POST", f"{path}/finish"):
        attacker.crowd(method, target, count=8)
    attacker.call("DELETE", path)


@route("POST /v1/tables")
def have_tables_read(attacker):
    attacker.crowd("POST", "/v1/tables", inputs.table_to_read(attacker.draw.choice(inputs.TABLES_TO_READ)), 4)
    attacker.call("POST", "/v1/tables", inputs.table_to_read(attacker.draw.choice(["labels", "one row", "workbook"])))


@route("POST /v1/tables")
def send_a_table_without_end(attacker):
    with attacker.open("POST", "/v1/tables", headers="Transfer-Encoding: chunked\r\n") as table, contextlib.suppress(OSError):
        for _ in range(300):
            table.sendall(b"%x\r\n%s\r\n" % (MIB, b"0" * MIB))


@route("DELETE /v1/datasets/{id}", "DELETE /v1/loans/{name}")
def delete_many_at_once(attacker):
    loan = attacker.draw.getrandbits(60)
    for nth in range(20):
        attacker.call("POST", f"/v1/datasets?loan={loan}", inputs.tiny(loan + nth), seconds=1)
    attacker.crowd("DELETE", f"/v1/loans/{loan}")
    attacker.call("DELETE", f"/v1/loans/{loan}")


@route("DELETE /v1/datasets/{id}")
def delete_under_downloads_and_predictions(attacker):
    attacker.tidy()
    dataset = (attacker.call("POST", "/v1/datasets", inputs.plain(10, attacker.draw.getrandbits(30))) or {"id": "0"})["id"]
    attacker.crowd("GET", f"/v1/datasets/{dataset}/content")
    with attacker.fit(attacker.dataset("small")) as fit:
        attacker.call("POST", fit + "/evaluations", {"parameters": POINT, "predict_at": dataset})
        attacker.crowd("DELETE", f"/v1/datasets/{dataset}")
    attacker.tidy()


@route("GET /v1/datasets/{id}/content")
def download(attacker):
    piece = attacker.draw.choice(["", "?from=1", f"?bytes={2**64 - 1}"])
    attacker.crowd("GET", f"/v1/datasets/{attacker.dataset('plain')}/content{piece}", count=4 * CROWD)


@route("GET /v1/datasets/{id}/centre")
def find_centres(attacker):
    for name in ["rows", "most rows", "text"]:
        attacker.crowd("GET", f"/v1/datasets/{attacker.dataset(name)}/centre", count=6)


@route("POST /v1/fits")
def optimize_with_the_most_covariates(attacker):
    options = {"mean": {"covariates": COVARIATES}}
    for name in ["covariates", "most covariates"]:
        attacker.crowd("POST", "/v1/fits", {"dataset": attacker.dataset(name), "optimize": options}, 4)
    with attacker.fit(attacker.dataset("covariates", "small"), optimize=options):
        pass


@route("POST /v1/fits")
def optimize_with_the_deepest_data(attacker):
    """The fits are left running, so they are also there when the nodes restart."""
    for depth in [100, *[30] * 20]:
        nest = json.loads('{"":' * depth + "0" + "}" * depth)
        body = {"dataset": attacker.dataset("many means", "medium"), "optimize": {"data": [nest] * (2500 // depth), "max_evaluations": 2}}
        attacker.call("POST", "/v1/fits", body, seconds=3)


@route("POST /v1/fits", "POST /v1/fits/{id}/cancel", "DELETE /v1/fits/{id}")
def optimize_and_cancel(attacker):
    with contextlib.ExitStack() as fits:
        fits.enter_context(attacker.fit(attacker.dataset("labels"), optimize={"replicate": "label"}))
        fits.enter_context(attacker.fit(attacker.dataset("rows", "most rows", "field"), optimize={}))


@route("POST /v1/fits/{id}/evaluations")
def send_the_longest_bodies(attacker):
    with attacker.fit(attacker.dataset("small")) as fit:
        for body in [inputs.listed_sites(100, 3), inputs.listed_sites(100, 17), *attacker.draw.sample(inputs.swelling_bodies(), 2)]:
            attacker.crowd("POST", fit + "/evaluations", body, 2)


@route("POST /v1/fits/{id}/evaluations")
def map_with_the_most_covariates_or_draws(attacker):
    sites = attacker.dataset("covariates", "most covariates")
    attacker.evaluate(attacker.dataset("small"), predict_at=sites, mean={"covariates": COVARIATES})
    attacker.evaluate(attacker.dataset("small"), predict_at=attacker.dataset("small", "field", "rows"), draws=attacker.draw.choice([0, 100, 10_000]))


@route("POST /v1/fits/{id}/evaluations")
def evaluate_smooth_layers(attacker):
    parameters = {"variance": 1, "range": 0.2, "smoothness": attacker.draw.choice([1.5, 1.9]), "nugget": 2e-4}
    fields = attacker.draw.choice([{}, {"gradient": True}, {"leave_one_out": True}, {"predict_at": attacker.dataset("layer")}])
    with attacker.fit(attacker.dataset("layer", "wide layer"), patience=15) as fit:
        attacker.call("POST", fit + "/evaluations", {"parameters": parameters, "nodes": attacker.draw.choice([1, 3]), **fields})


@route("POST /v1/fits/{id}/evaluations")
def map_on_every_thread(attacker):
    with attacker.fit(attacker.dataset("medium", "field"), patience=15) as fit:
        fields = attacker.draw.choice([{"leave_one_out": True}, {"predict_at": attacker.dataset("field")}])
        attacker.call("POST", fit + "/evaluations", {"parameters": POINT | {"smoothness": 1.5}, "method": "multiscale", **fields})


@route("POST /v1/fits/{id}/evaluations")
def read_a_long_file_again_and_again(attacker):
    attacker.evaluate(attacker.dataset("text"), 20, mean={"covariates": ["c0"]})


@route("POST /v1/fits/{id}/evaluations")
def fill_the_caches_and_the_memory(attacker):
    with attacker.fit(attacker.dataset("many means"), patience=2) as fit:
        for count in attacker.draw.sample(range(1, 100), 5):
            attacker.call("POST", fit + "/evaluations", {"parameters": POINT, "mean": {"covariates": COVARIATES[:count]}})
    fields = [{"precision": "double"}, {"gradient": True}, {"leave_one_out": True}, {"tile": 4096}, {"method": "cholesky"}, {}]
    attacker.evaluate(attacker.dataset("field", "medium", "rows"), **attacker.draw.choice(fields))
    attacker.evaluate(attacker.dataset("labels"), replicate="label")


@route("POST /v1/fits/{id}/evaluations")
def run_the_largest_that_is_admitted(attacker):
    """Shrinks the dataset until the cluster takes it."""
    fields = [{"precision": "double"}, {"gradient": True}, {"leave_one_out": True}, {"method": "cholesky"}, {}]
    fields += [{"predict_at": attacker.dataset("field"), "draws": 20}, {"predict_at": attacker.dataset("rows")}]
    body = {"parameters": POINT | {"nugget": attacker.draw.choice([0.05, 1e-6])}, **attacker.draw.choice(fields)}
    for name in sorted((name for name in attacker.stock["datasets"] if name.isdigit()), key=int, reverse=True):
        fit = "/v1/fits/" + (attacker.call("POST", "/v1/fits", {"dataset": attacker.dataset(name)}) or {"id": "0"})["id"]
        attacker.call("POST", fit + "/evaluations", body)
        evaluation = attacker.call("GET", fit + "/evaluations/0?wait=8") or {}
        attacker.call("POST", fit + "/cancel")
        attacker.call("DELETE", fit)
        if evaluation.get("error", {}).get("code") != "too_large":
            return


@route("POST /v1/fits/{id}/evaluations")
def pile_up_answers_behind_a_slow_evaluation(attacker):
    with attacker.fit(attacker.dataset("many means")) as fit:
        for tile in [1, 8]:
            attacker.call("POST", fit + "/evaluations", {"parameters": POINT, "precision": "double", "tile": tile, "nodes": 1})
        for _ in range(60):
            attacker.call("POST", fit + "/evaluations", inputs.listed_sites(0, 3))


@route("POST /v1/fits/{id}/evaluations/{seq}/cancel", "GET /v1/fits/{id}/evaluations/{seq}/tiles", "GET /v1/runs")
def watch_and_cancel_slow_evaluations(attacker):
    with attacker.fit(attacker.dataset("medium")) as fit:
        for _ in range(3):
            attacker.call("POST", fit + "/evaluations", {"parameters": POINT, "precision": "double", "tile": attacker.draw.choice([2, 16, 32])})
        for request in [("GET", fit + "/evaluations/0/tiles"), ("GET", "/v1/runs"), ("POST", fit + "/evaluations/1/cancel")]:
            attacker.crowd(*request)
    attacker.crowd("POST", f"/v1/fits/{attacker.stock['history']}/evaluations/1/cancel")


@route("GET /v1/fits/{id}")
def take_every_connection_with_the_longest_heads(attacker):
    path, padding = f"/v1/fits/{attacker.stock['history']}?wait=300", "X-Padding: " + "p" * 60_000 + "\r\n"
    node = attacker.draw.randrange(3)
    with contextlib.ExitStack() as connections:
        for _ in range(300):
            connections.enter_context(attacker.open("GET", path, node=node, headers=padding))
        time.sleep(1)


def crowd_on(name, path=None, body=b"", as_operator=False):
    """Registers an attack that only sends one request many times. `{id}` is the fit with the long history."""

    def attack(attacker):
        method, template = name.split()
        filled = (path or template).format(id=attacker.stock["history"], seq=0, name="nobody", **attacker.stock["datasets"])
        attacker.crowd(method, filled, body, token=attacker.cluster.token if as_operator else None)

    attack.__name__ = name
    route(name)(attack)


for listing in ["fits/{id}", "fits/{id}/evaluations", "fits/{id}/history", "fits/{id}/evaluations/{seq}/trace", "fits", "datasets"]:
    crowd_on(f"GET /v1/{listing}")
for small in ["/v1/covariances", "/v1/covariances/{name}", "/v1/quotas", "/v1/ready", "/v1/status", "/metrics", "/metrics/cluster"]:
    crowd_on(f"GET {small}")
crowd_on("POST /v1/scores", body=bytes(range(251)) * 4096)
crowd_on("POST /v1/transfers", body={"from": {"response": ["a"] * 1500}, "to": {"response": ["b"] * 1500}, "parameters": ["nugget"] * 80})
crowd_on("GET /v1/fits/{id}", "/v1/fits/{id}?wait=300")
crowd_on("GET /v1/fits/{id}/evaluations/{seq}", "/v1/fits/{id}/evaluations/1?wait=300")
# An operator is trusted, but its client may hang up too.
crowd_on("GET /v1/tokens", as_operator=True)
crowd_on("POST /v1/tokens", body={"name": "n" * 64}, as_operator=True)
crowd_on("POST /v1/tokens/{id}/confirm", f"/v1/tokens/{2**64 - 1}/confirm", as_operator=True)
crowd_on("DELETE /v1/tokens/{id}", f"/v1/tokens/{2**64 - 1}", as_operator=True)
crowd_on("POST /v1/quotas", body={"name": "n" * 64, "storage": 2**64 - 1, "seconds": 2**64 - 1}, as_operator=True)
crowd_on("DELETE /v1/quotas/{name}", as_operator=True)
crowd_on("POST /v1/nodes/{id}/leave", as_operator=True)
crowd_on("DELETE /v1/nodes/{id}", as_operator=True)
crowd_on("GET /v1/backup/ledger", as_operator=True)
crowd_on("GET /v1/backup/datasets/{id}", "/v1/backup/datasets/{plain}", as_operator=True)
crowd_on("DELETE /v1/backup/holds/{id}", as_operator=True)
