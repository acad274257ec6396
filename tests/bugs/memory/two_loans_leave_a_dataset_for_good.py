"""A dataset on loan that only another loan's fit uses goes with that loan. A loan without a name is refused."""

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


def listed():
    return [dataset["id"] for dataset in nodes.request("GET", "/v1/datasets")["datasets"]]


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    lent, used = (nodes.request("POST", "/v1/datasets?loan=first", sites(30, seed))["id"] for seed in (1, 2))
    fit = nodes.request("POST", "/v1/fits?loan=second", {"dataset": lent})["id"]
    nodes.request("POST", "/v1/fits?loan=second", {"dataset": used})
    nodes.new_fit(used)
    nodes.request("DELETE", "/v1/loans/first")
    assert nodes.evaluate(fit, POINT)["state"] == "saved" and listed() == [lent, used]
    nodes.request("DELETE", "/v1/loans/second")
    left = listed()
    unnamed = patiently(lambda: nodes.request("POST", "/v1/datasets?loan=", sites(30, 3)), 10)

verdict(
    left != [used] or "without a name" not in str(unnamed),
    f"after both loans {left} are left, and only {used} has a fit; a loan without a name gets {unnamed}",
)
