"""`cholla plan` says that clustered sites fit. The cluster accepts them, computes three times, and refuses them.

500,000 sites lie in 40 towns of unequal size, with a tenth of them spread between. The request is a plain
log-likelihood, and the 20 nodes have the least memory that the plan accepts. That breaks P76.

Cause. A wide cell between the towns is near all the cells of a town, so its node makes and keeps the moments of nearly
the whole dataset. A retry asks for more of what is spread over the gang, which gives that node nothing.

A right program answers.
"""

from least_memory import Draw, faults
from verdict import needs, verdict

needs(gibibytes=24)
found = faults(Draw(1, "towns", "plain", "loglik", 500_000, 20))
verdict(bool(found), "; ".join(found) or "it was saved within the nodes' memory")
