"""A node that reaches the leader through a voter charges an upload. That voter is paused, the upload ends by another way, and the
woken voter passes the old charge on. Nothing ever refunds it, so the analyst's next upload is refused as `over_quota`.

A right program ignores the charge of an upload that has ended (P67: a quota is not used up by what is gone).
With `control` nobody is paused. WATCH is for how long it waits for the refund after all has healed.
"""
import http.client, os, sys, time

from _hung_voter import freezable
from cluster import Refused
from samples import sites
from verdict import verdict

SMALL, LARGE, QUOTA = sites(5), sites(60_000), 10_000_000


def used():
    return api.request("GET", "/v1/quotas", token=token, node=leader)["accounts"][0]["used"]["storage"]


with freezable(4) as (lab, api, _):
    token = api.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    api.request("POST", "/v1/quotas", {"name": "ann", "storage": QUOTA})
    leader, *followers = lab.voters()
    node = next(it for it in lab.nodes if it not in (leader, *followers))
    lab.network.cut([node], [leader])
    lab.network.cut([leader], [node])
    time.sleep(6)
    for relay in followers:  # Which of them it goes through is not ours to choose.
        link = http.client.HTTPConnection(lab.network.http[node], timeout=60)
        link.request("POST", "/v1/datasets", None, {"Authorization": f"Bearer {token}", "Transfer-Encoding": "chunked"})
        time.sleep(1)
        if "control" not in sys.argv:
            lab.pause(relay)
        link.send(b"%x\r\n%s\r\n0\r\n\r\n" % (len(SMALL), SMALL))
        assert link.getresponse().status == 200
        time.sleep(0.5)
        lab.resume(relay)
        time.sleep(3)
        if used() > len(SMALL):
            break
    lab.network.heal()
    time.sleep(int(os.environ.get("WATCH", 3)))
    charged = used()
    try:
        answer = api.request("POST", "/v1/datasets", LARGE, leader, token=token)
    except Refused as refused:
        answer = refused
verdict(charged != len(SMALL), f"{charged} bytes are charged for one dataset of {len(SMALL)}; a file of {len(LARGE)} then gives {answer}")
