"""A user drops the first kind of sensor, and gives the other kinds' nuggets their new names: `nugget=old["nugget2"]`.

Each number from `_asdict()` carries all the old levels, but not which is its own. So `Model._by_label` takes the new
names for the old ones, and moves them again: one kind gets the other's nugget, and the other is estimated, though it
was fixed. Nothing warns. That breaks P15 and P101. 555d46dc fixed both as given.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, node, survey
from verdict import verdict

table = survey(120).assign(kind=np.tile(list("abc"), 40))
with node():
    fixed = PARAMETERS | {"nugget": 0.01, "nugget2": 0.2, "nugget3": 0.9}
    old = cholla.Model(table, "value ~ 1", nugget_by="kind").fit(fixed=fixed).parameters._asdict()
    fewer = cholla.Model(table[table.kind != "a"], "value ~ 1", nugget_by="kind")
    typed = fewer.fit(fixed={"smoothness": 1.5, "nugget": 0.2, "nugget2": 0.9}).parameters
    assert (typed.nugget, typed.nugget2) == (old["nugget2"], old["nugget3"]) == (0.2, 0.9)
    found = fewer.fit(fixed={"smoothness": 1.5, "nugget": old["nugget2"], "nugget2": old["nugget3"]}).parameters

verdict((found.nugget, found.nugget2) != (0.2, 0.9), f"fixed at 0.2 and 0.9, got {found.nugget} and {found.nugget2}")
