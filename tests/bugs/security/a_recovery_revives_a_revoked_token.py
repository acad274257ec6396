"""A recovery from a voter that had missed a revocation gave the revoked token its access back, and said nothing of it.

So did an older ledger in a cluster of one. A right program refuses the token. It cannot know which tokens are good
after a recovery, so it refuses them all until the operator confirms them, and the command says so.
"""

import json
import time

from _storage_nodes import Nodes, patiently
from cluster import refusal, wait_until
from verdict import verdict


def issue(nodes, *names):
    return [nodes.request("POST", "/v1/tokens", {"name": name, "operator": True}) for name in names]


def opens(nodes, issued, node=0):
    answer = patiently(lambda: nodes.request("GET", "/v1/datasets", node=node, token=issued["token"]), 30)
    assert isinstance(answer, dict) or answer.code == "unauthorized", answer
    return isinstance(answer, dict)


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    early, leaked, *good = issue(nodes, "early", "leaked", "ann", "bob")
    nodes.request("DELETE", f"/v1/tokens/{early['id']}")
    wait_until(lambda: nodes.status()["can_lose"]["nodes"], "a calm cluster")
    time.sleep(1)
    nodes.kill(2)
    assert isinstance(patiently(lambda: nodes.request("DELETE", f"/v1/tokens/{leaked['id']}"), 60), dict)
    nodes.kill(0, 1)
    nodes.wipe(0, 1)
    said = nodes.recover(2, 0, 1)
    assert said.returncode == 0, said.stderr
    nodes.restart(2, 0, 1)
    if opens(nodes, leaked):
        verdict(True, "the revoked token is in force after a recovery")
    assert "Suspended 3 issued tokens" in said.stdout and "cholla token confirm" in said.stdout
    assert not any(opens(nodes, it, node) for it in good for node in range(3))
    listed = json.loads(nodes.command("token", "list", "--json").stdout)
    assert (listed["tokens"], [it["name"] for it in listed["suspended"]]) == ([], ["leaked", "ann", "bob"])
    assert leaked["id"] in nodes.command("token", "list").stdout.split("cholla token confirm")[1]
    assert refusal(nodes.request, "POST", f"/v1/tokens/{leaked['id']}/confirm", token=leaked["token"]).status == 401

    assert nodes.command("token", "confirm", good[0]["id"]).returncode == 0
    assert [opens(nodes, it) for it in (leaked, *good)] == [False, True, False]
    analyst = nodes.request("POST", "/v1/tokens", {"name": "cy"})
    assert refusal(nodes.request, "POST", f"/v1/tokens/{leaked['id']}/confirm", token=analyst["token"]).status == 403
    assert nodes.command("token", "revoke", leaked["id"]).returncode == 0
    assert nodes.command("token", "confirm", "--all").returncode == 0
    for revoked in early, leaked:
        assert refusal(nodes.request, "POST", f"/v1/tokens/{revoked['id']}/confirm").code == "conflict"
    nodes.kill(0, 1, 2)
    nodes.restart(0, 1, 2)
    assert [opens(nodes, it) for it in (early, leaked, *good)] == [False, False, True, True]

with Nodes(1, seeds=1) as nodes:
    nodes.found()
    leaked, good = issue(nodes, "leaked", "ann")
    nodes.kill(0)
    older = (ledger := nodes.data(0) / "ledger.redb").read_bytes()
    nodes.restart(0)
    nodes.request("DELETE", f"/v1/tokens/{leaked['id']}")
    for _ in range(2):
        nodes.kill(0)
        ledger.write_bytes(older)
        nodes.restart(0)
        if opens(nodes, leaked):
            verdict(True, "the revoked token is in force in a cluster of one with an older ledger")
        assert opens(nodes, good)

verdict(False, "the revoked token stayed refused, and the operator could confirm the others")
