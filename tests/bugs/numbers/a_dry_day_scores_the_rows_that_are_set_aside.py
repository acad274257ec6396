"""A validation scores rows with a known noise of 1e30, if all the other rows have one value (N81). This is in
journal/open-leads.md, with no test.

maps.md: "To be sure that a row is not scored, give it a noise such as 1e30." On a dry day every sound gauge reads 0.
Five broken ones read 500, and are set aside in that way. They are scored all the same: the RMSE is 125 where it is 0,
and `set_aside` is absent.

Cause: `Sums::variance` (crates/optimizer/src/scores.rs:117) gives nothing if the less noisy rows have no spread, or are
under three, and `Tally::scores` then sets nothing aside, however wide the gap.

A right program falls back on the predictions' variance, which is known. The control has one sound gauge that reads 0.1.
"""

import numpy as np
import pandas as pd
from _maps_common import node, shell
from verdict import verdict

FLAGS = "--variance 1 --range 10 --smoothness 0.5 --nugget 0.1 --noise noise --missing none".split()
table = pd.DataFrame(100 * np.random.default_rng(0).random((80, 2)), columns=["x", "y"]).assign(value=0.0, noise=0.0)
table.loc[:4, ["value", "noise"]] = 500, 1e30


def validated(folder, last):
    table.loc[79, "value"] = last
    table.to_csv(folder / "data.csv", index=False)
    return shell("validate", folder / "data.csv", *FLAGS)


with node() as folder:
    control, found = validated(folder, 0.1), validated(folder, 0)
assert control["sites"] == 75 and control["rmse"] < 0.1, control
verdict(
    found["sites"] != 75,
    f"{found['sites']} rows are scored, with an RMSE of {found['rmse']:.3g}; 75 are sound, and with one drop of "
    f"rain the RMSE is {control['rmse']:.3g}",
)
