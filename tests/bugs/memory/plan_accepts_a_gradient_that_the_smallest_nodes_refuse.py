"""`cholla plan` says that a gradient fits twelve nodes of 128 MiB. The cluster accepts it, tries six times, and refuses
it as `too_large`.

The data are plain: 4,200 sites in a square, with an exponential covariance. The same happens on 40 such nodes at
5,900 sites, and there to a plain log-likelihood of 12,000 by the whole factor. More nodes, as the refusal advises,
do not help. Nodes of 192 MiB answer.

Breaks P76: "What `cholla plan` says will fit is admitted ...: its verdict on memory is the cluster's".

Cause. What a node leaves uncounted for the program itself is cut to a quarter of `--memory`
(crates/node/src/memory/budget.rs:54). That is 32 MiB here, though an idle node has 45 MiB resident, and 55 as a
voter. Runs are stopped at five sixths of the memory (`Budget::ceiling`), which leaves them less than the plan and
admission count on.

A right program answers what its plan accepts, or its plan says that it does not fit.
"""

from _limits_common import nodes_of, outcome, square, timed, upload
from cluster import printed
from verdict import verdict

SITES, NODES = 4200, 12


def planned_and_got(mebibytes):
    plan = printed("plan", "--sites", SITES, "--nodes", NODES, "--memory", f"{mebibytes}MiB", "--gradient")
    with nodes_of(NODES, mebibytes) as cluster:
        return plan["fits_in_memory"], timed(cluster, upload(cluster, square(SITES)), gradient=True)[0]


fits, evaluation = planned_and_got(192)
assert fits and evaluation["state"] == "saved", evaluation
fits, evaluation = planned_and_got(128)
verdict(
    fits and evaluation["state"] != "saved",
    f"for nodes of 128 MiB the plan has fits_in_memory={fits}, and the evaluation ended as {outcome(evaluation)}; "
    "nodes of 192 MiB answer",
)
