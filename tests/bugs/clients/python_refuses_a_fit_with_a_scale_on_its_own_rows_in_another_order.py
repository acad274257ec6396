"""Python refuses a fit with a scale on its own rows in another order.

The manual's spline scale was refused on the same sensors in another order, and so was the likelihood of a plain
scale. That broke P16, P141.

Cause: sums over the rows were compared to the last bit.

A right program gives the same answers in any order.
"""

from functools import partial

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

table, cells = survey(200).assign(height=np.random.default_rng(3).uniform(0, 1000, 200)), sites(5, 2)
orders = [table.sample(frac=1, random_state=seed) for seed in range(5)]
HELD = {name: PARAMETERS[name] for name in ("range", "smoothness")}
accept_refusals("does not apply here")

findings = Findings(is_sound=True)
with node():
    for scale, use in [
        ("cr(y, df=5, constraints='center')", lambda model, point: model.predict(point, cells).mean),
        (["height"], lambda model, point: model.loglik(point)),
    ]:
        estimates = cholla.Model(table, scale=scale).fit(fixed=HELD).parameters
        right = use(cholla.Model(table.copy(), scale=scale), estimates)
        found = [unless_refused(partial(use, cholla.Model(rows, scale=scale), estimates)) for rows in orders]
        wrong = sum(it is None or not np.allclose(it, right, atol=1e-4) for it in found)
        findings.note(wrong, f"{scale}: {wrong} of {len(orders)} orders are refused")
verdict(findings.is_bug, findings.seen)
