"""Three nodes are replaced in turn, each only when the status says that one can be lost, and each sooner than an heir
could make a whole share again.

The evaluation must be saved while that goes on, with the bits of its calm twin.
"""

from _numerics_common import drawn, upload
from _steady_replacement import POINT, amid_replacements, judge
from _storage_nodes import Nodes

FIELDS = {"precision": "double", "nodes": 3}

with Nodes(3, seeds=3, memory="1300MiB") as nodes:
    nodes.found()
    dataset = upload(nodes, drawn(10_000, POINT))
    calm = nodes.evaluate(nodes.new_fit(dataset), POINT, **FIELDS)
    control, _, _ = amid_replacements(nodes, dataset, FIELDS, calm, 3)
    assert nodes.result(control, 0)["loglik"] == calm["loglik"]
    _, harmed, progress = amid_replacements(nodes, dataset, FIELDS, calm, 40)
judge(calm, harmed, progress)
