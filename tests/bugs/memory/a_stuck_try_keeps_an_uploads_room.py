"""Near the quota, a try that has taken another's place keeps it even when its client has gone. If it is stuck on a disk that hangs,
the upload is `unavailable` on every sound node for as long as that disk hangs.

A right program saves it: a POST may be repeated to any node until it is answered, and with one node in trouble the others
keep acknowledging (P38, P57). It needs root.
"""

import http.client
import json
import time

from _hung_voter import freezable
from verdict import verdict

FILE = b"x,y,value\n" + b"".join(b"0.%06d,0.%06d,1\n" % (at, at * 7919 % 10**6) for at in range(1_000_000))


def send(node, seconds):
    link = http.client.HTTPConnection(lab.urls[node].removeprefix("http://"), timeout=seconds)
    try:
        try:
            link.request("POST", "/v1/datasets", FILE, {"Authorization": f"Bearer {token}", "Idempotency-Key": "one"})
        except ConnectionError:
            pass
        return json.load(link.getresponse())
    except OSError as error:
        return {"error": repr(error)}
    finally:
        link.close()


with freezable(4) as (lab, api, freeze):
    token = api.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    api.request("POST", "/v1/quotas", {"name": "ann", "storage": len(FILE) * 3 // 2})
    victim, *others = sorted(lab.nodes, key=lab.voters().__contains__)
    freeze(victim)
    answers = [send(victim, 4) for _ in range(2)]
    start = time.monotonic()
    while "id" not in answers[-1] and time.monotonic() < start + 45:
        answers.append(send(others[len(answers) % 3], 60))
verdict("id" not in answers[-1], f"after {len(answers)} tries, and {time.monotonic() - start:.0f} s on sound nodes: {answers[-1]}")
