"""Two members of a gang on 82,000 sites cannot reach each other, and no third node reaches both.

They need each other's records before any task has run. The gang must go on without one of them, and give the
usual answer.
"""

from _firewalled_nodes import Wired
from _runtime_scenes import outcome_within
from samples import POINT, sites
from verdict import verdict

with Wired(4, memory="1GiB") as nodes:
    nodes.begin()
    (leader,), (first, second), (other,) = map(nodes.having, ("leader", "voter", "other"))
    dataset = nodes.upload(sites(82_000))
    for a, b in (other, leader), (other, first), (first, second):
        nodes.network.cut([a], [b]), nodes.network.cut([b], [a])
    # A heartbeat is late while it seeks its way round, and its node is then left out of a new gang.
    for _ in range(10):
        fit = nodes.new_fit(dataset, leader)
        nodes.submit(fit, POINT, leader, nodes=4)
        ended = outcome_within(nodes, fit, 0, 600, node=leader)
        if ended["state"] != "saved" or ended["report"]["nodes"] == 4:
            break
    else:
        raise AssertionError("no gang had all four nodes")
    nodes.network.heal()
    calm = nodes.evaluate(nodes.new_fit(dataset, leader), POINT, leader)

found = ended.get("error") or ended.get("loglik")
verdict(
    found != calm["loglik"],
    f"amid the cuts it was {ended['state']}, with {found}; without them it gave {calm['loglik']}",
)
