"""`validate --group day` may not warn of uneven coverage, if a whole day shares most of its rows' errors (P145).

Cause: `surprise_among_groups` (crates/optimizer/src/coverage.rs) counts a group's common shift as chance, though that
cancels between regions. A right program pairs the regions by group, and warns.
"""

import numpy as np
import pandas as pd
from _maps_common import node, shell
from verdict import verdict

STATIONS, DAYS = 80, 20
FLAGS = "--variance 0.8 --range 1e5 --smoothness 0.5 --nugget 0.2 --replicate day --by half --group day".split()

silent = []
with node() as folder:
    for random in map(np.random.default_rng, range(6)):
        table = pd.DataFrame(np.tile(100 * random.random((STATIONS, 2)), (DAYS, 1)), columns=["x", "y"])
        table["day"], table["half"] = np.repeat(np.arange(DAYS), STATIONS), np.where(table.y > 50, "north", "south")
        errors = 0.8**0.5 * random.normal(size=DAYS)[table.day] + 0.2**0.5 * random.normal(size=len(table))
        table.assign(value=np.where(table.y > 50, 1.3, 0.5) * errors).to_csv(folder / "data.csv", index=False)
        found = shell("validate", folder / "data.csv", *FLAGS)
        north, south = (found["by"][half]["coverage"] for half in ("north", "south"))
        if south - north > 0.08 and not any("coverage" in it for it in found.get("warnings", [])):
            silent.append(f"{north:.0%} and {south:.0%}")
verdict(bool(silent), f"there is no warning of coverages of {silent}")
