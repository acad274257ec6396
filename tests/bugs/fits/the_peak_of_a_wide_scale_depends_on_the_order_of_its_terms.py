"""Three zones differ so much in their spread that the widest has 20,000 times that of the narrowest. With two nested
indicators as the `scale`, one order of the terms reaches the peak, and the other says `converged` well below it, on a
bound (P16). Before the search was on orthogonal terms, both orders reached it.

A warning names the bound, but blames extreme values, and the parameter that it names is not at any limit of its own.

Cause: `Terms::orthogonal` (crates/optimizer/src/orthogonal.rs) bounds the coefficients of the orthogonal terms in place
of the parameters. The first also carries every later term that is correlated with it. So where correlated terms
push the same way, the new box is narrower than the old one, and depends on their order.

A right program has a box that holds the old one. The control is the other order.
"""

import numpy as np
from _maps_common import node, shell
from _numerics_common import drawn
from verdict import verdict

table = drawn(400, {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.2})
table = table.assign(inner=(table.x > 0.5) * 1, outer=(table.x > 0.25) * 1)
table["value"] *= np.exp(7.5 * table.inner + 2.4 * table.outer)

with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    control, found = (shell("fit", folder / "data.csv", "--scale", terms) for terms in ("outer,inner", "inner,outer"))
assert control["converged"] and not control.get("warnings"), control
loss = control["loglik"] - found["loglik"]
verdict(loss > 0.01, f"one order ends {loss:.2f} below the other, and warns: {found.get('warnings')}")
