"""A pickled fit of two pollutants cannot be validated by groups at all (P86). Given a column's name, it asks for a
label for each row. Given those, it says to make the model again.

A right program validates as it did before it was pickled.
"""

import pickle

import cholla
import numpy as np
from _maps_common import PARAMETERS, node, survey, unless_refused
from verdict import verdict

table, groups = survey(60).rename(columns={"value": "pm"}), list(np.arange(60) % 4)
table["co"] = table.pm**2
with node():

    def is_as_before(value, fixed):
        fit = cholla.Model(table, value).fit(fixed=fixed)
        before = fit.validate(groups=groups).rows
        after = unless_refused(lambda: pickle.loads(pickle.dumps(fit)).validate(groups=groups).rows)
        return after is not None and np.allclose(before["mean"], after["mean"])

    assert is_as_before("pm", PARAMETERS)
    is_right = is_as_before(["pm", "co"], PARAMETERS | {"scale2": 6, "correlation": 0.5, "nugget2": 1})
verdict(not is_right, f"the pickled fit validates as before: {is_right}")
