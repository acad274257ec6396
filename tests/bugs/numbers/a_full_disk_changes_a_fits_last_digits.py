"""One full disk changes the last digits of a fit's later evaluations. The node that gets an anchor's verdict cannot write the
predictors, and gives them to neither of the two sound nodes. The next evaluation then chooses its own.

A right program keeps them, as it does without the fault (P14, P18, P41).
"""

from _hung_voter import freezable
from samples import POINT, sites
from verdict import verdict

kept = {}
with freezable(3) as (lab, api, _):
    for node in lab.nodes:  # Which of them gets the verdict is not ours to choose.
        fit = api.new_fit(api.upload(sites(100_000, seed=node)))
        lab.disks[node].fill()
        reports = [api.evaluate(fit, POINT | {"range": length}, nodes=3)["report"] for length in (0.1, 0.103)]
        kept[node] = reports[1].get("predictors_from") == 0
        if not kept[node]:
            break
        lab.disks[node].free()
        lab.await_ready(node, members=3)
verdict(not all(kept.values()), f"whether the predictors were kept, with each node's disk full: {kept}")
