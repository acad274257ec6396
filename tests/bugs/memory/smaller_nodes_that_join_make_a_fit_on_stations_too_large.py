"""An open fit on stations is refused as `too_large` once two smaller nodes have joined its one node.

The node that counts the stations keeps a spare for a fit for which admission keeps none. That breaks the promise that a node
which is added joins. A right program goes on saving the fit's evaluations.
"""

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict


class Mixed(Nodes):
    def start(self, *nodes):
        for node in nodes:
            self.flags[1] = "--memory=" + ("1GiB" if node == 0 else "256MiB")
            super().start(node)


places = [row.rsplit(",", 1)[0] for row in sites(500).decode().split()[1:]]
table = "x,y,time,value\n" + "".join(f"{places[row % 500]},{row // 500},{row * 7919 % 101 / 50 - 1}\n" for row in range(8000))
with Mixed(3, seeds=1) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(table))
    nodes.grow_to(0, 1, 2)
    after = nodes.evaluate(fit, POINT | {"time_range": 2}, covariance="spacetime", precision="double")

verdict(after["state"] != "saved", f"the evaluation gives {after.get('error', after['state'])}")
