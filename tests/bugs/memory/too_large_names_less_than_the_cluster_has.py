"""On nodes of unequal memory, `too_large` can say that an evaluation needs less than the cluster has.

The refusal is to give both sizes, so that an operator knows what to add. In a right one the first is the larger.
With an argument, all nodes are small.
"""

import re
import sys

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(6, seeds=3, memory="200MiB") as nodes:
    nodes.found()
    nodes.restart(3, 4, 5)
    for node in () if sys.argv[1:] else (4, 5):
        nodes.kill(node)
        nodes.flags[1] = "--memory=600MiB"
        nodes.restart(node)
    error = nodes.evaluate(nodes.new_fit(nodes.upload(sites(10800))), POINT, precision="double")["error"]

assert error["code"] == "too_large", error
needed, available = map(int, re.findall(r"(\d+) MiB", error["message"]))
verdict(needed <= available, error["message"])
