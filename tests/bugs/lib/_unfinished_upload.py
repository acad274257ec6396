"""An upload in parts whose three holders do not vote, on a cluster that is large enough to have such a team."""

import contextlib

import numpy as np
from _storage_nodes import Nodes, patiently
from cluster import wait_until

NODES, PARTS, ROWS = 18, 16, 140_000


class Upload:
    def __init__(self, nodes):
        self.nodes, self.dataset = nodes, None
        self.id = int(nodes.request("POST", "/v1/uploads", {"parts": PARTS})["id"])
        self.path = f"/v1/uploads/{self.id}"

    def send(self, number, node=0):
        """About 8 MB as text, like the parts that the clients make."""
        part = b"x,y,value\n" + np.random.default_rng([self.id, number]).random((ROWS, 3)).astype("<f8").tobytes()
        self.nodes.request("POST", f"{self.path}/parts/{number}?doubles=3", part, node)

    def holders(self):
        return [node for node in range(NODES) if any((self.nodes.data(node) / "datasets").glob("?" * 64))]

    def finish(self, node=0):
        self.send(PARTS, node)
        self.dataset = patiently(
            lambda: self.nodes.request("POST", f"{self.path}/finish?missing=none", b"", node, key="end"), 15
        )

    def outcome(self, node):
        """Finishes it if need be, and returns "whole" or what is wrong."""
        missing = []
        if self.dataset is None:
            missing = self.nodes.request("GET", self.path, node=node)["missing"][:-1]
            self.finish(node)
        if not isinstance(self.dataset, dict):
            return f"{len(missing)} of {PARTS - 1} acknowledged parts are missing ({self.dataset})"
        content = self.nodes.request("GET", f"/v1/datasets/{self.dataset['id']}/content", node=node)
        return "whole" if content.count("\n") == PARTS * (ROWS + 1) else "short"


@contextlib.contextmanager
def nearly_sent():
    """Yields the nodes, and an upload that lacks only its last part. A voter takes some seconds to replace, in which so
    small an upload might be copied by luck, so none of its holders votes."""
    with Nodes(NODES, seeds=3) as nodes:
        nodes.found()
        nodes.restart(*range(3, NODES))
        wait_until(
            lambda: (it := nodes.status()["can_lose"])["nodes"] == 2 and not it["voters_are_moving"], "five voters"
        )

        def away_from_the_voters():
            upload = Upload(nodes)
            upload.send(1)
            wait_until(lambda: len(upload.holders()) >= 3, "three copies")
            ids, voters = nodes.ids(), nodes.status()["voters"]
            if not any(ids[node] in voters for node in upload.holders()):
                return upload
            nodes.request("DELETE", upload.path)
            wait_until(lambda: not upload.holders(), "the part to be erased")

        upload = wait_until(away_from_the_voters, "a team without a voter")
        for number in range(2, PARTS):
            upload.send(number)
        yield nodes, upload
