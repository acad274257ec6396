"""Amid an upgrade from 3b9f3e80, the new shell's `predict` is `invalid_input`, which is not retryable (P54, P108).

It sends a field that the earlier nodes do not know. A right shell says so as `unavailable`, and goes on to an upgraded
node. Through a node of 555d46dc or later it predicts at once. A node here refuses the fields that its release did.
"""

import json
from functools import partial

from cluster import as_flags, cholla
from old_sessions import replaying, upgraded
from samples import POINT
from verdict import verdict


def as_the_release_did(cluster, answers, method, path, body):
    body = json.loads(body) if body.startswith(b"{") else body or None
    if method == "POST" and "evaluations" in path and (unknown := set(body) - set(answers["fields"])):
        error = answers["unknown_field"]
        return 400, {"error": error | {"message": error["message"].replace("of_a_later_release", min(unknown))}}
    answer = cluster.request(method, path, body)
    # The shell is to learn of no other node.
    return 200, answer | {"nodes": []} if path.startswith("/v1/status") else answer


def error_of_a_prediction(release, with_an_upgraded_node=False):
    with upgraded(release) as (cluster, folder, answers):
        with replaying(partial(as_the_release_did, cluster, answers)) as url:
            servers = ",".join([url, *cluster.urls * with_an_upgraded_node])
            words = ["predict", folder / "data.csv", "--grid=3", *as_flags(POINT), "--json"]
            done = cholla(*words, env={"CHOLLA_SERVER": servers, "CHOLLA_TOKEN": cluster.token})
        return json.loads(done.stdout).get("error")


assert not any(error_of_a_prediction(release) for release in ("555d46dc", "7ef64d60", "1503f7b6", "f8a83122"))
if error := error_of_a_prediction("3b9f3e80", with_an_upgraded_node=True):
    verdict(True, f"it did not go on to the upgraded node: {str(error)[:150]}")
error = error_of_a_prediction("3b9f3e80")
verdict(not (error["retryable"] and "earlier release" in error["message"]), f"through an earlier node alone: {error}")
