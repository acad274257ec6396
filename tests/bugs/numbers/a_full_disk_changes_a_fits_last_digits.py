"""One full disk changes the bits of a fit's later evaluations. The node that gets an anchor's verdict cannot write the predictors,
drops them, and gives them to neither of the two sound nodes.

A right program answers with the bits of the fault-free twin (P14, P18, P41).
"""

from _hung_voter import freezable
from samples import POINT, sites
from verdict import verdict


def run():
    fit = api.new_fit(dataset)
    last = [api.evaluate(fit, POINT | {"range": length}, nodes=3) for length in (0.1, 0.103)][-1]
    print({name: last["report"].get(name) for name in ("predictors_from", "learned_from", "attempts", "retries", "nodes_lost")})
    return last["loglik"]


with freezable(3) as (lab, api, _):
    for node in lab.nodes:  # Which of them gets the verdict is not ours to choose.
        dataset = api.upload(sites(60_000, seed=node))
        lab.disks[node].fill()
        again = run()
        lab.disks[node].free()
        lab.await_ready(node, members=3)
        twin = run()  # Afterwards, or it would leave its predictors for the other.
        if again != twin:
            break
verdict(again != twin, f"with a full disk on node {node}: {again}; without: {twin}")
