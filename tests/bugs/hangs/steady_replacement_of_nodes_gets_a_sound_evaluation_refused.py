"""Three nodes are replaced in turn, each only when the status says that one can be lost, and each sooner than an heir
could make a whole share again.

The evaluation must be saved while that goes on, with the bits of its calm twin.
"""

import time

from _numerics_common import drawn, outcome, upload
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from verdict import verdict

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
FIELDS = {"precision": "double", "nodes": 3}


def amid_replacements(most):
    """The evaluation as it is after them, and its progress before each."""
    fit, progress = nodes.new_fit(dataset), []
    nodes.submit(fit, POINT, **FIELDS)
    for nth in range(most):
        time.sleep(0.25 * calm["report"]["seconds"])
        wait_until(lambda: patiently(nodes.status, 30)["can_lose"]["nodes"], "a node to spare")
        evaluation = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0"), 30)
        if evaluation["state"] in ("saved", "failed"):
            break
        progress.append(round(evaluation.get("progress", 0), 2))
        nodes.kill(nth % 3)
        nodes.wipe(nth % 3)
        nodes.restart(nth % 3)
    return fit, evaluation, progress


with Nodes(3, seeds=3, memory="1300MiB") as nodes:
    nodes.found()
    dataset = upload(nodes, drawn(10_000, POINT))
    calm = nodes.evaluate(nodes.new_fit(dataset), POINT, **FIELDS)
    assert nodes.result(amid_replacements(3)[0], 0)["loglik"] == calm["loglik"]
    _, harmed, progress = amid_replacements(40)

end = outcome(harmed) if harmed["state"] in ("saved", "failed") else harmed["state"]
verdict(
    harmed.get("loglik") != calm["loglik"],
    f"after {len(progress)} replacements: {end}; its progress before each was {progress}",
)
