"""`validate --group day` never warns of uneven coverage, even if it is 100% in one half of the map and under 80% in the
other (P145).

maps.md: "a warning says where coverage differs between [regions] by more than chance, and by more than three points.
... It takes at least 640 rows." Here are 1,600 rows of 80 stations. Leave-one-out and random folds warn. Holding out
whole days, which models.md offers for replicates, shows the same coverages and says nothing, so the user concludes that
one variance suits the map. The same goes for any group that is spread over the map: an operator, an orbit, a make of
sensor.

Cause: crates/cholla/src/cli/validate/mod.rs:325 counts every row at the place of the *first row of its group*
(`first_alike`; so do `Model.validate` in Python and `cholla_validate` in R). That suits a station or a block. But every
day begins with the same station, so all rows fall into one place, and `surprise` (crates/optimizer/src/coverage.rs)
gives up in silence.

A right program warns, counting the rows of a wide group at their own places, or at least says that it could not look.
The control is the same data in random folds.
"""

import numpy as np
import pandas as pd
from _maps_common import node, shell
from scipy.spatial.distance import cdist
from verdict import verdict

STATIONS, DAYS = 80, 20
FLAGS = "--variance 1 --range 10 --smoothness 0.5 --nugget 0.1 --replicate day --by half".split()

random = np.random.default_rng(0)
sites = 100 * random.random((STATIONS, 2))
lower = np.linalg.cholesky(np.exp(-cdist(sites, sites) / 10) + 0.1 * np.eye(STATIONS))
table = pd.DataFrame(np.tile(sites, (DAYS, 1)), columns=["x", "y"]).assign(day=np.repeat(np.arange(DAYS), STATIONS))
table["half"] = np.where(table["y"] > 50, "north", "south")
table["value"] = np.where(table["y"] > 50, 1.6, 0.4) * (lower @ random.standard_normal((STATIONS, DAYS))).T.ravel()

with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    control, found = (
        shell("validate", folder / "data.csv", *FLAGS, *how) for how in (["--folds", "5"], ["--group", "day"])
    )


def warns(it):
    return any("coverage" in warning for warning in it.get("warnings", []))


north, south = (found["by"][half]["coverage"] for half in ("north", "south"))
assert warns(control) and south - north > 0.15
verdict(
    not warns(found),
    f"with whole days held out, coverage is {north:.0%} in the north and {south:.0%} in the south, and the "
    f"warnings are {found.get('warnings', [])}; random folds warn",
)
