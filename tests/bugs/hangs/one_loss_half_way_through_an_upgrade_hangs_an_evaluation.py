"""An evaluation begins on two nodes of the old build, the new build becomes the commonest, and then one of the
two is killed.

The evaluation must be saved. Given the path of an earlier release, this case upgrades from that one.
"""

import signal
import sys
import time

import _storage_nodes
from _storage_nodes import Nodes, patiently
from builds import another_build
from cluster import BINARY, wait_until
from samples import POINT, SLOW, sites
from verdict import verdict

OLD = sys.argv[1] if sys.argv[1:] else BINARY


def restart(nodes, node, program, sent):
    nodes.kill(node, sent=sent)
    _storage_nodes.BINARY = program
    nodes.restart(node)


def after_a_loss(nodes, dataset, meanwhile, seconds):
    """Kills one of an evaluation's two nodes. Before that, `meanwhile` is given the third node of the old build."""
    fit = nodes.new_fit(dataset)
    nodes.submit(fit, POINT, nodes=2, **SLOW)

    def look(wait=0):
        return patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0?wait={wait}", node=4), 60)

    wait_until(lambda: look().get("progress"), "the evaluation to start")
    gang = [nodes.urls.index(url) for url in look()["gang"]]
    meanwhile(*{0, 1, 2} - set(gang))
    assert look()["state"] == "running", "the evaluation was too quick"
    restart(nodes, max(gang), OLD, signal.SIGKILL)
    began = time.monotonic()
    while (seen := look(5))["state"] in ("queued", "running") and time.monotonic() - began < seconds:
        pass
    return seen, time.monotonic() - began


_storage_nodes.BINARY = OLD
with Nodes(5, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    new = BINARY if OLD != BINARY else another_build(BINARY, nodes.log(0), nodes.directory)
    nodes.restart(3, 4)
    for node in (3, 4):
        restart(nodes, node, new, signal.SIGTERM)
    dataset = nodes.upload(sites(4500))
    control, usual = after_a_loss(nodes, dataset, lambda node: None, 600)
    assert control["state"] == "saved", f"the control: {control}"
    nodes.await_voters(5)
    seen, seconds = after_a_loss(nodes, dataset, lambda node: restart(nodes, node, new, signal.SIGTERM), 45 + 2 * usual)
    busy = [
        sum(it["busy_seconds"] for it in nodes.request("GET", "/v1/status", node=4)["nodes"])
        for _ in map(time.sleep, (0, 3))
    ]
verdict(
    seen["state"] != "saved",
    f"{seconds:.0f} s after one loss the evaluation is {seen['state']}, waiting for "
    f"{seen.get('waiting_for')!r}, and all five nodes worked "
    f"{busy[1] - busy[0]:.1f} s in the last three; with one node fewer upgraded it was saved in {usual:.0f} s",
)
