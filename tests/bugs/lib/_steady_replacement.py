"""An evaluation on three nodes that are replaced in turn, each only when the status says that one can be lost."""

import time

from _numerics_common import outcome
from _storage_nodes import patiently
from cluster import wait_until
from verdict import verdict

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}


def amid_replacements(nodes, dataset, fields, calm, most):
    """Replaces four nodes in the time that the `calm` twin took. Returns the fit, the evaluation as it is afterwards,
    and its progress before each."""
    fit, progress = nodes.new_fit(dataset), []
    nodes.submit(fit, POINT, **fields)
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


def judge(calm, harmed, progress):
    end = outcome(harmed) if harmed["state"] in ("saved", "failed") else harmed["state"]
    verdict(
        harmed.get("loglik") != calm["loglik"],
        f"after {len(progress)} replacements: {end}; its progress before each was {progress}",
    )
