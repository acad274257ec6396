"""A voter whose disk hangs keeps its seat beside a sound spare, so that one loss, however much later, stops the cluster.

A right program replaces it, as it does a voter whose disk is full.
"""

import time

from _hung_voter import freezable, roles
from _storage_nodes import patiently
from samples import sites
from verdict import verdict

with freezable(4) as (lab, api, freeze):
    dataset, before = api.upload(sites(50)), roles(api, 0)
    (leader,), (hung, other) = ([node for node in before if before[node] == role] for role in ("leader", "voter"))
    freeze(hung)
    api.new_fit(dataset, leader)
    deadline = time.monotonic() + 60
    while roles(api, leader).get(hung) == "voter" and time.monotonic() < deadline:
        time.sleep(0.5)
    lab.kill(other)
    answer = patiently(lambda: api.new_fit(dataset, leader), 30)

verdict(isinstance(answer, Exception), f"two sound nodes are left, and opening a fit gives {answer}")
