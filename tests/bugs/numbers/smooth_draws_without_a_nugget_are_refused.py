"""On a very smooth field with no nugget, joint draws are refused as `inaccurate`, though the map there is answered.

A right program draws them, with the right spread.
"""

from _smooth_field import refusal_of_draws
from verdict import verdict

refusal = refusal_of_draws(0)
verdict(bool(refusal), f"the refusal: {refusal}")
