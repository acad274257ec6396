"""In a cluster whose nodes differ in memory, a fit that the small node is to drive fails for good as `too_large`.

Fits go to the member that drives fewest, whatever its memory, when they are opened and when their driver is lost. That node also
refuses to open them. A right program gives the fit to a member that can hold it, and refuses it only if none can.
"""

from _storage_nodes import Nodes, patiently
from cluster import Refused, wait_until
from large_losses import table
from verdict import verdict

SMALL = 3


class Mixed(Nodes):
    def start(self, *nodes):
        for node in nodes:
            self.flags[1] = "--memory=" + ("256MiB" if node == SMALL else "2GiB")
            super().start(node)


def get(path):
    return patiently(lambda: nodes.request("GET", f"/v1/fits/{path}"), 20)


def has_begun(fit):
    """Whether its search has found a starting point. The evaluations are too large for this cluster, which keeps the case short."""
    return bool(get(f"{fit}/evaluations")["evaluations"])


with Mixed(4, seeds=3) as nodes:
    nodes.found()
    nodes.restart(SMALL)
    search = {"dataset": nodes.upload(table(300_000, 1)), "optimize": {"fixed": {"smoothness": 0.5, "range": 0.1, "nugget": 0.09}}}
    fits, wrong = [nodes.request("POST", "/v1/fits", search, 0)["id"] for _ in range(4)], []
    try:
        fits.append(nodes.request("POST", "/v1/fits", search, SMALL)["id"])
    except Refused as refused:
        wrong.append(str(refused))
    for fit in fits:
        wait_until(lambda: has_begun(fit) or get(fit)["state"] == "failed", "a first evaluation", 600)
        wrong += [] if has_begun(fit) else [get(fit)["error"]]

verdict(bool(wrong), f"the refusals are {wrong}")
