"""A nested model with the effects of 100 groups, on 15,000 sites, must be answered on the node that `plan` names.

Its check is quickest by every entry, which takes 330 MiB more than the far field that the forecast goes by.
"""

from tight_nodes import Draw, attempt
from verdict import verdict

draw = Draw(212, "loglik", (20_000, 1), {"covariance": "nested", "effects": "group"}, gaps=0.25)
planned = draw.planned()
state, message, peak, _ = attempt(draw, planned)
assert peak <= planned, peak
verdict(state != "saved", f"the plan accepts {planned} MiB, and such a node says: {message or state}")
