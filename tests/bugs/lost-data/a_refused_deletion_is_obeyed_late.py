"""A DELETE is refused as a `conflict`, because the fit is at work. Later a paused voter wakes, passes on its copy of that one request,
and the fit is deleted with its saved results.

A right program keeps them: the only request to delete them was refused (P45, P46, P50). With `control` nobody is paused.
With `dataset` the DELETE is for the fit's dataset.
"""
import sys, time

from _hung_voter import freezable
from cluster import Refused, refusal
from samples import POINT, SLOW, sites
from verdict import verdict

with freezable(4) as (lab, api, _):
    leader, *followers = lab.voters()
    node = next(it for it in lab.nodes if it not in (leader, *followers))
    dataset = api.upload(sites(8000))
    fit = api.new_fit(dataset)
    saved = api.evaluate(fit, POINT)["loglik"]
    doomed = f"/v1/datasets/{dataset}" if "dataset" in sys.argv else f"/v1/fits/{fit}"
    lab.network.cut([node], [leader])
    lab.network.cut([leader], [node])
    time.sleep(6)
    for relay in followers * 3:  # Which of them it goes through is not ours to choose.
        seq = api.submit(fit, POINT, leader, nodes=1, **SLOW)
        if "control" not in sys.argv:
            lab.pause(relay)
        refused = refusal(api.request, "DELETE", doomed, node=node)  # Sent once, and answered.
        assert refused.code == "conflict", refused
        api.request("POST", f"/v1/fits/{fit}/evaluations/{seq}/cancel", node=leader)
        lab.resume(relay)
        time.sleep(3)
        try:
            api.request("GET", f"/v1/datasets/{dataset}/content", node=leader)
            now = api.result(fit, 0, leader)["loglik"]
        except Refused as error:
            now = error
            break
verdict(now != saved, f"DELETE {doomed} gave {refused}; the saved {saved} and its data then read as {now}")
