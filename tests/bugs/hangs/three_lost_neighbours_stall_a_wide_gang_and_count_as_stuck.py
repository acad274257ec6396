"""Three neighbours in a wide gang fall silent during a later point. The whole gang stands still, and the attempt is
then given up as `stuck`.

Each piece of the kept predictors is on three neighbours (crates/node/src/anchors/pieces.rs:93). An heir asks them
for 6 s, while the others wait for it. The failure then counts towards the three that refuse an evaluation
(crates/likelihood/src/policy/retry.rs:82). On 250 machines a split did this to six evaluations of six, and nothing
was saved for 41 s. It breaks docs/promises.md, part 3, and is K66.

A right program repairs the run, or starts again at once under a reason that never leads to a refusal. Another name
alone is no fix. The control loses three members that are not neighbours.
"""

import contextlib
import tempfile
import time

from cluster import Cluster, Refused, cholla, wait_until
from verdict import needs, verdict

NODES, SITES = 24, 200_000
needs(gibibytes=16)


def point(step):
    return {"variance": 1.0, "range": 0.1 + 0.001 * step, "smoothness": 0.5, "nugget": 0.05}


def answer_of(cluster, fit, seq, node):
    with contextlib.suppress(Refused):
        return cluster.result(fit, seq, node=node)


def is_stuck(csv, step):
    with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=["--memory", "1500MiB"]) as cluster:
        fit = cluster.new_fit(cluster.upload(csv))
        cluster.evaluate(fit, point(0), nodes=NODES)
        status = cluster.request("GET", "/v1/status?usage=false")
        voters = [cluster.urls.index(node["url"]) for node in status["nodes"] if node["id"] in status["voters"]]
        seq = cluster.submit(fit, point(1), nodes=NODES)
        while (seen := cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")).get("progress", 0) < 0.55:
            assert seen["state"] in ("queued", "running"), "the point ended before its fault"
            time.sleep(0.02)
        gang = list(map(cluster.urls.index, seen["gang"]))
        victims = next(
            three for at in range(NODES) if len(three := gang[at::step][:3]) == 3 and not {*three} & {*voters}
        )
        with contextlib.ExitStack() as resumed:
            for node in victims:
                cluster.pause(node)
                resumed.callback(cluster.resume, node)
            answer = wait_until(lambda: answer_of(cluster, fit, seq, voters[0]), "the answer", 300)
    reasons = [it["reason"] for it in answer["report"]["retries"]]
    print(f"every {step}: {answer['state']} after {answer['report']['seconds']:.0f} s; retries {reasons}", flush=True)
    return "stuck" in reasons


rows = cholla("simulate", "--sites", SITES, "--seed", 1).stdout.encode()
assert not is_stuck(rows, 4), "the control"
stuck = is_stuck(rows, 1)
verdict(
    stuck,
    "three lost neighbours had the attempt given up as stuck"
    if stuck
    else "three lost neighbours did not count as a stuck run",
)
