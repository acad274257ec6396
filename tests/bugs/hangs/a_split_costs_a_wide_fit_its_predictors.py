"""Half the zones fall silent under a fit on a wide gang, and the rest keep the quorum and the dataset. The point under
way waits for the eviction, is repaired, finds a piece of the fit's predictors missing, and only then starts again.

Each piece was on three neighbours in the gang, so half the cluster all but surely took one. On 250 machines that cost
waits of 38 to 91 s.

A right program keeps the predictors. It also replaces the lost copies, so they outlive a second loss.
"""

import contextlib
import itertools
import tempfile
import uuid

from cluster import Cluster, Refused, cholla, copies, wait_until
from verdict import needs, verdict

NODES, ZONES, SITES = 24, 12, 90_000
needs(gibibytes=12)


def point(step):
    return {"variance": 1.0, "range": 0.1 + 0.001 * step, "smoothness": 0.5, "nugget": 0.05}


def settled_status(cluster, door, count):
    with contextlib.suppress(Refused):
        status = cluster.request("GET", "/v1/status?usage=false", node=door)
        is_settled = not status["can_lose"]["voters_are_moving"] and status["can_lose"]["zones"] >= 2
        return len(status["nodes"]) == count and is_settled and status


def worst_half(cluster, status, gang):
    """The half of the zones that takes most runs of three neighbours, and leaves a quorum and the dataset."""
    zone = {cluster.urls.index(node["url"]): node["zone"] for node in status["nodes"]}
    voters = [node["zone"] for node in status["nodes"] if node["id"] in status["voters"]]
    holders = {zone[node] for node in zone if copies(cluster)[node]}
    zones, in_gang = sorted({*zone.values()}), [zone[node] for node in gang if node in zone]
    halves = [{*half} for half in itertools.combinations(zones, len(zones) // 2)]
    halves = [half for half in halves if holders - half and sum(it in half for it in voters) <= 2]
    worst = max(halves, key=lambda half: sum({*in_gang[at : at + 3]} <= half for at in range(len(in_gang) - 2)))
    return [node for node in zone if zone[node] in worst]


def is_renewed(cluster, status, nodes):
    voters = [node["address"] for node in status["nodes"] if node["id"] in status["voters"]]
    lines = [line for node in nodes for line in (cluster.directory / f"node-{node}.log").read_text().splitlines()]
    return any("renewed the copies" in line and all(voter in line for voter in voters) for line in lines)


def report_of(cluster, fit, step, door, **fields):
    def patiently(call, *arguments, **options):
        with contextlib.suppress(Refused):
            return [call(*arguments, node=door, **options)]

    key = uuid.uuid4().hex
    [seq] = wait_until(lambda: patiently(cluster.submit, fit, point(step), key=key, **fields), "a leader", 300)
    [answer] = wait_until(lambda: patiently(cluster.result, fit, seq), "the answer", 600)
    report = answer["report"]
    print(f"point {step}: {report['nodes']} nodes, {report['retries']}, predictors from {report['predictors_from']}")
    return report


rows = cholla("simulate", "--sites", SITES, "--seed", 1).stdout.encode()
with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(NODES, folder, flags=["--memory", "1GiB", "--zones", ZONES]) as cluster,
    contextlib.ExitStack() as ended,
):
    fit = cluster.new_fit(cluster.upload(rows))
    status = wait_until(lambda: settled_status(cluster, 0, NODES), "the voters to settle", 300)
    seq = cluster.submit(fit, point(0), nodes=NODES)
    gang = wait_until(lambda: cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}").get("gang"), "a gang", 300)
    gang = list(map(cluster.urls.index, gang))
    assert report_of(cluster, fit, 1, 0, nodes=NODES)["predictors_from"] == 0, "the control"
    left, reports = list(range(NODES)), []
    for steps in [(2, 3), (6, 7)]:
        victims = worst_half(cluster, status, gang)
        for node in victims:
            cluster.pause(node)
            ended.callback(cluster.kill, node)
        left = [node for node in left if node not in victims]
        reports += [report_of(cluster, fit, step, left[0]) for step in steps]
        if steps[0] == 2:
            status = wait_until(lambda left=left: settled_status(cluster, left[0], len(left)), "the eviction", 300)
            # The copies are looked at after an answer, every few seconds. One more point lets the last of them arrive.
            for step in [4, 5] * 30:
                was_renewed = is_renewed(cluster, status, left)
                reports.append(report_of(cluster, fit, step, left[0]))
                if was_renewed or reports[-1]["predictors_from"] != 0:
                    break

is_lost = any(report["predictors_from"] != 0 for report in reports)
verdict(is_lost, "the fit had to choose its predictors again" if is_lost else "the predictors outlived both losses")
