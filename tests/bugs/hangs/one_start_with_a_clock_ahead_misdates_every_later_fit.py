"""An idle cluster is started once with its clock an hour ahead, and then again with the right time. A new fit's
`created` must be "in seconds since 1970" (api.md).

The record's time never goes back and runs on by the steady clock, so every later fit is dated an hour ahead, for as
long as the cluster stays up. In the control the clock is always right.
"""

import time

from _clock_ahead import prepare_leap
from _storage_nodes import Nodes
from samples import sites
from verdict import needs, verdict

needs("gcc")


def error(was_ahead):
    with Nodes(1, seeds=1) as nodes:
        ahead = prepare_leap(nodes.directory, "CLOCK_REALTIME")
        nodes.found()
        nodes.new_fit(dataset := nodes.upload(sites(30)))
        nodes.kill(0)
        if was_ahead:
            ahead.touch()
        nodes.restart(0)
        nodes.kill(0)
        ahead.unlink(missing_ok=True)
        nodes.restart(0)
        nodes.new_fit(dataset)
        return max((fit["created"] - time.time() for fit in nodes.request("GET", "/v1/fits")["fits"]), key=abs)


assert abs(error(was_ahead=False)) < 600, "the control"
seen = error(was_ahead=True)
verdict(abs(seen) > 600, f"an earlier or a later fit is dated {seen:.0f} s ahead; right is about 0")
