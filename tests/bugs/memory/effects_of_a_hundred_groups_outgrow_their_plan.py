"""A nested model with the effects of 100 groups, on 20,000 sites, is `too_large` on the node that `plan` names.

It is admitted on 664 MiB, outgrows its forecast and is stopped within the node's memory. A node of 921 MiB answers.
A right program answers on the node that it plans for.
"""

import tempfile
from pathlib import Path

from tight_nodes import Draw, attempt
from verdict import verdict

draw = Draw(212)
assert draw.shape == (20_000, 1) and draw.options == {"covariance": "nested", "effects": "group"}, str(draw)
with tempfile.TemporaryDirectory() as folder:
    planned = draw.planned(Path(folder))
outcome, message, peak, _ = attempt(draw, planned, cancelled_after=600)
assert peak <= planned, peak
verdict(outcome != "saved", f"the plan accepts {planned} MiB, and such a node says: {message or outcome}")
