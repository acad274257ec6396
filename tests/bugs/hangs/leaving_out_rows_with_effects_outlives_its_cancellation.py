"""Leave-one-out of 300 stations with 600 rows each, and an effect for each station, holds a worker for over a minute
after it is cancelled.

The rows merge into 300 stations, and one task then judges all the rows of its stations, each against every level of the
effects (crates/queries/src/map/batch.rs:316 and check/src/regressed.rs:154, where a debugger found it). That loop has
no checkpoint. On a node of one thread, as in the brief, another analyst's evaluation of 30 sites waits for all of it,
whether the fit is cancelled or not. Times are the node's own CPU seconds.

It breaks P59 ("Cancelling stops a fit's evaluations within seconds", whose exception is for millions of sites) and P66.
A right program keeps its tasks short, or interrupts them.
"""

import tempfile
import time

from _large_panels import panel
from _node_and_children import cpu_seconds
from _security import PARAMETERS, Analyst, table
from cluster import Cluster
from verdict import verdict

WAIT_BEFORE_CANCELLING, LONGEST_AFTER, PATIENCE = 5, 10, 45


def wait_for(analyst, path, most):
    """How long an evaluation took to be saved, up to about `most` seconds."""
    began = cpu_seconds(analyst.cluster)
    while (state := analyst.request("GET", f"{path}?wait=0.5")["state"]) != "saved":
        assert state != "failed"
        if cpu_seconds(analyst.cluster) > began + most:
            break
    return cpu_seconds(analyst.cluster) - began


def wait_after_cancelling(parameters):
    """Cancels eve's fit once it holds up ann, and says how much longer she waited."""
    fit = eve.open_fit(csv)
    path = f"/v1/fits/{fit}/evaluations/{eve.submit(fit, parameters=parameters, leave_one_out=True)}"
    deadline = time.monotonic() + 100
    while eve.request("GET", f"{path}?wait=0.5")["state"] in ("queued", "running") and time.monotonic() < deadline:
        anns = f"/v1/fits/{anns_fit}/evaluations/{ann.submit(anns_fit)}"
        if wait_for(ann, anns, WAIT_BEFORE_CANCELLING) > WAIT_BEFORE_CANCELLING:
            eve.request("POST", f"/v1/fits/{fit}/cancel")
            return wait_for(ann, anns, PATIENCE)
    return 0


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "2GiB"]) as cluster:
    ann, eve, csv = Analyst(cluster, "ann"), Analyst(cluster, "eve"), panel(300, 600)
    anns_fit = ann.open_fit(table(30))
    assert wait_after_cancelling(PARAMETERS) <= LONGEST_AFTER
    waited = wait_after_cancelling(PARAMETERS | {"effect_variance": 0.3})

verdict(
    waited > LONGEST_AFTER,
    f"ann's evaluation of 30 sites waited at least {waited:.0f} s more after eve's fit was cancelled",
)
