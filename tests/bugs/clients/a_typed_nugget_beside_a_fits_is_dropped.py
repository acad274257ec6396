"""`fixed={"nugget": 0.5, "nugget2": old["nugget2"]}` on rows that lack the first kind: the 0.5 is thrown away, and
`nugget2` is estimated, with no warning. `Model._by_label` (clients/python/src/cholla/model.py:725) moves typed numbers
too (P15, P101).
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, accept_refusals, node, survey, unless_refused
from verdict import verdict

table = survey(120).assign(kind=np.tile(list("abc"), 40))
accept_refusals("nugget")
with node():
    fixed = PARAMETERS | {"nugget2": 0.2, "nugget3": 0.9}
    old = cholla.Model(table, nugget_by="kind").fit(fixed=fixed).parameters._asdict()
    fewer = cholla.Model(table[table.kind != "a"], nugget_by="kind")
    assert fewer.fit(fixed=PARAMETERS | {"nugget": 0.5, "nugget2": 0.2}).parameters[3:] == (0.5, 0.2)
    found = unless_refused(
        lambda: fewer.fit(fixed=PARAMETERS | {"nugget": 0.5, "nugget2": old["nugget2"]}).parameters[3:]
    )

verdict(found not in (None, (0.5, 0.2)), f"fixed at 0.5 and 0.2, got {found}")
