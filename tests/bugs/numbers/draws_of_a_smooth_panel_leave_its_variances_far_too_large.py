"""With draws, the map of a smooth panel with a nugget of 1e-8 has variances that are a thousand times too large.

It warns of that. A right program gives them as closely as it does without draws.
"""

import decimal

from _numerics_common import one_node
from test_smooth_panels import excess_of_variances
from verdict import verdict

with one_node() as cluster, decimal.localcontext(prec=45):
    assert excess_of_variances(cluster, 7) < 1e-8, "the control"
    excess = excess_of_variances(cluster, 7, draws=2)
verdict(excess > 1e-8, f"they are too large by {excess:.1e} of the field's")
