"""One of three voters restarts just after another's port has been closed. It may vote again only once it has heard both other disks.

The closed one still calls out, so it can be heard. The cluster must serve again while that port stays closed.
"""

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from samples import POINT, sites
from verdict import verdict


def serves_again(role):
    with Wired(3) as nodes:
        nodes.begin()
        fit = nodes.new_fit(nodes.upload(sites(300)))
        before = nodes.evaluate(fit, POINT)
        closed, restarted = nodes.having(role)[0], nodes.having("voter")[1]
        nodes.filter(closed, "iifname eth0 tcp dport 7400 drop")
        nodes.kill(restarted)
        nodes.start(restarted)
        after = patiently(lambda: nodes.evaluate(fit, POINT, node=restarted), 120)
        nodes.network.heal()
    return isinstance(after, dict) and after.get("loglik") == before["loglik"]


down = [role for role in ("leader", "voter") if not serves_again(role)]
verdict(down, f"it stayed down beside a closed port of: {down}")
