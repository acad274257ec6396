"""An upload fails over from a node whose disk hangs, and is saved. Its dead first try stays charged, so the next upload, for which
the quota has room, is refused for good as `over_quota`.

A right program ends a try that its disk holds up (P67: a quota is not used up by what is gone).
It needs root.
"""

import time

import cholla
from _hung_voter import freezable
from verdict import verdict

FILES = [b"x,y,value\n" + b"".join(b"0.%06d,0.%06d,%d\n" % (at, at * 7919 % 10**6, nth) for at in range(1_000_000)) for nth in (1, 2)]
SIZE, WATCH = len(FILES[0]), 20

with freezable(4) as (lab, api, freeze):
    token = api.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    api.request("POST", "/v1/quotas", {"name": "ann", "storage": SIZE * 5 // 2})
    victim, *others = sorted(lab.nodes, key=lab.voters().__contains__)
    client = cholla.Cluster([lab.urls[node] for node in [victim, *others]], token)
    freeze(victim)
    first = client.upload(FILES[0])
    start = time.monotonic()
    while True:
        try:
            second = client.upload(FILES[1])
            break
        except cholla.ChollaError as error:
            second = error
            if time.monotonic() > start + WATCH:
                break
            time.sleep(2)
    kept = len(client.request("GET", "/v1/datasets")["datasets"])
verdict(isinstance(second, Exception), f"with {kept} dataset(s) of {SIZE} bytes, after {time.monotonic() - start:.0f} s the second file gives {second!r}")
