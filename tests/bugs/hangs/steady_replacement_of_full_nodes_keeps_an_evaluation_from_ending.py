"""Three nodes are replaced in turn, under a gradient that leaves them no memory for spares of finished tiles.

Each heir then makes its whole share again. With 6 GiB a node, the evaluation was saved after six replacements.
A right program keeps finished work somewhere else, and so ends.
"""

from _steady_replacement import POINT, amid_replacements, judge
from _storage_nodes import Nodes
from samples import sites

FIELDS = {"gradient": True, "nodes": 3}

with Nodes(3, seeds=3, memory="1300MiB") as nodes:
    nodes.found()
    dataset = nodes.upload(sites(120_000))
    calm = nodes.evaluate(nodes.new_fit(dataset), POINT, **FIELDS)
    _, harmed, progress = amid_replacements(nodes, dataset, FIELDS, calm, 16)
judge(calm, harmed, progress)
