"""When the leader's disk hangs it goes on leading, and no node can read older results, though two sound voters have them.

A right program hands the lead on.
"""

import time

from _hung_voter import freezable, roles
from _storage_nodes import patiently
from samples import point, sites
from verdict import verdict

# Long answers, of which eight are enough to make the ledger move results to pages.
ONE_PLACE = {"x": [0.5] * 4096, "y": [0.5] * 4096}

with freezable(3) as (lab, api, freeze):
    dataset = api.upload(sites(50))
    fit = api.new_fit(dataset)
    for step in range(12):
        api.evaluate(fit, point(step), predict=ONE_PLACE)
    time.sleep(1)
    (leader,) = (node for node, role in roles(api, 0).items() if role == "leader")
    sound = (leader + 1) % 3
    freeze(leader)
    api.new_fit(dataset, sound)
    read = patiently(lambda: api.request("GET", f"/v1/fits/{fit}/evaluations/0", node=sound)["state"], 70)

verdict(read != "saved", f"a sound node says of a saved result: {read}")
