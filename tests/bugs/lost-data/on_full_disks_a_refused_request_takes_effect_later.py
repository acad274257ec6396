"""A POST that is refused as `not_found` uses up its key, so that a late copy of it has no effect (P57, api.md).

On full disks, once the ration for refusals is spent, the refusal cannot be recorded. The node gives it all the same,
where it should say `unavailable`, and a late copy is carried out. In the control the ration is not spent.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from _small_disks import fill, give_small_disks, isolate, make_room
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

isolate()

ALL = 0, 1, 2
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}


def answers(futile):
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:

        def is_full():
            return "disks are full" in str(patiently(lambda: nodes.submit(small, POINT, predict=PLACES), 0))

        def submit():
            answer = patiently(lambda: nodes.request("POST", path, body, key="once"), 0)
            return "accepted" if isinstance(answer, dict) else answer.code

        def delete_nothing(nth):
            return patiently(lambda: nodes.request("DELETE", "/v1/fits/999999", key=f"{nth:0100}"), 0)

        give_small_disks(nodes, stack, ALL, "128m")
        nodes.found()
        small = nodes.new_fit(dataset := nodes.upload(sites(50)))
        path, body = f"/v1/fits/{int(small) + 1}/evaluations", {"parameters": POINT}
        wait_until(lambda: fill(nodes, ALL) or is_full(), "the ledger to need its reserve")
        time.sleep(2)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(delete_nothing, range(futile)))
        first = submit()
        make_room(nodes, ALL)
        wait_until(lambda: not is_full(), "room")
        nodes.new_fit(dataset)
        return first, submit()


assert (seen := answers(futile=0)) == ("not_found", "not_found"), f"the control: {seen}"
first, late = answers(futile=3000)
verdict(first not in ("unavailable", late), f"under one key, a request was first {first} and then {late}")
