"""With a nugget below 1e-10, leave-one-out and draws of a smooth field are refused for their log-likelihood.

Neither needs that number. A right program answers both, within their own bounds.
"""

from _smooth_field import refusal_of_draws, refusal_to_leave_one_out
from verdict import verdict

refusals = [refusal_to_leave_one_out(1e-11), refusal_to_leave_one_out(0), refusal_of_draws(1e-12)]
verdict(any(refusals), f"the refusals: {refusals}")
