"""In Python, one `center(h)` of `I(center(h) * center(h))` took the mean of the new sites, in silence (P97).

For the same reason, a term that has a column such as `yield` twice was refused (B8).
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("the formula cannot be evaluated")
findings, (h, earlier) = Findings(), np.random.default_rng(0).uniform(1, 9, (2, 60))
table, centred = survey(60).assign(**{"h": h, "h m": h, "yield": h, "yield_2020": earlier}), h - h.mean()
TERMS = {
    "I(center(h) * center(h))": [centred**2],
    "np.where(center(h) > 0, center( h ), 0)": [centred.clip(0)],
    "I(center(`h m`) * center(`h m`) * `h m`)": [centred**2 * h],
    "I(scale(center(h) * center(h)) * center(h))": [(centred**2 - h.var()) * centred],
    "center(yield * yield) + center(Q('yield_2020') * Q('yield_2020'))": [h**2, earlier**2],
    "I(center(yield) * center(yield))": [centred**2],
    "log(yield) + I(log(yield) * yield)": [np.log(h), np.log(h) * h],
    "{yield} + yield_2020 + { yield * yield_2020 }": [h, earlier, h * earlier],
}
with node() as folder:
    for terms, columns in TERMS.items():
        design = np.column_stack([np.ones(60), *columns])
        right = Dense(table, design=design).predict(table[:5], design[:5])[0]
        model = unless_refused(lambda terms=terms: cholla.Model(table, f"value ~ {terms}"))
        findings.means(terms, model and model.predict(PARAMETERS, table[:5]).mean, right)
        if model:
            model.fit(fixed=PARAMETERS).save(folder / "fit.zip")
            findings.means("saved", cholla.load(folder / "fit.zip").predict(table[:5]).mean, right)
verdict(findings.is_bug, findings.seen)
