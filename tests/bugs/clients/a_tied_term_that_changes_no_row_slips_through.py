"""A term that depends on other rows is accepted for prediction if that shows neither in the data nor when the new sites join them.

Here heights are capped at three times their median, which no row of the data reaches. The new sites are all far above that cap,
and are the majority, so neither alone nor beside the data are they capped. A right client refuses, or keeps the data's median.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

accept_refusals("depends on the other rows")

random, findings = np.random.default_rng(3), Findings(is_sound=False)
data, new = survey().assign(height=random.uniform(1, 2, 300)), sites(400, 2).assign(height=random.uniform(9, 10, 400))


def design(table):
    return np.column_stack([np.ones(len(table)), np.minimum(table.height, 3 * data.height.median())])


data["value"] += design(data) @ [0, 5]
right = Dense(data, design=design(data)).predict(new, design(new))[0]
with node() as folder:
    formula = "value ~ I(height.clip(upper=3 * height.median()))"
    findings.means("Python", unless_refused(lambda: cholla.Model(data, formula).predict(PARAMETERS, new).mean), right)
    data.to_csv(folder / "data.csv", index=False)
    new.to_csv(folder / "new.csv", index=False)
    fit = 'cholla(value ~ pmin(height, 3 * median(height)), "data.csv", fixed = p)'
    findings.means("R", r(folder, f'predict({fit}, "new.csv")$mean'), right)
verdict(findings.is_bug, findings.seen)
