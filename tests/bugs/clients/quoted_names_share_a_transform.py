"""Two quoted columns whose names differ only in their signs, such as `clay <2` and `clay >2`, share one state in `scale()`, `center()` or `poly()`.
One is then standardized by the other's mean and spread, or new sites are refused. A right client keeps them apart (P5, P83)."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, survey, unless_refused
from verdict import verdict

findings, rng = Findings(is_sound=True), np.random.default_rng(0)
data = survey().assign(a=rng.random(300), b=50 * rng.random(300))
with node():
    for formula in "{value} ~ scale({a}) + scale({b})", "{value} ~ poly({a}, 2) + poly({b}, 2)", "{value} ~ {a} + scale({a} * {b})":
        right = cholla.Model(data, formula.format(value="value", a="a", b="b"))
        for names in ("value", "size a", "size b"), ("value", "size <2", "size >2"), ("value", "size a", "size_a"), ("size_a", "size a", "b"):
            if "*" in formula and names[2] == "size_a":
                continue  # Formulaic cannot parse that, and it is refused.
            names = dict(zip(("value", "a", "b"), names))
            text, table = formula.format(**{key: f"`{it}`" for key, it in names.items()}), data.rename(columns=names)
            model = cholla.Model(table, text)
            findings.means(f"{text}, coefficients", *(it.evaluate(PARAMETERS).coefficients.estimates.to_numpy() for it in (model, right)))
            findings.means(f"{text}, new sites", unless_refused(lambda: model.predict(PARAMETERS, table[:9]).mean), right.predict(PARAMETERS, data[:9]).mean)
verdict(findings.is_bug, findings.seen)
