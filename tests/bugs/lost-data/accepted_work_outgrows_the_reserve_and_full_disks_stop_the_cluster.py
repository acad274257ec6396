"""The disks fill up while 35 predictions wait. Thousands of requests that change nothing follow, and a restart.

Results can still be read and deleted (P38, P41). Once there is room, all the predictions are saved, unprompted.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from _small_disks import fill, give_small_disks, isolate, make_room
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, point, sites
from verdict import verdict

isolate()

ALL, COUNT, FUTILE = (0, 1, 2), 35, 6000
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}


def futile(nth):
    method, path, body = [
        ("DELETE", f"/v1/fits/{1_000_000 + nth}", None),
        ("POST", f"/v1/fits/{1_000_000 + nth}/evaluations", {"parameters": POINT}),
        ("POST", "/v1/datasets", b"x,y,value\nno,number,here\n"),
    ][nth % 3]
    answer = patiently(lambda: nodes.request(method, path, body, key=f"{nth:0100}"), 0)
    if answer.code not in ("not_found", "invalid_input") and "disks are full" not in answer.message:
        verdict(True, f"on full disks, {method} {path} is refused with: {answer}")
    return answer.message


def demand(method, path):
    if not isinstance(answer := patiently(lambda: nodes.request(method, path), 60), dict):
        verdict(True, f"on full disks, {method} {path} fails: {answer}")
    return answer


with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
    give_small_disks(nodes, stack, ALL, "256m")
    nodes.found()
    fit = nodes.new_fit(dataset := nodes.upload(sites(2500)))
    unwanted = [nodes.upload(sites(100, seed)) for seed in range(2)]
    assert nodes.evaluate(fit, POINT)["state"] == "saved"

    for step in range(COUNT):
        nodes.submit(fit, point(step), predict=PLACES, interval="field", limit=1)

    def refuses_new_work():
        fill(nodes, ALL)
        time.sleep(0.5)
        return "disks are full" in str(patiently(lambda: nodes.new_fit(dataset), 0))

    wait_until(refuses_new_work, "the ledger to need its reserve", 300)
    queued = []
    while (status := demand("GET", "/v1/status?usage=false"))["running"]:
        queued.append(status["queued"])
        if queued.count(status["queued"]) > 120:
            verdict(True, "on full disks, runs are neither saved nor queued again")
        fill(nodes, ALL)
        time.sleep(1)
    demand("GET", f"/v1/fits/{fit}/evaluations/0")
    demand("DELETE", f"/v1/datasets/{unwanted[0]}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(futile, range(FUTILE)))
    assert "disks are full" in futile(FUTILE), "refusals are still written to the ledger"
    nodes.kill(*ALL)
    fill(nodes, ALL)
    nodes.restart(*ALL)
    demand("GET", f"/v1/fits/{fit}/evaluations/0")
    demand("DELETE", f"/v1/datasets/{unwanted[1]}")

    make_room(nodes, ALL)
    states = {nodes.result(fit, seq)["state"] for seq in range(COUNT + 1)}
verdict(states != {"saved"}, f"{status['queued']} predictions waited for room, and then all were {states}")
